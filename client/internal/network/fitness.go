package network

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/budget"
)

const (
	// stallAfter, and a round trip, is how long a node may owe writes and answer none before the client looks elsewhere.
	stallAfter = budget.Stall
	// StallGrace is how much longer it has once another node has shown that the ledger works.
	StallGrace    = budget.Grace
	longestWarmUp = budget.WarmUp
	// avoidFor is how long a node that could not serve writes gets no new ones, unless the client regrets leaving it.
	avoidFor = 2 * time.Second
	stayFor  = 10 * time.Second // see staysWith
)

// fitness is what speaks against a node as the entry node. It is guarded by Network.mu.
type fitness struct {
	behind    time.Duration // for how long others have known of a leader or a term that it does not
	adrift    time.Duration // for how long it has known no leader
	apart     time.Duration // for how long it has been silent while only distant nodes disagree with it
	linked    bool          // it has known a leader since it came up
	stalled   time.Duration // for how long it has owed writes and answered none in good time
	silent    time.Duration // and none at all
	ledIn     uint64        // the last term in which it knew a leader
	wasLeader bool          // it has led at some time in its present silence
	mute      bool          // its first link is kept, for its strikes, past the usual time to answer a ping
	// suspect is set once the others have been probed about its stall, at the client's time in it.
	suspect time.Duration
	stuck   bool // its stall has outlasted another node's probe

	avoidUntil time.Duration // 0 if it is not avoided; after that time a probe must succeed first
	awayAt     time.Duration // when it was last lost while another node served; see away

	line lineWatch
	way  way

	crowdedUntil time.Duration
	askedOfCrowd bool

	probing  bool
	probedAt time.Duration // when the last probe was sent
	provedAt time.Duration // when the last probe that succeeded was sent
	answerAt time.Duration // and when it did
}

// Avoid sends new writes elsewhere for a while, if there is anywhere else.
func (w *Network) Avoid(n *Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n.avoidUntil == 0 {
		n.avoidUntil = w.elapsed() + avoidFor
		w.update()
	}
}

// checkFitness runs once a tick, and reports whether the choice of the entry node is worth making again. It needs w.mu.
func (w *Network) checkFitness(n *Node, now time.Duration, uploading bool) (changed bool) {
	was, links := w.lost(n), n.openLinks()
	entered, _ := w.latestTerms()
	if n.behind += tick; !n.usable() || !w.lags(n) && n.outlook.Term == entered {
		n.behind = 0
	}
	if n.adrift += tick; !n.usable() || n.led() {
		n.adrift = 0
	}
	n.mute = len(links) > 0 && links[0].unanswered() > closeAfter+2*n.roundTrip
	changed = w.checkComeback(n, now) || w.lost(n) != was
	if now < n.avoidUntil && w.regrets(n, now) {
		n.avoidUntil = now
	}
	if n.avoidUntil != 0 && now >= n.avoidUntil {
		if n.provedAt >= n.avoidUntil && n.probeTook() < stallAfter+w.path {
			n.avoidUntil, n.stuck, changed = 0, false, true
		} else if n.led() {
			w.probe(n, now)
		}
	}
	// It owes no answer to what it has yet to get. But writes that it has turned away still wait for it, until their next copy leaves.
	idle := n.owed.Load() == 0 && !n.turnsAway() || uploading
	if n.silent += tick; n.wrote.Swap(false) || idle {
		n.silent = 0
	}
	w.prepareStandby(n)
	changed = w.leaveDeposed(n, now) || changed
	changed = w.checkWay(n, now, uploading) || changed
	if n.prompt.Swap(false) || idle {
		n.stalled, n.suspect = 0, 0
		return changed
	}
	n.stalled += tick
	crowded := n.stalled > stallAfter-2*tick && w.waitsInCrowd(n) // asked in time for the answer to count
	if n.stalled <= stallAfter+n.roundTrip || n.stuck || w.staysWith(n, now) {
		return changed
	}
	witness := w.investigate(n, now, crowded)
	if witness == nil {
		return changed
	} else if w.warmsUp(n, now) {
		w.prepareToLeave(n, witness)
		return changed
	}
	w.leave(n, now)
	return true
}

// prepareToLeave uses the time that a node is given to warm up. Should it stay slow, the evidence and the connections are then at hand.
func (w *Network) prepareToLeave(n, witness *Node) {
	for _, other := range w.nodes { // pickEntry goes by distance, and not by who has answered first
		if other != n && other.provedAt >= n.suspect && other.led() && !nearAs(witness, other.roundTrip) {
			witness = other
		}
	}
	if n.provedAt >= n.suspect { // it may have warmed up since that probe
		n.suspect = 0
	}
	if witness.distant.Load() && w.standby == nil {
		w.standby = witness
		w.config.Writer.Prepare(witness)
	}
}

// leaveDeposed leaves a node that fell silent as the leader, once another node knows of a new one. The voters have found it stuck
// already, so the client need not wait for a stall and a probe to learn that. It reports whether it has left n.
func (w *Network) leaveDeposed(n *Node, now time.Duration) bool {
	leads := n == w.leader.Load()
	n.wasLeader = leads || n.wasLeader && n.silent > 0
	if leads || !n.wasLeader || n.silent <= stallAfter+n.roundTrip {
		return false
	}
	for _, other := range w.nodes {
		if other != n && other.led() && other.outlook.Leader != n.Name && !w.lags(other) && !w.lost(other) {
			n.wasLeader, n.stuck, n.avoidUntil = false, true, now+avoidFor
			return true
		}
	}
	return false
}

