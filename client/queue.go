package client

import (
	"container/heap"
	"slices"
)

// queue holds the batches that wait to be sent, oldest first.
type queue struct {
	again  byOrder  // sent before, and so older than any fresh one; they come back in any order
	fresh  []*batch // never sent
	signed int      // this many of fresh have been given out by nextUnsigned
}

func (q *queue) len() int { return len(q.again) + len(q.fresh) }

func (q *queue) all() []*batch { return slices.Concat(q.again, q.fresh) }

// first returns the oldest batch. The queue must not be empty.
func (q *queue) first() *batch {
	if len(q.again) > 0 {
		return q.again[0]
	}
	return q.fresh[0]
}

// newest returns the one batch that could still take writes, or nil.
func (q *queue) newest() *batch {
	if len(q.fresh) == 0 {
		return nil
	}
	return q.fresh[len(q.fresh)-1]
}

// hasUnsigned tells whether a batch that takes no more writes has yet to be signed ahead.
func (q *queue) hasUnsigned() bool { return q.signed < len(q.fresh) && q.fresh[q.signed].full }

// nextUnsigned returns each such batch once. There must be one.
func (q *queue) nextUnsigned() *batch {
	q.signed++
	return q.fresh[q.signed-1]
}

func (q *queue) pushFresh(b *batch) { q.fresh = append(q.fresh, b) }

func (q *queue) pushAgain(b *batch) { heap.Push(&q.again, b) }

func (q *queue) dropFirst() {
	if len(q.again) > 0 {
		heap.Pop(&q.again)
		return
	}
	if q.fresh[0], q.signed = nil, max(0, q.signed-1); len(q.fresh) == 1 {
		q.fresh = q.fresh[:0] // keeps the array
	} else {
		q.fresh = q.fresh[1:]
	}
}

func (q *queue) drop(unwanted func(*batch) bool) {
	for _, b := range q.fresh[:q.signed] {
		if unwanted(b) {
			q.signed--
		}
	}
	q.again, q.fresh = slices.DeleteFunc(q.again, unwanted), slices.DeleteFunc(q.fresh, unwanted)
	heap.Init(&q.again)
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
