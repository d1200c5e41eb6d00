package outbox

import (
	"container/heap"
	"slices"
	"time"
)

// After a setback a lane pauses, for twice as long each time.
const (
	firstPause   = 4 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

// lane is the batches of one age that wait to leave, and what limits their leaving.
type lane struct {
	queue        queue
	writes, cost int // of the batches that wait
	window       window
	flying       int // the cost of the flights that have had no clearance

	round       uint64 // all setbacks of one round count as one
	pause       time.Duration
	pausedUntil time.Duration
}

// push adds a batch. Those that go last wait for all others. Apart from that they leave by rank.
func (l *lane) push(b *batch, last bool) {
	key := b.rank
	if last {
		key |= 1 << 63
	}
	b.lane, l.writes, l.cost = l, l.writes+len(b.Writes), l.cost+b.cost()
	l.queue = append(l.queue, queued{key, b})
	heap.Fix(&l.queue, len(l.queue)-1)
}

// first returns the batch whose turn it is, or nil.
func (l *lane) first() *batch {
	for len(l.queue) > 0 {
		if b := l.queue[0].batch; b.lane == l {
			return b
		}
		heap.Pop(&l.queue)
	}
	return nil
}

// remove takes any batch out. The queue keeps its place until that comes first.
func (l *lane) remove(b *batch) {
	b.lane, l.writes, l.cost = nil, l.writes-len(b.Writes), l.cost-b.cost()
	l.first()
}

func (l *lane) dropDead() {
	l.queue = slices.DeleteFunc(l.queue, func(q queued) bool {
		if b := q.batch; b.lane == l && b.Dead() {
			b.lane, l.writes, l.cost = nil, l.writes-len(b.Writes), l.cost-b.cost()
		}
		return q.batch.lane != l
	})
	heap.Init(&l.queue)
}

// open tells whether the lane has a batch, and room for it in the window.
func (l *lane) open() bool { return l.writes > 0 && !l.window.holds(l.flying) }

// pressed tells whether the window may soon hold writes back. Until then, clearance is not worth its packets.
func (l *lane) pressed() bool { return 4*(l.flying+l.cost) >= 3*l.window.size }

// reset starts anew, at another node or under another leader.
func (l *lane) reset(window int) {
	l.round++
	l.window.size, l.pause, l.pausedUntil = window, 0, 0
}

// queue is a heap.Interface. It holds the keys itself, so that sorting a backlog touches no batch.
type queue []queued

type queued struct {
	key   uint64
	batch *batch
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].key < q[j].key }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(item any)     { *q = append(*q, item.(queued)) }

func (q *queue) Pop() any {
	last := len(*q) - 1
	b := (*q)[last].batch
	(*q)[last], *q = queued{}, (*q)[:last]
	return b
}
