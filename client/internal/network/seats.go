package network

import (
	"sync"
	"sync/atomic"
)

// A Seat is one of the two places in a round of asking two members' nodes. Its question moves from node to node as any other does,
// but never to the member that holds the other seat. A nil seat admits every node.
type Seat struct {
	holder   atomic.Pointer[Node] // that is being asked, or has answered
	other    *Seat
	choosing *sync.Mutex // of both, or they would choose the same node at once
}

// NewSeats returns the two seats of a round.
func NewSeats() [2]*Seat {
	both := new(struct {
		first, second Seat
		choosing      sync.Mutex
	})
	both.first.other, both.first.choosing = &both.second, &both.choosing
	both.second.other, both.second.choosing = &both.first, &both.choosing
	return [2]*Seat{&both.first, &both.second}
}

func (s *Seat) admits(n *Node) bool {
	if s == nil {
		return true
	}
	rival := s.other.holder.Load()
	return rival == nil || rival.Owner != n.Owner
}

// Hold gives the seat to a node, and so keeps its member's nodes from the other.
func (s *Seat) Hold(n *Node) {
	if s != nil {
		s.holder.Store(n)
	}
}

// choose is Network.choose, and holds the seat for that node.
func (s *Seat) choose(w *Network, q *Question, tried []*Node) *Link {
	if s == nil || q.Node != "" {
		return w.choose(q, tried)
	}
	s.choosing.Lock()
	defer s.choosing.Unlock()
	l := w.choose(q, tried)
	if s.Hold(nil); l != nil {
		s.Hold(l.Node)
	}
	return l
}

// WitnessBeside returns a link to another node than first that a seat admits, or nil. It prefers the leader, which is sure to have the state.
func (w *Network) WitnessBeside(first *Node, s *Seat) *Link {
	if leader := w.leader.Load(); leader != nil && leader != first && s.admits(leader) {
		return leader.pick()
	} else if !first.distant.Load() { // the writes go again through that neighbour, which is then as quick
		return nil
	}
	return w.choose(&Question{Seat: s}, []*Node{first})
}

// Nearest returns a link to the nearest node that a seat admits, or nil.
func (w *Network) Nearest(s *Seat) *Link { return w.choose(&Question{Seat: s}, nil) }
