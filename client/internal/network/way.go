package network

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// A client stays with a node whose writes wait in a queue that would go along with them: its own upload, or a full path to the
// leader. But a delay that grows looks like either queue, from the socket and from the node. So the client times the node's bare
// way, on which nothing waits behind writes: a ping on an idle connection, and the node's own round trip to the leader. If another
// node confirms a whole read much sooner than that, no queue explains the wait. journal/decisions/the-bare-way.md has the figures.

const (
	// pingEvery is so short that TCP soon notices a lost ping, by the next.
	pingEvery = 3 * tick
	mostPings = 16
	scoutKept = 10 * time.Second
	// tripsToDial is one for TCP, and one for TLS.
	tripsToDial = 2
)

// way is guarded by Network.mu.
type way struct {
	uploadedAt time.Duration
	queued     time.Duration // for how long a queue has excused the node
	timedAt    time.Duration // when that last called for a ping

	scout     *Link         // takes only pings, while the other links are busy with an upload
	dialledAt time.Duration // of the scout, until it is open or has failed
	restUntil time.Duration // no other is dialled before this

	timing *timing
}

// timing is what the pings on one link have shown.
type timing struct {
	link       *Link
	unanswered []time.Duration // when each was sent
	took       time.Duration   // the last that was answered
	beyond     time.Duration   // the node's round trip to its leader, by that answer
}

// checkWay runs once a tick, and reports whether it has left n. It needs w.mu.
func (w *Network) checkWay(n *Node, now time.Duration, uploading bool) (left bool) {
	way := &n.way
	if uploading {
		way.uploadedAt = now
	}
	uploads := way.uploadedAt != 0 && now-way.uploadedAt < stallAfter
	if way.scout != nil && (!n.usable() || !way.scout.lively() || now-way.timedAt > scoutKept) {
		way.dropScout()
	}
	if way.queued += tick; !uploads && (n.stalled == 0 || !n.crowded()) || !n.usable() || n.stuck {
		way.queued, way.timing = 0, nil
	}
	if way.queued == 0 || uploads && way.queued <= stallAfter {
		return false
	}
	if now-way.timedAt >= pingEvery {
		way.timedAt = now
		n.pingBare(now, uploads)
	}
	if w.staysWith(n, now) || !w.outruns(n, way.bare(now), now) {
		return false
	}
	n.suspect = now - way.queued
	way.dropScout()
	w.leave(n, now)
	return true
}

// outruns tells whether some node has just confirmed a read in good time, and clearly sooner than n's bare way takes. It asks
// only those that could, since on a full path each probe takes room from the writes. It needs w.mu.
func (w *Network) outruns(n *Node, bare, now time.Duration) bool {
	beats := func(took time.Duration) bool { return bare > stallAfter+took*3/2 }
	for _, other := range w.nodes {
		switch {
		case other == n || !other.led() || w.lost(other) || !beats(other.roundTrip):
		case other.answerAt != 0 && now-other.answerAt <= stallAfter && other.probeTook() < stallAfter+w.path && beats(other.probeTook()):
			return true
		case now-other.probedAt >= stallAfter:
			w.probe(other, now)
		}
	}
	return false
}

// bare returns the least that the way through the node takes now.
func (way *way) bare(now time.Duration) time.Duration {
	switch t := way.timing; {
	case way.dialledAt != 0:
		return (now - way.dialledAt) / tripsToDial
	case t == nil:
		return 0
	case len(t.unanswered) > 0:
		return max(t.took, now-t.unanswered[0]) + t.beyond
	default:
		return t.took + t.beyond
	}
}

// pingBare needs Network.mu.
func (n *Node) pingBare(now time.Duration, uploads bool) {
	way, l := &n.way, n.way.scout
	if l == nil && uploads {
		way.timing = nil
		n.openScout(now)
		return
	} else if l == nil {
		l = n.openLinks()[0]
	}
	if way.timing == nil || way.timing.link != l {
		way.timing = &timing{link: l}
	}
	if t := way.timing; len(t.unanswered) < mostPings {
		if _, err := l.send(protocol.KindWatch, &protocol.Watch{}, openCall{waiter: t}); err == nil {
			t.unanswered = append(t.unanswered, now)
		}
	}
}

func (t *timing) Answered(a Answer) {
	w := t.link.Node.network
	pulse, err := protocol.ParsePulse(a.Body)
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.Err == nil && err == nil {
		t.took, t.beyond = w.elapsed()-t.unanswered[0], pulse.Trip
	}
	t.unanswered = t.unanswered[1:]
}

// openScout needs Network.mu.
func (n *Node) openScout(now time.Duration) {
	way, w := &n.way, n.network
	if way.dialledAt != 0 || now < way.restUntil || w.stopped || n.detoured() { // a detour's handshakes say little of its delay
		return
	}
	way.dialledAt = now
	n.network.config.Background.Go(func() {
		l, err := n.open(n.life, nil, func() bool { return true })
		w.mu.Lock()
		defer w.mu.Unlock()
		end := n.network.elapsed()
		if way.scout, way.dialledAt, way.restUntil = l, 0, end+longestRedial; err == nil {
			way.timing, way.timedAt = &timing{link: l, took: (end - now) / tripsToDial}, end-pingEvery
		}
	})
}

func (way *way) dropScout() {
	if way.scout != nil {
		way.scout.close(errIdle)
	}
	way.scout, way.timing = nil, nil
}
