package sim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
)

// Result is what one seed did.
type Result struct {
	Violation *Violation     // nil if every check passed
	Counts    map[string]int // how often it reached each kind of event
	// Recovery is how long the first write took once the faults had stopped; 0 if it was not timed.
	Recovery time.Duration
	// Fingerprint covers every message sent, and its time.
	Fingerprint uint64
}

// Violation is a broken promise. It ends a run, by panic.
type Violation struct{ Property, Detail string }

func (v *Violation) Error() string { return v.Property + ": " + v.Detail }

func fail(property, format string, args ...any) {
	panic(&Violation{property, fmt.Sprintf(format, args...)})
}

func must(err error) {
	if err != nil {
		fail("error", "%v", err)
	}
}

// Run plays one seed, and tells its story to trace unless that is nil.
func Run(seed uint64, trace io.Writer) Result { return run(seed, trace) }

// RunInRegions is Run with the machines spread over three regions, where followers commit before the leader.
func RunInRegions(seed uint64, trace io.Writer) Result { return run(seed, trace, (*world).spread) }

func run(seed uint64, trace io.Writer, changes ...func(*world)) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(drawWeather(seed, random), random, trace)
	w.membersTellTime = seed%2 == 1
	return w.play((*world).demandProgress, changes...)
}

// play runs the faults, and then demands what must follow them.
func (w *world) play(demand func(*world), changes ...func(*world)) Result {
	for _, change := range changes {
		change(w)
	}
	violation := catch(func() {
		w.found()
		w.startClients()
		w.startFaults()
		w.startWrongClocks()
		w.runFor(w.weather.length)
		demand(w)
	})
	return w.result(violation)
}

func (w *world) result(violation *Violation) Result {
	return Result{Violation: violation, Counts: w.counts, Recovery: w.recovery, Fingerprint: w.fingerprint.Sum64()}
}

// catch turns a broken invariant of the production code into a violation too.
func catch(run func()) (violation *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = &Violation{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	run()
	return nil
}

// world is the machines, the network between them, their clients, and the passing of time.
type world struct {
	weather    weather
	costs      costs
	random     *rand.Rand
	consortium *governancetest.Consortium
	machines   []*machine
	all        set
	network
	clients
	checker
	clockRecord
	gaps

	now             time.Duration
	agenda          agenda
	sequence        uint64
	calm            bool // the faults have stopped
	calmSince       time.Duration
	lastTransition  time.Duration // when the newest transition entry was made
	inRegions       bool
	withholdHistory bool  // no hole is filled in
	membersTellTime bool  // every node knows the members' clocks
	membersReach    []int // or only these nodes, counted from 1
	ownerAlone      bool  // a node hears only the member that owns it
	membersSkew     time.Duration
	memberLeads     map[string]entry.Time // of those that a node hears, or nil for three that agree
	gateways        []gateway             // if there are any, only they tell the time

	trace       io.Writer
	counts      map[string]int
	recovery    time.Duration
	fingerprint hash.Hash64
}

func newWorld(weather weather, random *rand.Rand, trace io.Writer) *world {
	return &world{
		weather: weather, random: random, trace: trace, consortium: weather.founding().consortium(),
		all: 1<<weather.machines - 1, counts: map[string]int{}, fingerprint: crc64.New(crc64.MakeTable(crc64.ISO)),
	}
}

// found makes every machine, gives the founders their first disks, and starts them all.
func (w *world) found() {
	w.logf("plan %v", w.weather.plan)
	w.beginHistory()
	for id := range w.all.ids() {
		w.machines = append(w.machines, w.newMachine(id))
	}
	for _, m := range w.machines {
		w.start(m)
	}
}

type event struct {
	at       time.Duration
	sequence uint64
	happen   func()
}

type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].sequence < a[j].sequence
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) after(delay time.Duration, happen func()) {
	w.sequence++
	heap.Push(&w.agenda, &event{w.now + max(delay, 0), w.sequence, happen})
}

// repeat calls happen at random intervals with the given mean, for as long as it returns true.
func (w *world) repeat(mean time.Duration, happen func() bool) {
	w.after(w.upTo(2*mean), func() {
		if happen() {
			w.repeat(mean, happen)
		}
	})
}

// runUntil runs until done, which it asks after every event, or for at most limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.agenda) == 0 || w.agenda[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.agenda).(*event)
		w.now = e.at
		e.happen()
	}
	return true
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (w *world) count(what string) { w.counts[what]++ }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.4f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
