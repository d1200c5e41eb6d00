package client

import "time"

const (
	// firstWindow is about 1,000 small writes, which fill any path on one site.
	firstWindow = 640 << 10
	minWindow   = firstWindow / 4 // unless a node has said "busy"
	maxWindow   = 48 << 20
	// peakCost is what 25,000 small writes a second cost. A window starts out wide enough for that.
	peakCost = 25_000 * 640
	// queueAllowed is how much longer than its path explains a write may take before the window narrows.
	queueAllowed = 100 * time.Millisecond
	// A client with a backlog starts with what it submits in this time. A ledger that drains four times as fast
	// as it is loaded gets through that, from all clients, in under a second.
	drainStart  = 3 * time.Second
	longestPath = 400 * time.Millisecond
)

// window is how much cost the client keeps in flight: enough to fill the path, and little more. So a backlog
// stays with the client, where new writes can pass it and a change of node does not send it twice.
// It is guarded by writer.mu.
type window struct {
	size     int
	path     time.Duration // what the distances between the nodes suggest that a write takes
	unloaded time.Duration // what it has lately taken with little in flight, which shows slow disks too
	calmAt   time.Duration // from when a node's last "busy" no longer counts
}

// reset starts anew, at another node or under another leader.
func (w *window) reset(q *queue) {
	path := min(w.path, longestPath).Seconds()
	if w.size = max(firstWindow, int(peakCost*path)); q.backlog.empty() {
		return
	}
	// After an outage every client fills its window at once, and new writes would wait behind all of that.
	// So each starts with a share that goes by its own rate.
	cost := 0
	for _, b := range q.fresh {
		cost += b.cost()
	}
	w.size = max(minWindow, int(float64(cost)*drainStart.Seconds()/newFor.Seconds()))
	w.size = min(w.size, maxWindow)
}

// answered adjusts the window to a flight's wait. Over one round trip that scales it by the target over the
// wait, from a half to threefold. flying is what was in flight when it left.
func (w *window) answered(cost, flying int, wait, now time.Duration) {
	if wait < w.unloaded {
		w.unloaded = wait
	} else if flying-cost < minWindow {
		w.unloaded += (min(wait, time.Minute) - w.unloaded) * time.Duration(min(cost, minWindow)) / minWindow
	}
	target := queueAllowed + min(max(w.path, w.unloaded)*3/2, longestPath)
	gain := min(2, max(-0.5, float64(target)/float64(max(wait, 1))-1))
	switch {
	case w.size < minWindow && now < w.calmAt:
		gain = 1.0 / 8
	case w.size < minWindow:
		gain = 2 // only "busy" makes it this narrow, and gentle growth would keep a backlog waiting long after a stall
	case now < w.calmAt:
		gain = min(gain, 1.0/8)
	}
	switch change := int(gain * float64(cost)); {
	case change < 0:
		w.size = max(minWindow, w.size+change)
	case 6*flying >= w.size: // a window that is far from full has not been tried
		w.size = min(maxWindow, w.size+change)
	}
}

// busy halves the window, so that overload causes few resends.
func (w *window) busy(flying int, now time.Duration) {
	w.size, w.calmAt = min(w.size, flying)/2, now+longestPause
}