// regrets tells whether writes are late at an entry node that is much farther than n. Then n gets another chance at once.
// It may be that only one of the entry node's connections crawls, which no probe shows.
func (w *Network) regrets(n *Node, now time.Duration) bool {
	entry := w.entry.Load()
	return entry != nil && muchNearer(n, entry) && !w.staysWith(entry, now) && w.config.Writer.LongestFlight() > stallAfter+entry.roundTrip
}

// prepareStandby acts on the first sign that a node's region is cut off: it answers no write, and only distant nodes
// have given up its leader. The client dials the nearest of those while they hold their election, since the
// writes that pile up meanwhile need many connections, which take two round trips to open.
func (w *Network) prepareStandby(n *Node) {
	var nearest *Node
	for _, other := range w.nodes {
		dissents := other.outlook.Term > n.outlook.Term || other.outlook.Term == n.outlook.Term && n.led() && !other.led()
		if n.silent > stallAfter && dissents && other.usable() && (nearest == nil || other.roundTrip < nearest.roundTrip) {
			nearest = other
		}
	}
	if n.apart += tick; nearest == nil || nearAs(nearest, n.roundTrip) {
		n.apart = 0
	} else if n.apart == 2*tick { // at one tick, the same news may still be on its way to n
		w.standby = nearest
		w.config.Writer.Prepare(nearest)
	}
}

// warmsUp tells whether an outage has just ended. A node far from the leader then has cold links and answers late.
// But the way past it is as cold, so leaving it would only send the backlog twice.
func (w *Network) warmsUp(n *Node, now time.Duration) bool {
	const trips = 8 // to open a link's connections, and for TCP to get up to speed
	since := time.Duration(w.config.Backlog.ResumedAt.Load())
	patience := min(trips*w.path, longestWarmUp)
	if n.silent <= stallAfter {
		patience = min(3*patience, budget.AnsweringWarmUp) // it is answering, however late, and has everyone's backlog to catch up on
	}
	return since > 0 && now-since < patience
}

// staysWith tells whether a client with a backlog has lately left one slow node already, and this one is answering. Then it is
// the links or the leader that are full, and each further move would only send the backlog over them once more.
func (w *Network) staysWith(n *Node, now time.Duration) bool {
	return w.config.Backlog.Behind.Load() && now < w.staysUntil && n.silent <= longestWarmUp
}

// investigate tells a node that is stuck from a ledger that is, as in an election: then no other node can
// confirm a read either. And it tells one that lags from one that drains a backlog, whose answers are late too:
// that one confirms a read as soon as the others. The leader is left only if it confirms reads later than they do, which
// shows that the client's path to it is slow: the others would only forward to it. If n is stuck, it returns the first node that has shown so.
func (w *Network) investigate(n *Node, now time.Duration, crowded bool) (witness *Node) {
	if n.suspect = cmp.Or(n.suspect, now); n.provedAt < n.suspect {
		w.probe(n, now)
	} else if (n.silent <= stallAfter+n.roundTrip || n == w.leader.Load()) && !w.outpaced(n) {
		n.stalled, n.suspect = 0, 0
		return nil
	}
	for _, other := range w.nodes {
		switch {
		case other == n || !other.led() || crowded && (other.distant.Load() || other.crowded()):
		case other.provedAt < n.suspect:
			w.probe(other, now)
		case n == w.leader.Load() && n.probing && now-n.probedAt < w.clearlyLater(n, other):
		case now-other.answerAt >= StallGrace && (witness == nil || other.answerAt < witness.answerAt):
			witness = other
		}
	}
	return witness
}

// leave recalls the writes of a node that is stuck.
func (w *Network) leave(n *Node, now time.Duration) {
	// Its neighbours may share its trouble, or be just back from their own, so each must show first that it works.
	for _, other := range w.nodes {
		if other.provedAt < n.suspect {
			other.avoidUntil = cmp.Or(other.avoidUntil, n.suspect)
		}
	}
	n.stuck, n.avoidUntil, w.staysUntil = true, now+avoidFor, now+stayFor
}

// outpaced tells whether a suspect has confirmed a read late, and well after another node. It needs w.mu.
func (w *Network) outpaced(n *Node) bool {
	for _, other := range w.nodes {
		if other.provedAt >= n.suspect && n.probeTook() >= max(stallAfter+w.path, w.clearlyLater(n, other)) {
			return true
		}
	}
	return false
}

// clearlyLater returns how long a probe must take at n to speak against it, given another node's. When the whole ledger is slow, probes
// differ widely by chance, and no node can be quicker than the leader. It needs w.mu.
func (w *Network) clearlyLater(n, other *Node) time.Duration {
	if n == w.leader.Load() {
		return 2*other.probeTook() + stallAfter
	}
	return other.probeTook() + StallGrace
}

// probe finds out whether a node keeps up with a working leader.
func (w *Network) probe(n *Node, now time.Duration) {
	if !n.probing && n.usable() {
		n.probing, n.probedAt = n.confirm(probeCall{n, now}), now
	}
}

type probeCall struct {
	node *Node
	sent time.Duration
}

func (p probeCall) Answered(a Answer) {
	w := p.node.network
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.node.probing = false; a.Err == nil {
		p.node.provedAt, p.node.answerAt = p.sent, w.elapsed()
	} else if p.node.avoidUntil != 0 {
		p.node.avoidUntil = w.elapsed() + LongestPause
	}
}
