package network

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// A node that is slow now and then never looks stuck, but its neighbour would serve the client better. A node
// confirms a linearizable read about when it could answer a write of the same age. So for a while after a late
// write, the client now and then puts one read to the entry node and its neighbours at once. A clear winner
// takes the new writes.

const (
	// raceMargin is the least lead that counts, and how late a write must be for a race to be held.
	raceMargin = 30 * time.Millisecond
	raceFor    = 5 * time.Second
	// Races are this far apart, in time and in requests, since they are in vain while all nodes are equally late.
	raceRest     = 3 * tick
	raceRequests = 8
)

// race is guarded by Network.mu.
type race struct {
	until  time.Duration // races are held
	began  time.Duration
	holder *Node // the entry node, until it has answered
	winner *Node // the first of the others to answer
	wonAt  time.Duration
}

// checkRace runs once a tick. It needs w.mu.
func (w *Network) checkRace(now time.Duration) {
	r, entry, leader := &w.race, w.entry.Load(), w.leader.Load()
	if r.holder != entry {
		r.holder = nil
	}
	if w.judgeRace(now); entry == nil || entry == leader { // its neighbours would only forward to it
		return
	}
	expected := w.path
	if leader != nil {
		expected = entry.roundTrip + leader.roundTrip
	}
	if time.Duration(entry.slowest.Swap(0)) > expected+raceMargin {
		r.until = now + raceFor
	}
	if now >= r.until || r.holder != nil || now < r.began+raceRest || entry.answers.Load() < raceRequests {
		return
	}
	entry.answers.Store(0)
	*r = race{until: r.until, began: now}
	for _, n := range w.nodes {
		if n != entry && n.usable() && n.outlook == entry.outlook && n.avoidUntil == 0 && !n.away() && nearAs(n, entry.roundTrip) && n.confirm(racer{n, now}) {
			r.holder = entry
		}
	}
	if r.holder != nil && !entry.confirm(racer{entry, now}) {
		r.holder = nil
	}
}

// judgeRace puts the winner before the entry node, once its lead is clear. It needs w.mu.
func (w *Network) judgeRace(now time.Duration) {
	if r := &w.race; r.holder != nil && r.winner != nil && now-r.wonAt >= raceMargin {
		r.winner.lot, r.holder = min(r.winner.lot, r.holder.lot-1), nil
		w.update()
	}
}

// confirm asks for a linearizable read of nothing, which succeeds only at a node that keeps up with a working leader.
func (n *Node) confirm(w Waiter) (sent bool) {
	links := n.openLinks()
	if len(links) == 0 {
		return false
	}
	_, err := links[0].send(protocol.KindGet, &protocol.Get{Freshness: protocol.Freshness{Linearizable: true}}, openCall{waiter: w})
	return err == nil
}

type racer struct {
	node  *Node
	began time.Duration
}

func (p racer) Answered(a Answer) {
	w, now := p.node.network, p.node.network.elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	switch r := &w.race; {
	case r.began != p.began:
	case p.node == r.holder:
		w.judgeRace(now)
		r.holder = nil
	case a.Err == nil && r.winner == nil:
		r.winner, r.wonAt = p.node, now
	}
}
