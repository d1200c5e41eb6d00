package network

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// PresentTime returns the time by which a write sent now would be judged, given that of a state's last
// entry. The time of an idle ledger stands still, so it goes by the leader's clock, or else another node's. A
// node that is not trusted can hold that time back, but cannot put it past the clocks of all other members' nodes.
func (w *Network) PresentTime(last entry.Time) entry.Time {
	first := cmp.Or(w.leader.Load(), w.entry.Load())
	if first != nil && first.Trusted {
		return max(last, first.time())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var clocks []entry.Time
	for _, n := range w.nodes {
		if n.up && (first == nil || n.Trusted || n.Owner != first.Owner) {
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
func (w *Network) boundClock(n *Node) {
	if n == nil {
		return
	}
	if n.Trusted {
		n.ceiling.Store(math.MaxInt64)
		return
	}
	latest := max(int64(cmp.Or(w.config.OwnClock(), entry.TimeOf(time.Now())))-w.elapsed().Milliseconds(), w.certifiedClock)
	for _, other := range w.nodes {
		if other.Owner != n.Owner && other.up {
			latest = max(latest, other.clock.Load())
		}
	}
	n.ceiling.Store(min(latest, math.MaxInt64/2) + mostAhead.Milliseconds())
}

// noteCertified takes in the time of a root entry that a majority has signed.
func (w *Network) noteCertified(t entry.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.certifiedClock = max(w.certifiedClock, int64(t)-w.elapsed().Milliseconds())
	w.boundClock(w.entry.Load())
}

// NoteExpired is for a node that has called a request expired at a time. If its clock is past the limit, this machine's may be the
// wrong one. The node can prove that by its newest root entry, which comes with the directory.
func (l *Link) NoteExpired(now entry.Time) {
	n, w := l.Node, l.Node.network
	if n.setTime(now); n.clock.Load() > n.ceiling.Load() && n.provingTime.CompareAndSwap(false, true) {
		w.config.Background.Go(func() {
			defer n.provingTime.Store(false)
			_ = w.refresh(n.life, l) // the next request that expires asks again
		})
	}
}

// RequestTime returns the ledger time from which the lifetime of a request for this entry node runs.
func (n *Node) RequestTime() entry.Time {
	return entry.Time(min(n.clock.Load(), n.ceiling.Load())).Add(n.network.elapsed())
}

// SameClockWithin is how far this machine's clock may be from a node's, and count as the same.
const SameClockWithin = 5 * time.Second

// ClockToSign returns the signer's clock for a request to this entry node. A small error would only mark the machine
// that signed it, so the node's time then stands in.
func (n *Node) ClockToSign() entry.Time {
	own, told := n.network.config.OwnClock(), n.time()
	if told.Add(-SameClockWithin) <= own && own <= told.Add(SameClockWithin) {
		return told
	}
	return own
}

// Disputed returns the time before which members dispute deadlines, or 0. It only marks an answer, so any node's word will do.
// Look it up once the read has its answer, since a new client knows no node before that.
func (w *Network) Disputed() (latest entry.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.nodes {
		if n.up {
			latest = max(latest, entry.Time(n.disputed.Load()))
		}
	}
	return latest
}
