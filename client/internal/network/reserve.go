package network

import (
	"context"
	"time"
)

// A detour takes five long round trips to open, which leaves a write no time when the route to the leader's region is cut. So a
// client that is in use, and reaches only one region, keeps one detour in reserve. It leads to a third region, whose own route to
// the leader most likely still works. The client knows no regions, and so tries one node after another.

const (
	// reserveAfter is how old a client must be. A single command ends sooner, and would only cost handshakes.
	reserveAfter = 2 * time.Second
	reserveRest  = 250 * time.Millisecond
	// reserveMemory is for how long a node that was no use under some leader is not tried again. There may be only two regions.
	reserveMemory = 10 * time.Minute
)

// reserveTry is the last time that a node was tried as the reserve.
type reserveTry struct {
	leader string
	at     time.Duration
}

// keepReserve returns the detour to keep, or nil, and looks for one if it is needed. It needs w.mu.
func (w *Network) keepReserve(direct, detoured, targets []*Node, opening int, now time.Duration) *Node {
	entry := w.entry.Load()
	if entry == nil || entry.detoured() || !entry.farFromLeader.Load() || w.config.NoDetours || !w.retake.hasWaited() {
		return nil
	}
	for _, n := range direct {
		if !nearAs(n, entry.roundTrip) {
			return nil
		}
	}
	var reserve *Node
	for _, n := range detoured {
		if n.farFromLeader.Load() && !nearAs(n, entry.roundTrip) && (reserve == nil || n.lot < reserve.lot) {
			reserve = n
		}
	}
	if reserve != nil || opening > 0 || now < max(reserveAfter, w.detours.reserveAt) {
		return reserve
	}
	for _, n := range targets {
		tried := n.triedAsReserve.leader == entry.outlook.Leader && now-n.triedAsReserve.at < reserveMemory
		if !tried && !n.up && n.Name != entry.outlook.Leader {
			n.triedAsReserve, w.detours.reserveAt = reserveTry{entry.outlook.Leader, now}, now+reserveRest
			n.openSpare(true, func(ctx context.Context) (*Link, error) { return n.open(ctx, entry, nil) })
			break
		}
	}
	return nil
}
