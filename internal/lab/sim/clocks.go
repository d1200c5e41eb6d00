package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// clockError is the grace that a clock gets. It is also enough for the time that readings take to travel.
	clockError = governance.ClockGrace
)

// verdict is what a leader says of a deadline.
type verdict string

const (
	isOpen      verdict = "open"
	hasPassed   verdict = "passed"
	isUndecided verdict = "undecided"
	askAgain    verdict = "not yet judged"
)

// clockRecord has the extremes to which each machine's clock has been set.
type clockRecord struct {
	slowest, fastest [maxMachines]time.Duration
	rightGateways    bool // two members with right clocks have always reached every node
}

func (w *world) trueTime() entry.Time { return epoch.Add(w.now) }

func (w *world) noteClocks() {
	for id, m := range w.machines {
		w.slowest[id], w.fastest[id] = min(w.slowest[id], m.skew), max(w.fastest[id], m.skew)
	}
}

func (w *world) anySkew() time.Duration {
	return oneOf(w.random, 0, 0, 0, 3*time.Minute, -3*time.Minute, 20*time.Minute, -20*time.Minute, 5*time.Hour, -5*time.Hour, 40*day, -20*year)
}

// startWrongClocks sets the clocks of any number of voters and members to any time, and has signers with any clock ask about
// deadlines. It waits for a clock entry, since earlier versions promise less.
func (w *world) startWrongClocks() {
	if w.noteClocks(); !w.weather.wrongClocks {
		return
	}
	if w.rightGateways = w.chance(0.4); w.rightGateways {
		w.gateways = []gateway{{member: "right1"}, {member: "right2"}}
	}
	fixed := w.gateways
	w.repeat(w.weather.length/5, func() bool {
		if w.calm || !w.held.hasClocks {
			return !w.calm
		}
		victims, skew, restart := oneOf(w.random, w.all, w.subset(), w.subset()), w.anySkew(), w.chance(0.5)
		w.logf("the clocks of %v are off by %v", victims, skew)
		w.count("clocks set")
		for id := range victims.ids() {
			if w.machines[id].skew = skew; restart && w.running(id) != nil {
				w.crashFor(w.machines[id], w.upTo(w.weather.outage))
			}
		}
		w.noteClocks()
		w.gateways = slices.Clone(fixed)
		for i := range w.random.IntN(4) {
			w.gateways = append(w.gateways, gateway{fmt.Sprint("guest", i), oneOf(w.random, 0, skew, w.anySkew()), oneOf(w.random, nil, []int{1 + w.pick(w.all)})})
		}
		return true
	})
	w.repeat(60*ms, func() bool {
		for _, p := range w.leaders() {
			if p.state.Clocks().InLog() && !w.calm && w.faulty == 0 {
				due := w.anySkew() + w.upTo(4*time.Minute) - 2*time.Minute
				w.checkVerdict(p, due, oneOf(w.random, 0, p.skew, w.anySkew()))
			}
		}
		return !w.calm
	})
}

// askVerdict has a leader judge a deadline that is due in so long, for a signer whose clock is off by skew. The rules
// issue a credit only if its expiry is open, and name the rule that they go by.
func (w *world) askVerdict(p *process, due, skew time.Duration) verdict {
	bank := w.consortium.Members[0]
	parties, terms := trade.CreditParties{Beneficiary: trade.Party{Member: w.consortium.Members[1].Name}}, trade.CreditTerms{Expiry: w.trueTime().Add(due), Cap: trade.Whole}
	request := w.consortium.Request(bank.Name, forever, trade.IssueCredit(bank.Name+"/"+strings.ToUpper(w.newReference()), parties, terms))
	request.Clock, request.Resets = w.trueTime().Add(skew), p.state.Clocks().Resets
	request.Sign(w.consortium.Genesis.ID(), bank.Writer)
	outcomes, err := w.propose(p, request)
	if err != nil || len(outcomes) == 0 {
		return askAgain
	}
	switch denial := outcomes[0].Denial; {
	case denial == nil:
		return isOpen
	case denial == state.CutShort:
		return askAgain
	case denial.Rule == trade.RulePastExpiry:
		return hasPassed
	case denial.Rule == rules.RuleClocksDisagree:
		return isUndecided
	default:
		panic(fmt.Sprintf("a credit is turned down for no deadline: %v", denial))
	}
}

// checkVerdict holds a leader to the promise: a verdict is wrong only if the signer's clock and half of the voters' have been.
func (w *world) checkVerdict(p *process, due, skew time.Duration) {
	due = due.Truncate(ms) // as the deadline in the write is
	v := w.askVerdict(p, due, skew)
	w.count("deadlines " + string(v))
	switch {
	case v == hasPassed && (skew+clockError <= due || !w.halfOfASet(func(id int) bool { return w.fastest[id]+clockError > due })):
		fail("deadline", "%s says that a deadline in %v has passed, for a signer that is off by %v", p.name, due, skew)
	case v == isOpen && (skew-clockError > due || !w.halfOfASet(func(id int) bool { return w.slowest[id]-2*clockError <= due })):
		fail("deadline", "%s says that a deadline in %v is open, for a signer that is off by %v", p.name, due, skew)
	case v == isOpen && w.rightGateways && due < -governance.DateSlack-4*clockError && !w.datesStayedBefore(p, due):
		fail("deadline", "%s says that a deadline in %v is open, against two members with right clocks", p.name, due)
	}
	if ahead := p.state.Time() - w.trueTime(); w.rightGateways && ahead > entry.Time(0).Add(governance.DateSlack+clockError) {
		fail("deadline", "at %s ledger time is %d ms ahead, against two members with right clocks", p.name, ahead)
	}
}

// datesStayedBefore tells whether a leader's log has never reached a deadline, and the voters have not fallen back from its dates.
// The log is then that of a sound network, in which two fast members may stop nothing.
func (w *world) datesStayedBefore(p *process, due time.Duration) bool {
	latest := p.state.Clocks().LatestDate(p.state.Time())
	for r := p.tip; r != nil; r = r.parent { // in case the state has forgotten a date
		if r.kind == entry.KindWrite {
			header, _, err := entry.ParseHeader(r.data)
			must(err)
			latest = max(latest, header.Time)
		}
	}
	lead := time.Duration(latest-w.trueTime()) * ms
	return lead < due && !w.halfOfASet(func(id int) bool { return w.machines[id].skew < lead-governance.DateSlack-2*clockError })
}

// halfOfASet tells whether half of the voters of some set so far pass a test.
func (w *world) halfOfASet(passes func(id int) bool) bool {
	sets := []set{w.weather.plan[0], w.top.current}
	for _, r := range w.transitions {
		sets = append(sets, r.current, r.next)
	}
	return slices.ContainsFunc(sets, func(s set) bool {
		return s != 0 && 2*(s&w.where(func(m *machine) bool { return passes(m.id) })).size() >= s.size()
	})
}
