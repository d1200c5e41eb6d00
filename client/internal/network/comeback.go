package network

import "time"

// A node that has been away names its leader long before it has caught up, and until then it answers writes late. So a client
// that another node serves goes back only on evidence. It puts a probe to both, since a node confirms a read about when it could
// answer a write of the same age. journal/decisions/going-back.md has the figures.

// checkComeback runs once a tick, and reports whether n has just become fit to be the entry node again. It needs w.mu.
func (w *Network) checkComeback(n *Node, now time.Duration) bool {
	entry := w.entry.Load()
	_, led := w.latestTerms()
	switch {
	// After an outage no node is ahead of another. And a backlog shows that the entry node does not serve the client either: most
	// likely the path is full, and a write costs it least at a near node.
	case n == entry || led == 0 || w.config.Backlog.Behind.Load() && (entry == nil || muchNearer(n, entry)):
		was := n.away()
		n.awayAt = 0
		return was
	case entry == nil:
	case w.lost(n):
		if n.up || n.trouble != nil { // else its first dial is under way
			n.awayAt = now
		}
	case !n.away() || !n.led():
	case n.provedAt > n.awayAt && n.probeTook() <= w.timeToBeat(n, entry):
		n.awayAt = 0
		return true
	case now-n.answerAt >= min((now-n.awayAt)/16, avoidFor): // one that stays slower is asked ever more seldom
		w.probe(n, now)
		w.probe(entry, now)
	}
	return false
}

// timeToBeat returns how soon a node that has been away must confirm a read. One that is too far to take the entry node's
// place must only keep up.
func (w *Network) timeToBeat(n, entry *Node) time.Duration {
	if !nearAs(n, entry.roundTrip) {
		return stallAfter + w.path + n.roundTrip
	}
	return max(entry.probeTook(), w.config.Writer.LongestFlight()) + tick
}

// away tells whether a node has failed while another served the client, and has yet to show that it is as quick. It needs Network.mu.
func (n *Node) away() bool { return n.awayAt != 0 }

// probeTook returns how long the last probe that succeeded has taken. It needs Network.mu.
func (n *Node) probeTook() time.Duration { return n.answerAt - n.provedAt }
