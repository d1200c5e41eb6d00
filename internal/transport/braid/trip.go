package braid

import "time"

// longestTrip is more than a path between regions takes. A longer delay is a queue.
const longestTrip = 400 * time.Millisecond

// A way is the least delay of the reports that have come in the last second or so.
type way struct {
	least, next time.Duration // of two spans and of the later one
	last        time.Duration
	ends        time.Duration
}

func (w *way) note(now, delay time.Duration) {
	const span = 500 * time.Millisecond
	if w.ends == 0 {
		w.next = delay
	}
	if now >= w.ends {
		w.least, w.next, w.ends = w.next, delay, now+span
	}
	w.least, w.next, w.last = min(w.least, delay), min(w.next, delay), delay
}

// queue returns by how much a delay and the one before it both exceed the least.
func (w *way) queue(delay time.Duration) time.Duration { return min(delay, w.last) - w.least }

// followRoute keeps the round trip up with a route that has become longer. Blocks would otherwise seem overdue, and
// their lanes stuck. The clocks' offset is in the delay of each way, and not in their sum.
func (p *pacer) followRoute(now time.Duration, r *report) {
	p.back.note(now, now-r.stamp)
	p.roundTrip = max(p.firstTrip, min(p.base+p.back.least, longestTrip))
}

// stuckAfter is for how long a block may go unreported. Reports that are late on their own way say nothing against the
// block's, and the round trip takes a second to show that. On a path that overflows they are late for the blocks.
func (p *pacer) stuckAfter(now time.Duration) time.Duration {
	if now < p.overflowUntil {
		return p.roundTrip + stuckTime
	}
	return p.roundTrip + stuckTime + min(p.back.last-p.back.least, longestTrip)
}
