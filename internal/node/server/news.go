package server

import (
	"sync"
	"time"
)

// news is what the ordered goroutine has for its own node's desk. Readers and answerers hold the desk all the time under
// load, and a holder may lose its core. So the ordered goroutine only leaves its news here, and whoever comes to the desk
// next passes it on, in order. See journal/decisions/the-leaders-turn.md.
type news struct {
	raise func() // sees to it that somebody comes to the desk

	mu    sync.Mutex
	items []func(now time.Duration)
	spare []func(now time.Duration) // guarded by the desk
}

func (n *news) add(item func(now time.Duration)) {
	n.mu.Lock()
	n.items = append(n.items, item)
	n.mu.Unlock()
	n.raise()
}

// take returns the items so far. The caller holds the desk, and may use them until it lets that go.
func (n *news) take() []func(now time.Duration) {
	clear(n.spare)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.items, n.spare = n.spare[:0], n.items
	return n.spare
}
