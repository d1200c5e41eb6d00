package network

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// choose returns a link to the best node that has not been tried, or nil.
func (w *Network) choose(q *Question, tried []*Node) *Link {
	leader, first := w.leader.Load(), w.reader.Load()
	if q.Kind == protocol.KindDirectory && leader != nil {
		first = leader // nothing in that call makes a follower catch up first
	}
	if q.Fresh && q.Node == "" && first != nil && len(tried) == 0 && len(q.Avoid) == 0 && !first.outrun() && q.Seat.admits(first) {
		if l := first.pick(); l != nil {
			return l
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if q.Node != "" {
		if n := w.nodes[q.Node]; n != nil && n.usable() && !slices.Contains(tried, n) {
			return n.pick()
		}
		return nil
	}
	if best := w.best(q, tried); best != nil {
		return best.pick()
	}
	return nil
}

// best returns the node that is likeliest to answer soon, or nil. It needs w.mu.
func (w *Network) best(q *Question, tried []*Node) (best *Node) {
	leader := w.leader.Load()
	var bestCost time.Duration
	for _, n := range w.nodes {
		if !n.usable() || slices.Contains(tried, n) || !q.Seat.admits(n) {
			continue
		}
		cost := n.roundTrip
		if !n.led() || n.stuck || q.Seat != nil && n.behind > 0 && w.lost(n) {
			cost += time.Hour
		}
		if disputed := q.Seat != nil && len(q.Avoid) > 0; n.mute || n.outrun() && !disputed { // it may be the only third node
			cost += 2 * time.Hour
		}
		if n.inDoubt || n.away() {
			cost += 2 * time.Minute
		}
		if slices.Contains(q.Avoid, n.Name) {
			cost += time.Minute
		}
		if !n.Trusted {
			cost += checkedCost
		}
		if (n == leader) != (q.Fresh || len(tried) > 0) {
			cost += 20 * time.Millisecond // worth going this much further to spare the leader, or to reach it
		}
		if best == nil || cost < bestCost {
			best, bestCost = n, cost
		}
	}
	return best
}

// cutOff tells whether n cannot confirm a read, and the node that choose would take next can.
func (w *Network) cutOff(n *Node, q *Question) bool {
	reader := w.reader.Load()
	if reader == nil || reader == n {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.lost(n) {
		return false
	}
	if q.Seat == nil {
		return !reader.outrun()
	}
	next := w.best(q, nil)
	return next != nil && next.led() && !w.lost(next)
}

// triedAll tells whether the first dial of every node has ended. Until then one that is not up may only be far away.
func (w *Network) triedAll() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.nodes {
		if !n.up && n.trouble == nil {
			return false
		}
	}
	return true
}

// unlisted tells whether the directory of the leader, or else of the entry node, lacks a node, so that waiting for it is useless.
func (w *Network) unlisted(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	witness := cmp.Or(w.leader.Load(), w.entry.Load())
	return w.nodes[name] == nil && witness != nil && witness.outlook.Directory == w.hash
}
