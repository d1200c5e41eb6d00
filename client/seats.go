package client

import (
	"sync"
	"sync/atomic"
)

// A seat is one of the two places in a round of a crossCheck. Its question moves from node to node as any other does,
// but never to the member that holds the other seat. A nil seat admits every node.
type seat struct {
	holder   atomic.Pointer[node] // that is being asked, or has answered
	other    *seat
	choosing *sync.Mutex // of both, or they would choose the same node at once
}

func newSeats() [2]*seat {
	both := new(struct {
		first, second seat
		choosing      sync.Mutex
	})
	both.first.other, both.first.choosing = &both.second, &both.choosing
	both.second.other, both.second.choosing = &both.first, &both.choosing
	return [2]*seat{&both.first, &both.second}
}

func (s *seat) admits(n *node) bool {
	if s == nil {
		return true
	}
	rival := s.other.holder.Load()
	return rival == nil || rival.owner != n.owner
}

func (s *seat) hold(n *node) {
	if s != nil {
		s.holder.Store(n)
	}
}

// choose is network.choose, and holds the seat for that node.
func (s *seat) choose(w *network, q *question, tried []*node) *link {
	if s == nil || q.node != "" {
		return w.choose(q, tried)
	}
	s.choosing.Lock()
	defer s.choosing.Unlock()
	l := w.choose(q, tried)
	if s.hold(nil); l != nil {
		s.hold(l.node)
	}
	return l
}
