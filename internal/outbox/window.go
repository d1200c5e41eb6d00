package outbox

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
	longestPath  = 400 * time.Millisecond
)

// window is how much cost a lane keeps in flight without a word from its node. So a backlog stays with the
// client, where new writes can pass it and a change of node does not send it twice.
//
// That word is a receipt or, while writes are queued here, clearance: the node says that it has passed a write on to
// the leader. Receipts alone cannot tell a queue from cold links or slow disks, which a narrower window does not
// cure.
type window struct {
	size     int
	shut     bool
	gentle   bool          // it at most doubles in a round trip, since all clients open theirs at once
	path     time.Duration // what the distances between the nodes suggest that a write takes
	unloaded time.Duration // what it has lately taken with little in flight, which shows slow disks too
	calmAt   time.Duration // from when a node's last "busy" no longer counts
}

// spanning returns a window that is wide enough for the peak, if a word takes so long.
func spanning(path time.Duration) int {
	return max(firstWindow, int(peakCost*min(path, longestPath).Seconds()))
}

// holds tells whether nothing more may leave. A window that has filled stays shut until a run of requests fits,
// or each reply would wake a signer to send one.
func (w *window) holds(flying int) bool {
	w.shut = flying > 0 && (flying >= w.size || w.shut && flying > w.size-w.size/32)
	return w.shut
}

// answered adjusts the window to the wait for a receipt.
func (w *window) answered(f *Flight, wait, now time.Duration) {
	if wait < w.unloaded {
		w.unloaded = wait
	} else if f.beside < minWindow {
		w.unloaded += (min(wait, time.Minute) - w.unloaded) * time.Duration(min(f.cost(), minWindow)) / minWindow
	}
	w.scale(f.cost(), f.flying, maxWindow, wait, w.explained(), now)
}

// explained is how long a receipt may take with no queue on its way.
func (w *window) explained() time.Duration { return min(max(w.path, w.unloaded)*3/2, longestPath) }

// cleared adjusts it to the wait for clearance, from a node that is a round trip away. A node passes writes on at
// once until the leader has enough, so quick clearance is no reason to grow far.
func (w *window) cleared(cost, flying int, wait, roundTrip, now time.Duration) {
	w.scale(cost, flying, max(w.size, spanning(4*roundTrip)), wait, roundTrip*3/2, now)
}

// scale multiplies the window, over one round trip, by the target over the wait, from a half to threefold.
func (w *window) scale(cost, flying, most int, wait, explained, now time.Duration) {
	target := queueAllowed + explained
	gain := min(2, max(-0.5, float64(target)/float64(max(wait, 1))-1))
	switch {
	case w.size < minWindow && now < w.calmAt:
		gain = 1.0 / 8
	case w.size < minWindow:
		gain = 2 // only "busy" makes it this narrow, and gentle growth would keep a backlog waiting long after a stall
	case now < w.calmAt:
		gain = min(gain, 1.0/8)
	case w.gentle:
		gain = min(gain, 1)
	}
	switch change := int(gain * float64(cost)); {
	case change < 0:
		w.size = max(minWindow, w.size+change)
	case 6*flying >= w.size: // a window that is far from full has not been tried
		w.size = min(most, w.size+change)
	}
}

// busy halves the window, so that overload causes few resends.
func (w *window) busy(flying int, now time.Duration) {
	w.size, w.calmAt = min(w.size, flying)/2, now+longestPause
}
