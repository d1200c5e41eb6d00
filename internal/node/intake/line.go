package intake

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// All amounts are weights: see Forward.Weight.
const (
	// A line may always have this much in flight, or held, so that a quiet member waits for nobody.
	few = 64

	// A line's window is enough to fill the round trip to the leader at this rate, and some more.
	windowPerSecond = 150_000
	leastWindow     = 2048
	// Once a verdict is this much later than a few round trips, which a long link takes while it is cold, the leader has a
	// queue of this member's writes. More would only lengthen it, so the rest wait here, and then with the client.
	lateVerdict = 50 * time.Millisecond
	coldTrips   = 3

	// Old writes are meant to wait at the leader, so that it never runs out of them. Their window grows while their verdicts
	// take less than this beyond those of new writes, and shrinks while they take more.
	lateOldVerdict = 250 * time.Millisecond

	// A batch is turned away at once if it would have to wait longer than this to leave.
	maxWaitingTime = 300 * time.Millisecond
	// maxHeld is for all lines together. Each may hold as much as is still free, so a few cannot take it all.
	// A line of old writes may hold half of that.
	maxHeld = 192 << 10
)

type lineName struct {
	member string
	old    bool
}

// line is one member's new batches at a Desk, or its old ones.
type line struct {
	old                         bool
	window                      int  // for old writes; 0 until a verdict has been late
	used                        int  // of that window, when a batch last left
	waiting, flying             fifo // flying also has those that have landed behind one that has not
	waitingWeight, flyingWeight int
	held                        int                           // from Offer to Done
	byRequest                   map[protocol.RequestID]*Batch // the old ones among those
	pausedUntil                 time.Duration
}

// expectedWait returns how long a batch that came now would wait to leave. The first in line has waited for those that were
// ahead of it, so a longer line takes as much longer. A short line is too little to judge the pace by, and so is any time before since.
func (l *line) expectedWait(now, since time.Duration) time.Duration {
	if l.waiting.empty() {
		return 0
	}
	first := l.waiting.first().batch
	ahead := max(first.ahead, leastWindow)
	return (now - max(first.since, since)) * time.Duration(max(l.waitingWeight, ahead)) / time.Duration(ahead)
}

// mayFly tells whether the line's first waiting batch may leave for a leader that is so far away.
func (l *line) mayFly(now, trip time.Duration) bool {
	switch {
	case l.waiting.empty() || now < l.pausedUntil:
		return false
	case l.old:
		return l.flyingWeight < min(cmp.Or(l.window, maxHeld), widestOld(trip))
	case l.flyingWeight < few:
		return true
	}
	return l.flyingWeight < widest(trip) && now-l.flying.first().batch.since < coldTrips*trip+lateVerdict
}

// widest returns the most that a line may have in flight.
func widest(trip time.Duration) int { return leastWindow + int(windowPerSecond*trip.Seconds()) }

// widestOld is that for old writes. The largest backlog ends last, and must then keep the leader busy by itself.
func widestOld(trip time.Duration) int { return widest(trip) + 3*leastWindow }

// fit adjusts the window for old writes to a batch's verdict. Over one round it triples or halves.
func (l *line) fit(b *Batch, late bool, trip time.Duration) {
	if late {
		l.window = max(min(cmp.Or(l.window, l.used), l.used)-b.weight/2, few)
	} else if l.window > 0 {
		l.window = min(l.window+2*b.weight, widestOld(trip))
	}
}

// dropLanded keeps the oldest batch in flight at the front.
func (l *line) dropLanded() {
	for !l.flying.empty() && l.flying.first().landed() {
		l.flying.pop()
	}
}

// place is a batch in a list. In one of batches in flight, it stands for one copy.
type place struct {
	batch *Batch
	id    uint64
}

func (p place) landed() bool { return !p.batch.flying || p.batch.ID != p.id }

type fifo struct {
	places []place
	head   int
	mixed  bool // some have been put back since the list was last in order
}

func (f *fifo) empty() bool { return f.head == len(f.places) }

func (f *fifo) first() place {
	if f.mixed {
		f.mixed = false
		slices.SortFunc(f.places[f.head:], func(a, b place) int { return cmp.Compare(a.batch.number, b.batch.number) })
	}
	return f.places[f.head]
}

func (f *fifo) push(b *Batch) {
	if f.head > 0 && len(f.places) == cap(f.places) && f.head >= len(f.places)/2 {
		f.places, f.head = slices.Delete(f.places, 0, f.head), 0
	}
	f.places = append(f.places, place{b, b.ID})
}

func (f *fifo) pop() *Batch {
	b := f.first().batch
	f.places[f.head] = place{}
	f.head++
	return b
}

// sortLast moves the last batch before those whose root entries come later. A false verdict may name one that never comes.
func (f *fifo) sortLast() {
	for i := len(f.places) - 1; i > f.head && f.places[i].batch.at.before(f.places[i-1].batch.at); i-- {
		f.places[i-1], f.places[i] = f.places[i], f.places[i-1]
	}
}

// putBack returns a batch to its place in the order of offers, since a request that overtook one that it follows would be cut short.
func (f *fifo) putBack(b *Batch) {
	if f.head == 0 {
		f.head = len(f.places) + 1 // so that a run of these moves the rest seldom
		f.places = slices.Insert(f.places, 0, make([]place, f.head)...)
	}
	f.head, f.mixed = f.head-1, true
	f.places[f.head] = place{b, b.ID}
}
