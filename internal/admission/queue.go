// Package admission decides whose write request the leader takes next, and when it says "busy".
//
// Requests wait here, in a line for each member, before any costly work is done on them, and the member
// with the least in the pipeline goes first. Once a request is taken it shares one pipeline with
// everyone's, so no member may have much in it that the leader has yet to apply.
//
// How long commits take holds nobody back, short of an extreme. The cause may be a longer round trip or
// a slower disk, and then taking less would only add to the waits.
package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/wake"
)

const (
	// A member whose line is this old and would take this long again, or is this large, is told "busy". Age
	// alone would turn it away until the very last of a burst was served, and the line would run dry.
	maxBacklog      = 300 * time.Millisecond
	maxBacklogBytes = 16 << 20
	// A member gets no further turn while this many of its writes are taken and not yet applied. That is
	// a few milliseconds of work, and enough to prepare some requests while others are applied.
	maxUnapplied = 400
	// The pipeline is full when its oldest request has waited this long. A new leader's first commits can
	// take half a second on long links, while TCP speeds up, and it should go on working meanwhile.
	fullAfter = 800 * time.Millisecond
	// A member with this few writes in the pipeline is never held back, and they don't count as its
	// oldest. So a full pipeline drains and opens again, however long a commit takes.
	fewWrites = 32
	// The most that the pipeline holds, however quick it is.
	maxWrites = MaxTickets
	maxBytes  = 64 << 20
)

// MaxTickets bounds the tickets that are taken and not yet done.
const MaxTickets = 100_000

// Ticket is one request's place in the queue, and then in the pipeline.
type Ticket[T any] struct {
	Request T
	// Backlogged says that it was taken in a surge, after a long wait.
	Backlogged bool

	line          *line[T]
	writes, bytes int
	since         time.Time // when it was offered, and then when it was taken
	next          *Ticket[T]
	done          bool
}

// fifo is a list of tickets, oldest first.
type fifo[T any] struct{ first, last *Ticket[T] }

func (f *fifo[T]) push(t *Ticket[T]) {
	if f.first == nil {
		f.first = t
	} else {
		f.last.next = t
	}
	f.last = t
}

func (f *fifo[T]) pop() *Ticket[T] {
	t := f.first
	if f.first, t.next = t.next, nil; f.first == nil {
		f.last = nil
	}
	return t
}

type line[T any] struct {
	waiting       fifo[T]
	waitingBytes  int
	waitingWrites int
	served        pace
	surgeWrites   int // taken since the last surge began
	takenWrites   int
	unapplied     atomic.Int64 // of those
}

// pace counts about the writes of the last maxBacklog, by letting older ones fade.
type pace struct {
	writes float64
	at     time.Time
}

func (p pace) recent(now time.Time) float64 {
	return p.writes * math.Exp(-float64(now.Sub(p.at))/float64(maxBacklog))
}

func (l *line[T]) overdue(now time.Time) bool {
	return now.Sub(l.waiting.first.since) > maxBacklog && float64(l.waitingWrites) > l.served.recent(now)
}

// share ranks the lines, and the least goes first. In a surge, those that have more than a few writes in
// the pipeline go by how far they have got.
func (l *line[T]) share(surging bool) float64 {
	if surging && l.takenWrites > fewWrites {
		return float64(l.surgeWrites) / float64(l.waitingWrites)
	}
	return float64(l.takenWrites - fewWrites)
}

// Queue is safe for concurrent use.
type Queue[T any] struct {
	now     func() time.Time
	changed wake.Signal // a Take may find something

	mu      sync.Mutex
	members map[string]*line[T]
	active  []*line[T] // the lines with a request waiting
	closed  bool
	surge   surge

	taken                   fifo[T] // without each member's first few
	takenWrites, takenBytes int
}

// NewQueue returns an empty queue that reads the time from now.
func NewQueue[T any](now func() time.Time) *Queue[T] {
	return &Queue[T]{now: now, changed: wake.New(), members: map[string]*line[T]{}}
}

// Offer puts a request in its member's line. It returns false if the answer is "busy". It wakes no
// taker: after its offers the caller must call Wake.
func (q *Queue[T]) Offer(member string, writes, bytes int, request T) bool {
	now := q.now()
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.members[member]
	if l == nil {
		l = &line[T]{}
		q.members[member] = l
	}
	if l.waiting.first == nil {
		q.active = append(q.active, l)
	} else if l.overdue(now) && !q.surge.lasts(now) || l.waitingBytes+bytes > maxBacklogBytes {
		return false
	}
	l.waiting.push(&Ticket[T]{Request: request, line: l, writes: writes, bytes: bytes, since: now})
	l.waitingBytes, l.waitingWrites = l.waitingBytes+bytes, l.waitingWrites+writes
	return true
}

