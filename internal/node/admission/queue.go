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

	"tidewater.example/tidewater/entry"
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

	line          *line[T]
	writes, bytes int
	since         time.Time // when it was offered, and then when it was taken
	expiry        entry.Time
	backlogged    bool // it was taken in a surge, after a long wait
	next          *Ticket[T]
	ageless       bool // it is done or set aside, and so cannot be the pipeline's oldest
}

// Backlogged tells whether a ticket that has been taken was part of the backlog of a stall.
func (t *Ticket[T]) Backlogged() bool { return t.backlogged }

// maxLoad is maxUnapplied, in the units of load.
const maxLoad = surgeDepth * maxUnapplied

// load is what the ticket counts against its member until it is applied.
func (t *Ticket[T]) load() int64 {
	if t.backlogged {
		return int64(t.writes)
	}
	return surgeDepth * int64(t.writes)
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
	lastExpiry    entry.Time // the earliest of its last turn
	takenWrites   int
	unapplied     atomic.Int64 // the load of those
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

// Queue is safe for concurrent use.
type Queue[T any] struct {
	now     func() time.Time
	changed wake.Signal // a Take may find something

	mu      sync.Mutex
	members map[string]*line[T]
	active  []*line[T] // the lines with a request waiting
	ready   []*line[T] // scratch
	closed  bool
	surge   surge

	taken                   fifo[T] // without each member's first few
	takenWrites, takenBytes int
}

// NewQueue returns an empty queue that reads the time from now.
func NewQueue[T any](now func() time.Time) *Queue[T] {
	return &Queue[T]{now: now, changed: wake.New(), members: map[string]*line[T]{}}
}

// NewTicket returns a ticket for Offer.
func NewTicket[T any](writes, bytes int, expiry entry.Time, request T) *Ticket[T] {
	return &Ticket[T]{Request: request, writes: writes, bytes: bytes, expiry: expiry}
}

// Offer puts tickets in their member's line, and returns those whose answer is "busy". It spoils its argument.
// A backlog must come many at a time, or its readers and the takers would all queue for the lock.
func (q *Queue[T]) Offer(member string, tickets ...*Ticket[T]) (busy []*Ticket[T]) {
	now := q.now()
	defer q.changed.Raise()
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.members[member]
	if l == nil {
		l = &line[T]{}
		q.members[member] = l
	}
	busy = tickets[:0]
	for _, t := range tickets {
		if l.waiting.first == nil {
			q.active = append(q.active, l)
		} else if !q.surge.lasts(now) && l.overdue(now) || l.waitingBytes+t.bytes > maxBacklogBytes {
			busy = append(busy, t)
			continue
		}
		t.line, t.since = l, now
		l.waiting.push(t)
		l.waitingBytes, l.waitingWrites = l.waitingBytes+t.bytes, l.waitingWrites+t.writes
	}
	return busy
}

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
		l := q.next(now)
		if l == nil {
			return tickets, false
		}
		var taken int
		tickets, taken = q.takeTurn(tickets, l, now)
		writes -= taken
	}
	if len(q.active) > 0 || q.closed {
		q.changed.Raise()
	}
	return tickets, q.closed
}

// next picks the member with the least in the pipeline, among those with room. In a surge, that holds
// only for a member's first few writes.
func (q *Queue[T]) next(now time.Time) *line[T] {
	ready := q.ready[:0]
	for _, l := range q.active {
		if q.mayTake(l, now) {
			ready = append(ready, l)
		}
	}
	if q.ready = ready; len(ready) == 0 {
		return nil
	}
	best := leastTaken(ready)
	if best.takenWrites > fewWrites && q.surge.lasts(now) {
		return mostUrgent(ready, now)
	}
	return best
}

func leastTaken[T any](lines []*line[T]) *line[T] {
	return slices.MinFunc(lines, func(a, b *line[T]) int { return a.takenWrites - b.takenWrites })
}

func (q *Queue[T]) mayTake(l *line[T], now time.Time) bool {
	if l.waiting.first == nil || l.unapplied.Load() >= maxLoad || q.takenWrites >= maxWrites || q.takenBytes >= maxBytes {
		return false
	}
	return l.takenWrites < fewWrites || q.taken.first == nil || now.Sub(q.taken.first.since) <= fullAfter
}

// takeTurn appends a line's first ticket, or a run of them if they are the backlog of a surge.
func (q *Queue[T]) takeTurn(tickets []*Ticket[T], l *line[T], now time.Time) (_ []*Ticket[T], writes int) {
	q.surge.noteTake(now)
	backlogged := q.surge.lasts(now) && now.Sub(l.waiting.first.since) > backlogWait
	if l.lastExpiry = l.waiting.first.expiry; backlogged {
		tickets = slices.Grow(tickets, surgeRun)
	}
	for more := true; more; more = backlogged && writes < surgeRun && q.mayTake(l, now) {
		t := l.waiting.pop()
		t.since, t.backlogged, l.lastExpiry = now, backlogged, min(l.lastExpiry, t.expiry)
		l.waitingBytes, l.waitingWrites = l.waitingBytes-t.bytes, l.waitingWrites-t.writes
		if l.takenWrites >= fewWrites {
			q.taken.push(t)
		}
		l.takenWrites += t.writes
		l.unapplied.Add(t.load())
		q.takenWrites, q.takenBytes = q.takenWrites+t.writes, q.takenBytes+t.bytes
		tickets, writes = append(tickets, t), writes+t.writes
	}
	if l.waiting.first == nil {
		q.active = slices.DeleteFunc(q.active, func(other *line[T]) bool { return other == l })
	}
	l.served = pace{l.served.recent(now) + float64(writes), now}
	return tickets, writes
}

// Applied says that the leader has run these requests, or turned them down. It takes no lock: the ordered
// goroutine would lose its thread to the very workers that wait for it.
func (q *Queue[T]) Applied(tickets ...*Ticket[T]) {
	for _, t := range tickets {
		if left := t.line.unapplied.Add(-t.load()); left < maxLoad && left+t.load() >= maxLoad {
			q.changed.Raise()
		}
	}
}

// SetAside says that the leader has more to do for these requests after their commit, which may be slow. They then
// hold back their own member, as before they were applied, and nobody else. Each must be given to Applied again.
func (q *Queue[T]) SetAside(tickets ...*Ticket[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tickets {
		t.ageless = true
		t.line.unapplied.Add(t.load())
	}
	q.dropAgeless()
}

// Done takes requests out of the pipeline.
func (q *Queue[T]) Done(tickets ...*Ticket[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tickets {
		t.ageless = true
		t.line.takenWrites -= t.writes
		q.takenWrites, q.takenBytes = q.takenWrites-t.writes, q.takenBytes-t.bytes
	}
	q.dropAgeless()
}

func (q *Queue[T]) dropAgeless() {
	for q.taken.first != nil && q.taken.first.ageless {
		q.taken.pop()
	}
	if len(q.active) > 0 {
		q.changed.Raise()
	}
}

// Close ends every Take.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.changed.Raise()
}
