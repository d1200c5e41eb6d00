package client

import (
	"container/heap"
	"slices"
	"time"
)

// newFor is how long a write counts as new, and so passes those that have waited longer. It goes by age,
// since a client learns late that an outage has ended.
const newFor = 2 * time.Second

// The backlog of a short outage can be gone in a moment, and has waited longer than what comes after. So later
// writes first give it yieldFor, or what is left of yieldWithin after the wait that they must expect.
const (
	shortOutage = 11 * time.Second // all that can pile up under the default timeout
	yieldFor    = 800 * time.Millisecond
	yieldWithin = 1100 * time.Millisecond
)

// queue holds the batches that wait to be sent. Those that were sent before go first. After them, new
// batches and the backlog take turns, and each gets half while both wait.
type queue struct {
	again     byOrder // they come back in any order
	fresh     line    // the new ones
	backlog   backlog
	signed    int           // this many of fresh have been looked at by nextUnsigned
	lead      int           // by how much cost the new ones have had more than the backlog
	yieldFrom time.Duration // if set, those that were submitted later do not pass the backlog yet

	batches, writes int
}

// first returns the batch whose turn it is, or nil if none may leave.
func (q *queue) first() *batch {
	if len(q.again) > 0 {
		return q.again[0]
	}
	old := q.backlog.first()
	if len(q.fresh) > 0 && (old == nil || q.lead <= 0) {
		if q.yieldFrom == 0 || q.fresh[0].began <= q.yieldFrom || q.backlog.empty() {
			return q.fresh[0]
		}
		q.lead = 0
	}
	return old
}

// resume begins the drain of an outage's backlog.
func (q *queue) resume(now time.Duration) {
	lately := 0
	for _, b := range q.fresh {
		lately += b.cost()
	}
	q.backlog.ration.resume(lately / int(newFor/time.Second))
	if q.yieldFrom = 0; lately > 0 && now-q.backlog.head().began < shortOutage {
		q.yieldFrom = now
	}
}

// take removes the batch that first has just returned.
func (q *queue) take(b *batch) {
	q.batches, q.writes = q.batches-1, q.writes-len(b.writes)
	switch {
	case len(q.again) > 0:
		heap.Pop(&q.again)
	case len(q.fresh) > 0 && q.fresh[0] == b:
		q.lead += q.popFresh().cost()
	default:
		q.backlog.take(b)
		q.lead -= b.cost()
	}
	if len(q.fresh) == 0 {
		q.lead = max(q.lead, 0) // neither side saves up turns that it had no use for
	}
	if q.backlog.first() == nil {
		q.lead = 0
	}
}

func (q *queue) popFresh() *batch {
	q.signed = max(0, q.signed-1)
	return q.fresh.pop()
}

// age moves the batches that are no longer new to the backlog.
func (q *queue) age(now time.Duration) {
	for len(q.fresh) > 0 && now-q.fresh[0].began > newFor {
		q.backlog.push(q.popFresh())
	}
}

func (q *queue) all() []*batch { return slices.Concat(line(q.again), q.backlog.all(), q.fresh) }

func (q *queue) hasUnsigned() bool { return q.signed < len(q.fresh) }

// nextUnsigned returns each new batch once, for signing ahead, but none that may yet be joined to others.
func (q *queue) nextUnsigned() *batch {
	for q.hasUnsigned() {
		if q.signed++; q.fresh[q.signed-1].full {
			return q.fresh[q.signed-1]
		}
	}
	return nil
}

func (q *queue) pushFresh(b *batch) {
	q.fresh = append(q.fresh, b)
	q.batches, q.writes = q.batches+1, q.writes+len(b.writes)
}

func (q *queue) pushOld(b *batch) {
	q.backlog.push(b)
	q.batches, q.writes = q.batches+1, q.writes+len(b.writes)
}

func (q *queue) pushAgain(b *batch) {
	heap.Push(&q.again, b)
	q.batches, q.writes = q.batches+1, q.writes+len(b.writes)
}

func (q *queue) drop(unwanted func(*batch) bool) {
	for _, b := range q.fresh[:q.signed] {
		if unwanted(b) {
			q.signed--
		}
	}
	counted := func(b *batch) bool {
		if !unwanted(b) {
			return false
		}
		q.batches, q.writes = q.batches-1, q.writes-len(b.writes)
		return true
	}
	q.again, q.fresh = slices.DeleteFunc(q.again, counted), slices.DeleteFunc(q.fresh, counted)
	q.backlog.drop(counted)
	heap.Init(&q.again)
}

// line is batches, oldest first.
type line []*batch

func (l *line) pop() *batch {
	b := (*l)[0]
	if (*l)[0] = nil; len(*l) == 1 {
		*l = (*l)[:0] // keeps the array
	} else {
		*l = (*l)[1:]
	}
	return b
}

// byOrder is a heap.Interface.
type byOrder []*batch

func (h byOrder) Len() int           { return len(h) }
func (h byOrder) Less(i, j int) bool { return h[i].order < h[j].order }
func (h byOrder) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byOrder) Push(b any)        { *h = append(*h, b.(*batch)) }

func (h *byOrder) Pop() any {
	last := len(*h) - 1
	b := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return b
}
