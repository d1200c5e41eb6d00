package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/wake"
)

// commits wakes the calls that wait for a size to commit, and no others. A call that waits for a far position
// therefore costs nothing at each commit.
type commits struct {
	newest func() *pipeline.Committed
	added  wake.Signal

	mu      sync.Mutex
	awaited []*awaitedSize // by ascending size
}

// awaitedSize is a size that calls wait for.
type awaitedSize struct {
	size    uint64
	waiters int
	reached chan struct{}
}

func reaches(c *pipeline.Committed, size uint64) bool { return c.Size >= size && c.Certificate != nil }

// await returns the newest commit point once it has at least size entries and a certificate. It returns nil if the
// deadline passes or ctx ends first.
func (w *commits) await(ctx context.Context, size uint64, deadline time.Time) *pipeline.Committed {
	for {
		if c := w.newest(); reaches(c, size) {
			return c
		}
		wait := time.Until(deadline)
		if wait <= 0 || ctx.Err() != nil {
			return nil
		}
		m := w.join(size)
		select {
		case <-m.reached:
		case <-time.After(wait):
			w.leave(m)
		case <-ctx.Done():
			w.leave(m)
		}
	}
}

func (w *commits) find(size uint64) (i int, found bool) {
	return slices.BinarySearchFunc(w.awaited, size, func(m *awaitedSize, size uint64) int { return cmp.Compare(m.size, size) })
}

func (w *commits) join(size uint64) *awaitedSize {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, found := w.find(size)
	if !found {
		w.awaited = slices.Insert(w.awaited, i, &awaitedSize{size: size, reached: make(chan struct{})})
		w.added.Raise()
	}
	w.awaited[i].waiters++
	return w.awaited[i]
}

func (w *commits) leave(m *awaitedSize) {
	w.mu.Lock()
	defer w.mu.Unlock()
	m.waiters--
	if i, found := w.find(m.size); found && w.awaited[i] == m && m.waiters == 0 {
		w.awaited = slices.Delete(w.awaited, i, i+1)
	}
}

// follow wakes the waiters until ctx ends. It sleeps through commits while there are none.
func (w *commits) follow(ctx context.Context) {
	for ctx.Err() == nil {
		var moved <-chan struct{}
		if c := w.newest(); w.release(c) {
			moved = c.Outdated
		}
		select {
		case <-moved:
		case <-w.added:
		case <-ctx.Done():
		}
	}
}

// release wakes those that a commit point satisfies, and tells whether others are left.
func (w *commits) release(c *pipeline.Committed) (left bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	due := 0
	for ; due < len(w.awaited) && reaches(c, w.awaited[due].size); due++ {
		close(w.awaited[due].reached)
	}
	w.awaited = slices.Delete(w.awaited, 0, due)
	return len(w.awaited) > 0
}