// Wake rouses a goroutine that waits in Take.
func (q *Queue[T]) Wake() { q.changed.Raise() }

// Take waits for a request that may enter the pipeline, and returns it with as many more as are ready,
// up to about writes writes, or more in a surge. It returns none once the queue is closed. Each ticket must be given to
// Applied and then to Done.
func (q *Queue[T]) Take(writes int) []*Ticket[T] {
	for {
		if tickets, closed := q.take(writes); closed || len(tickets) > 0 {
			return tickets
		}
		<-q.changed
	}
}

// take also wakes the next taker, if it leaves anything for that one to find.
func (q *Queue[T]) take(writes int) (tickets []*Ticket[T], closed bool) {
	now := q.now()
	q.mu.Lock()
	defer q.mu.Unlock()
	for writes > 0 && !q.closed {
		t := q.next(now)
		if t == nil {
			return tickets, false
		}
		tickets, writes = append(tickets, t), writes-t.writes
		for l, run := t.line, t.writes; t.Backlogged && run < surgeRun && q.mayTake(l, now); run += t.writes {
			t = q.takeFrom(l, now)
			tickets, writes = append(tickets, t), writes-t.writes
		}
	}
	if len(q.active) > 0 || q.closed {
		q.Wake()
	}
	return tickets, q.closed
}

// next takes from the member with the least share of the pipeline, among those with room.
func (q *Queue[T]) next(now time.Time) *Ticket[T] {
	var best *line[T]
	surging := q.surge.lasts(now)
	for _, l := range q.active {
		if (best == nil || l.share(surging) < best.share(surging)) && q.mayTake(l, now) {
			best = l
		}
	}
	if best == nil {
		return nil
	}
	return q.takeFrom(best, now)
}

func (q *Queue[T]) mayTake(l *line[T], now time.Time) bool {
	if l.waiting.first == nil || l.unapplied.Load() >= maxUnapplied || q.takenWrites >= maxWrites || q.takenBytes >= maxBytes {
		return false
	}
	return l.takenWrites < fewWrites || q.taken.first == nil || now.Sub(q.taken.first.since) <= fullAfter
}

func (q *Queue[T]) takeFrom(l *line[T], now time.Time) *Ticket[T] {
	if began := q.surge.noteTake(now); began {
		for _, other := range q.members {
			other.surgeWrites = 0
		}
	}
	t := l.waiting.pop()
	t.Backlogged = q.surge.lasts(now) && now.Sub(t.since) > backlogWait
	if l.waiting.first == nil {
		q.active = slices.DeleteFunc(q.active, func(other *line[T]) bool { return other == l })
	}
	l.waitingBytes, l.waitingWrites = l.waitingBytes-t.bytes, l.waitingWrites-t.writes
	l.served = pace{l.served.recent(now) + float64(t.writes), now}
	if l.takenWrites >= fewWrites {
		q.taken.push(t)
	}
	l.takenWrites, l.surgeWrites = l.takenWrites+t.writes, l.surgeWrites+t.writes
	l.unapplied.Add(int64(t.writes))
	q.takenWrites, q.takenBytes, t.since = q.takenWrites+t.writes, q.takenBytes+t.bytes, now
	return t
}

// Applied says that the leader has run these requests, or turned them down. It takes no lock: the ordered
// goroutine would lose its thread to the very workers that wait for it.
func (q *Queue[T]) Applied(tickets ...*Ticket[T]) {
	for _, t := range tickets {
		if left := t.line.unapplied.Add(-int64(t.writes)); left < maxUnapplied && left+int64(t.writes) >= maxUnapplied {
			q.Wake()
		}
	}
}

// Done takes requests out of the pipeline.
func (q *Queue[T]) Done(tickets ...*Ticket[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tickets {
		t.done = true
		t.line.takenWrites -= t.writes
		q.takenWrites, q.takenBytes = q.takenWrites-t.writes, q.takenBytes-t.bytes
	}
	for q.taken.first != nil && q.taken.first.done {
		q.taken.pop()
	}
	if len(q.active) > 0 {
		q.Wake()
	}
}

// Close ends every Take.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.Wake()
}
