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
// entry. The time of an idle ledger stands still, so it goes by the leader's clock, or else another node's.
func (w *network) presentTime(last entry.Time) entry.Time {
	if n := cmp.Or(w.leader.Load(), w.entry.Load()); n != nil {
		return max(last, n.time())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var clocks []entry.Time
	for _, n := range w.nodes {
		if n.up {
			clocks = append(clocks, n.time())
		}
	}
	if len(clocks) == 0 {
		return last
	}
	return max(last, slices.Min(clocks))
}
