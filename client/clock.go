package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// presentTime returns the time by which a write sent now would be judged, given that of a state's last
// entry. The time of an idle ledger stands still, so it goes by the leader's clock, or else another node's. A
// node that is not trusted can hold that time back, but cannot put it past the clocks of all other members' nodes.
func (w *network) presentTime(last entry.Time) entry.Time {
	first := cmp.Or(w.leader.Load(), w.entry.Load())
	if first != nil && first.trusted {
		return max(last, first.time())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var clocks []entry.Time
	for _, n := range w.nodes {
		if n.up && (first == nil || n.trusted || n.owner != first.owner) {
			clocks = append(clocks, n.time())
		}
	}
	switch {
	case len(clocks) == 0:
		return last
	case first == nil:
		return max(last, slices.Min(clocks))
	}
	return max(last, min(first.time(), slices.Max(clocks)))
}

// mostAhead is how far an untrusted node's clock may be ahead of every other time that the client knows, and still
// date a request. It leaves room for honest clocks that differ.
const mostAhead = 10 * time.Minute

// boundClock limits the time by which requests for an entry node are dated. Whoever has seen a signed request can have it
// saved until it expires, so the node must not choose that date, even if no other is in reach. It needs w.mu.
func (w *network) boundClock(n *node) {
	if n == nil {
		return
	}
	if n.trusted {
		n.ceiling.Store(math.MaxInt64)
		return
	}
	latest := max(int64(cmp.Or(w.client.ownClock(), entry.TimeOf(time.Now())))-w.client.elapsed().Milliseconds(), w.certifiedClock)
	for _, other := range w.nodes {
		if other.owner != n.owner && other.up {
			latest = max(latest, other.clock.Load())
		}
	}
	n.ceiling.Store(min(latest, math.MaxInt64/2) + mostAhead.Milliseconds())
}

// noteCertified takes in the time of a root entry that a majority has signed.
func (w *network) noteCertified(t entry.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.certifiedClock = max(w.certifiedClock, int64(t)-w.client.elapsed().Milliseconds())
	w.boundClock(w.entry.Load())
}

// askForProofOfTime is for a node that has called a request expired. If its clock is past the limit, this machine's may be the
// wrong one. The node can prove that by its newest root entry, which comes with the directory.
func (w *network) askForProofOfTime(l *link) {
	if n := l.node; n.clock.Load() > n.ceiling.Load() && n.provingTime.CompareAndSwap(false, true) {
		w.client.background.Go(func() {
			defer n.provingTime.Store(false)
			_ = w.refresh(n.life, l) // the next request that expires asks again
		})
	}
}

// requestTime returns the ledger time from which the lifetime of a request for this entry node runs.
func (n *node) requestTime() entry.Time {
	return entry.Time(min(n.clock.Load(), n.ceiling.Load())).Add(n.client.elapsed())
}

// sameClockWithin is how far this machine's clock may be from a node's, and count as the same.
const sameClockWithin = 5 * time.Second

// ownClock returns the time on this machine, or 0 if the client tells none.
func (c *Client) ownClock() entry.Time {
	now := time.Now
	if c.options.Clock != nil {
		now = c.options.Clock
	}
	if t := entry.TimeOf(now()); 0 < t && t < entry.MaxClock {
		return t
	}
	return 0
}

// clockToSign returns the signer's clock for a request to this entry node. A small error would only mark the machine
// that signed it, so the node's time then stands in.
func (n *node) clockToSign() entry.Time {
	own, told := n.client.ownClock(), n.time()
	if told.Add(-sameClockWithin) <= own && own <= told.Add(sameClockWithin) {
		return told
	}
	return own
}
