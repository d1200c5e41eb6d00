package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/internal/protocol"
)

// impatient is a client that gives many calls up, and whose requests may be held up on their way for seconds.
type impatient struct {
	*sender
	givesUp, held float64  // the shares of its calls, and of its requests
	calls         [][2]int // the first index of each in writes, and its end
}

// runWithStrays adds such clients to a seed's faults. Two of them share a key and its records. A third of the ledgers begin with
// fences, and their members vote guards in at a random moment.
func runWithStrays(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	weather := drawWeather(seed, random)
	weather.version3, weather.length = random.IntN(3) == 0, min(weather.length, 5*time.Second)
	s := &senders{world: newWorld(weather, random, trace)}
	var clients []*impatient
	for _, member := range []int{1, 1, 2} {
		c := &impatient{sender: s.newSender(s.consortium.Members[member].Name), givesUp: oneOf(random, 0.1, 0.6), held: oneOf(random, 0.05, 0.3)}
		c.detain, clients, s.list = c.holdUp, append(clients, c), append(s.list, c.sender)
		s.repeat(oneOf(random, 60*ms, 250*ms), func() bool { return !s.calm && c.call() })
	}
	s.after(s.upTo(weather.length), func() { s.repeat(100*ms, s.voteForGuards) })
	return s.play(func(*world) { s.demandOrder(clients) })
}

func (w *world) voteForGuards() bool {
	for _, p := range w.leaders() {
		raise := governance.Action{Code: governance.CodeChange{ApplyVersion: governance.Guards.Version()}}
		if !p.state.Roster().Has(governance.Guards) && !w.calm && w.pass(p, raise) {
			w.count("votes for guards")
		}
	}
	return !w.calm
}

func (c *impatient) call() bool {
	keys := make([]string, oneOf(c.random, 1, 1, 3))
	for i := range keys {
		if keys[i] = c.newReference(); c.chance(0.6) {
			keys[i] = fmt.Sprint("busy", c.random.IntN(4))
		}
	}
	first := len(c.writes)
	call := c.submit(false, keys...)
	if c.calls = append(c.calls, [2]int{first, len(c.writes)}); c.chance(c.givesUp) {
		c.after(c.upTo(oneOf(c.random, 2*ms, 200*ms)), func() {
			if !call.Finished() {
				c.giveUp(call)
				c.repeatLast(first + len(keys) - 1)
			}
		})
	}
	return true
}

// repeatLast may call a write again by itself, if nothing has been called since. A stray then holds a repeat behind writes that have ended.
func (c *impatient) repeatLast(index int) {
	if write := c.writes[index]; index == len(c.writes)-1 && write.inDoubt && c.chance(0.7) {
		c.count("repeats of a call's last write")
		call := new(outbox.Call)
		call.Grow(1)
		call.Add(index, &write.Write, padding)
		c.box.Submit(c.now, call)
		c.takeOff()
	}
}

const longestHeld = 3 * time.Second

// holdUp may make a request a stray: its client loses the connection, and some node takes the request in later.
func (c *impatient) holdUp(f *flight) bool {
	if c.calm || !c.chance(c.held) {
		return false
	}
	c.after(c.upTo(300*ms), func() { f.fail(false, outbox.Pause) })
	c.after(c.upTo(longestHeld), func() {
		if p := c.running(c.pick(c.all)); p != nil {
			late := &stray{intake.Batch{Forward: f.Forward}}
			late.Owner = late
			c.input(p, func(now replica.Now) {
				if p.desk.Accept(now.Elapsed, &late.Batch) {
					p.calls++
				}
			})
		}
	})
	return true
}

// stray is a copy whose answer nobody hears.
type stray struct{ intake.Batch }

func (*stray) Gone() bool  { return false }
func (*stray) left(*world) {}

func (s *stray) answered(w *world, _ *process) {
	switch {
	case s.Verdict.Fate != intake.Judged:
	case len(s.Verdict.Exceptions) < s.Writes:
		w.count("strays saved")
	case slices.ContainsFunc(s.Verdict.Exceptions, func(e intake.Exception) bool { return e.Why == intake.Unreached }):
		w.count("strays stopped")
	}
}

// demandOrder also demands that no stray or guard has shut a client out.
func (s *senders) demandOrder(clients []*impatient) {
	s.demandProgress()
	if _, ok := s.pickCore(s.up()); ok && s.counts["progress demanded"] > 0 {
		for _, c := range clients {
			c.submit(false, "busy0", "busy1", "busy2", "busy3")
		}
		s.outlastFences()
		s.awaitDrained()
	}
	s.runFor(longestHeld)
	positions := s.positions()
	for _, c := range clients {
		c.checkOrder()
		c.checkCalls(positions)
	}
}

// checkCalls demands that the writes of a call which have shared a request keep their order, on whatever keys.
func (c *impatient) checkCalls(positions map[string]uint64) {
	for _, call := range c.calls {
		var last uint64
		for _, write := range c.writes[call[0]:call[1]] {
			position := positions[string(write.Body())]
			if position > 0 && position < last && c.maxBatch >= call[1]-call[0] && !c.outranFences(position, last) {
				fail("in-order", "%s is at %d, and an earlier write of its call at %d", write.Ref, position, last)
			}
			last = max(last, position)
		}
	}
}

// Nodes count on a fence to expire within a request's lifetime of ledger time, which wrong clocks can upset. Such a fence may let
// a stray pass, or hold a client off until it expires. That is a known issue, and excuses nothing once guards are in force.
const outranFences = "harm by a fence that outran ledger time"

func outranLedgerTime(r *record) bool {
	for ; r.kind == entry.KindWrite; r = r.parent {
		header, _, err := entry.ParseHeader(r.data)
		if must(err); header.Sealed {
			return protocol.IsFence(header.Seal.Expiry) && header.Seal.Expiry > header.Time.Add(protocol.RequestLifetime)
		}
	}
	return false
}

// outranFences tells whether a stray has passed for that reason.
func (w *world) outranFences(fence, stray uint64) bool {
	if w.top.prefix(stray+1).hasClocks || !outranLedgerTime(w.top.prefix(fence+1)) {
		return false
	}
	w.count(outranFences)
	return true
}

// outlastFences gives the clients longer if such a fence may be what holds them off. Nodes heed none for over two lifetimes.
func (s *senders) outlastFences() {
	for r := s.top; r != nil && !r.hasClocks; r = r.parent {
		if outranLedgerTime(r) {
			if !s.runUntil(protocol.RequestLifetime/3, s.drained) {
				s.count(outranFences)
				s.runUntil(protocol.RequestLifetime, s.drained)
			}
			return
		}
	}
}

func TestWithStrays(t *testing.T) {
	var outran atomic.Int64
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		result := runWithStrays(seed, trace)
		outran.Add(int64(min(result.Counts[outranFences], 1)))
		return result
	}, "calls given up", "guards", "strays saved", "strays stopped", "repeats of a call's last write", "votes for guards")
	known.Bug(t, "fences-under-version-5", func() error { return known.Excess("the number of such seeds", outran.Load(), 0, int64(*seeds/200+2)) })
}

// In this seed five of seven nodes die, and 153 ms later the leader begins a transition that needs them.
func TestCallsEndOnceTheJoinersAreBack(t *testing.T) {
	result := runWithStrays(9013158, nil)
	if result.Violation != nil || result.Counts[joinersBroughtBack] == 0 {
		t.Fatalf("the joiners were brought back %d times, and the violation is %v", result.Counts[joinersBroughtBack], result.Violation)
	}
}
