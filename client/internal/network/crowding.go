package network

import (
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/protocol"
)

// A near node answers late when the path to its leader is full. The way past it to a distant node is most likely that same
// path, and a write costs it several times as much that way, with handshakes on top. So a client that leaves makes it worse for
// all, and soon all leave. The node knows when its link is full, and the client then leaves it only for a
// neighbour whose link is not.

// crowdMemory is for how long a node's word on that counts.
const crowdMemory = 3 * time.Second

// It excuses a node that answers no write at all only for so long. One that holds the writes may be about to save them, but
// one that turns them away has nothing of this client's under way.
const (
	longestCrowdWait = budget.Crowd
	longestBusyWait  = budget.Busy
)

// crowded needs Network.mu.
func (n *Node) crowded() bool { return n.network.elapsed() < n.crowdedUntil }

// waitsInCrowd tells whether a near node that answers late has said that its path is full, and asks all near nodes again.
// It needs w.mu.
func (w *Network) waitsInCrowd(n *Node) bool {
	for _, near := range w.nodes {
		if links := near.openLinks(); len(links) > 0 && !near.distant.Load() && !near.askedOfCrowd && (near == n || n.crowded()) {
			_, err := links[0].send(protocol.KindWatch, &protocol.Watch{}, openCall{waiter: crowdCall{near}})
			near.askedOfCrowd = err == nil
		}
	}
	return n.crowded() && n.silent <= longestCrowdWait && (n.silent <= longestBusyWait || !n.turnsAway())
}

// turnsAway tells whether n is the entry node of a client with few writes, and has said "busy" to a new one since it last
// answered any. A client with many is a part of the crowd, and would only take it along.
func (n *Node) turnsAway() bool {
	b := n.network.config.Backlog
	return b.TurnedAwayBy.Load() == n && b.Light.Load() && n.network.entry.Load() == n
}

// mostDials returns how many links to a distant node may be opening at once.
func (w *Network) mostDials(now time.Duration) int {
	if int64(now) < w.crowdedUntil.Load() {
		return 1
	}
	return maxDials
}

type crowdCall struct{ node *Node }

func (c crowdCall) Answered(a Answer) {
	n := c.node
	pulse, err := protocol.ParsePulse(a.Body)
	n.network.mu.Lock()
	defer n.network.mu.Unlock()
	if n.askedOfCrowd = false; a.Err == nil && err == nil && pulse.Crowded {
		n.crowdedUntil = n.network.elapsed() + crowdMemory
		n.network.crowdedUntil.Store(int64(n.crowdedUntil + stayFor))
	}
}
