// Package workload makes the registry's traffic, and keeps a model of what each answer must be.
//
// The mix is an assumption, not a trace: 15% issues, 40% transfers and endorsements, 25% surrenders
// and decisions, 10% credit events, 10% pledges and notes. Members are Zipf-distributed, updates fall
// evenly on all live bills, half of the issues come in runs as a vessel departs, each member has one
// credit with many drawings, and now and then two transfers race for one bill.
//
// The model shares no code with the rules. It never has two writes to one bill under way, except in a
// race, so the traffic is valid in whatever order it is saved.
package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// Config describes a stream of traffic.
type Config struct {
	Cast *Cast
	Seed uint64 // fixes the choices
	// Salt goes into every number and reference. Streams on one ledger need different salts.
	Salt       uint64
	LargeShare float64 // of writes that are records of the largest size
}

// Step is one write. Pass its result to Generator.Done.
type Step struct {
	Member int // an index into Cast.Names
	Write  entry.Write

	after bill // if the write is saved
	race  *race
	opens bool // it issues the hot credit of after.holder
}

// Contested tells whether the write is one of two of which exactly one must be refused.
func (s *Step) Contested() bool { return s.race != nil }

type race struct{ saved, refused int }

// Result is what became of a Step.
type Result int

// The results.
const (
	Saved    Result = iota
	Conflict        // another write had used its version
	Denied          // any other rule's answer
	Lost            // no rule judged it, or nobody knows
)

// Generator is one stream. It is not safe for concurrent use.
type Generator struct {
	Config
	random  *rand.Rand
	serial  uint64
	pools   [poolCount][]bill // the bills with no write under way
	hot     []hotCredit       // by beneficiary
	rival   *Step             // the second write of a race
	loading int               // issues left in the present departure
	carrier uint8             // whose vessel that is
	noise   []byte
}

// New returns a stream with no live bills. Until it has some, it issues.
func New(config Config) *Generator {
	g := &Generator{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0x7469646577617465)), hot: make([]hotCredit, len(config.Cast.Names))}
	if config.LargeShare > 0 {
		g.noise = make([]byte, 64*trade.MaxValueSize)
		for i := range g.noise {
			g.noise[i] = byte(g.random.Uint32())
		}
	}
	return g
}

// The shares of the mix, in thousandths, apart from the 75 that departures add.
const (
	issueShare     = 75
	transferShare  = 399
	raceShare      = 1
	surrenderShare = 250
	creditShare    = 100
	pledgeShare    = 100
	allShares      = issueShare + transferShare + raceShare + surrenderShare + creditShare + pledgeShare

	// A departure issues 6,000 bills on average, so one in this many steps begins one.
	departureOdds = 6000 * allShares / issueShare
)

// Next returns the next write.
func (g *Generator) Next() Step {
	if rival := g.rival; rival != nil {
		g.rival = nil
		return *rival
	}
	if g.LargeShare > 0 && g.random.Float64() < g.LargeShare {
		start := g.random.IntN(len(g.noise) - trade.MaxValueSize)
		return g.Record(g.Cast.anyone.pick(g.random.Uint64()), g.noise[start:start+trade.MaxValueSize])
	}
	if g.loading == 0 && g.random.IntN(departureOdds) == 0 {
		g.carrier, g.loading = g.vessel()
	}
	if g.loading > 0 {
		g.loading--
		return g.Cast.issue(g.number(), g.carrier)
	}
	share := g.random.IntN(allShares)
	switch {
	case share < issueShare || len(g.pools[active]) == 0:
		return g.Cast.issue(g.number(), g.Cast.carriers.pick(g.random.Uint64()))
	case share < issueShare+transferShare:
		return g.transfer(g.take(active))
	case share < issueShare+transferShare+raceShare:
		return g.contest(g.take(active))
	case share < allShares-creditShare-pledgeShare:
		return g.surrenderOrDecide()
	case share < allShares-pledgeShare:
		return g.finance()
	}
	return g.pledgeOrNote()
}

func (g *Generator) vessel() (carrier uint8, bills int) {
	return g.Cast.carriers.pick(g.random.Uint64()), 2000 + g.random.IntN(8001)
}

// Departure returns all the issues of one vessel, which are by one carrier.
func (g *Generator) Departure() []Step {
	carrier, count := g.vessel()
	steps := make([]Step, count)
	for i := range steps {
		steps[i] = g.Cast.issue(g.number(), carrier)
	}
	return steps
}

// Record returns a member's write of a new record.
func (g *Generator) Record(member uint8, value []byte) Step {
	return Step{Member: int(member), Write: trade.PutRecord(spell("container/", g.number()), 0, value, false)}
}

// Done moves the model on, and returns an error if the result is wrong. position is that of a saved write.
// A bill whose write was lost is never used again.
func (g *Generator) Done(step *Step, result Result, position uint64) error {
	switch race := step.race; {
	case result == Lost:
		return nil
	case race != nil && result == Conflict:
		if race.refused++; race.refused == 2 {
			return errors.New("both writes of a race were refused")
		}
		return nil
	case result != Saved:
		return errors.New("a valid write was denied")
	case race != nil:
		if race.saved++; race.saved == 2 {
			return errors.New("both writes of a race were saved")
		}
	}
	b := step.after
	if position <= b.position {
		return fmt.Errorf("it was saved at position %d, but builds on position %d", position, b.position)
	}
	if b.position = position; step.opens {
		g.hot[b.holder].open = true
	}
	if b.pool != retired {
		g.pools[b.pool] = append(g.pools[b.pool], b)
	}
	return nil
}

// take removes a bill from a pool. An even choice makes most updates hit cold keys.
func (g *Generator) take(p pool) bill {
	bills := g.pools[p]
	i, last := g.random.IntN(len(bills)), len(bills)-1
	b := bills[i]
	bills[i], g.pools[p] = bills[last], bills[:last]
	return b
}

// number returns a number that the stream has not used.
func (g *Generator) number() uint64 {
	g.serial++
	return scramble(scramble(g.Salt) + g.serial)
}

// scramble is SplitMix64's finalizer, a bijection.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func spell(prefix string, number uint64) string {
	const digits = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	text := append(make([]byte, 0, 64), prefix...)
	for range 13 {
		text, number = append(text, digits[number%32]), number/32
	}
	return string(text)
}
