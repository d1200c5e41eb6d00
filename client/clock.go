package client

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// settledTime returns the time up to which a read has seen every write, given when it began and the time of its state's last
// entry. A lapse is final, so it is judged by this and not by the present: the deciding vote may have come in between.
func (c *Client) settledTime(read Read, began time.Duration, last entry.Time) entry.Time {
	if read.Stale {
		return last
	}
	return max(last, c.network.presentTime(last).Add(began-c.elapsed()))
}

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
