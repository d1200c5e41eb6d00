package client

import (
	"slices"
	"time"
)

const (
	// firstWindow is about 1,000 small writes, which fill any path on one site.
	firstWindow = 640 << 10
	minWindow   = firstWindow / 4 // unless a node has said "busy"
	maxWindow   = 48 << 20
	// peakCost is what 25,000 small writes a second cost. A window starts out wide enough for that.
	peakCost  = 25_000 * 640
	floodCost = 2 * peakCost
	// queueAllowed is how much longer than its path explains a write may take before the window narrows.
	queueAllowed = 100 * time.Millisecond
	// A client with a backlog starts with what it submits in this time. A ledger that drains four times as fast
	// as it is loaded gets through that, from all clients, in under a second.
	drainStart  = 3 * time.Second
	drainPace   = 6 // times the steady load
	longestPath = 400 * time.Millisecond
	slowestPath = time.Second
)

// window is how much cost the client keeps in flight: enough to fill the path, and little more. So a backlog
// stays with the client, where new writes can pass it and a change of node does not send it twice.
// It is guarded by writer.mu.
type window struct {
	size       int
	path       time.Duration // what the distances between the nodes suggest that a write takes
	unloaded   time.Duration // what it has lately taken with little in flight, which shows slow disks too
	loadedAt   time.Duration // when it last had more than that in flight, or started anew
	blindUntil time.Duration // see tick
	calmAt     time.Duration // from when a node's last "busy" no longer counts
	shut       bool
	demand     demand
}

// demand measures the callers' steady load.
type demand struct {
	costs [16]int // submitted in each of the last periods
	cost  int     // in this one
	ticks int
	rate  float64 // cost a second
}

func (d *demand) tick() {
	const period = 10 // ticks
	if d.ticks++; d.ticks%period != 0 {
		return
	}
	d.costs[d.ticks/period%len(d.costs)], d.cost = d.cost, 0
	sum := -slices.Max(d.costs[:]) // one burst is no steady load
	for _, cost := range d.costs {
		sum += cost
	}
	periods := min(d.ticks/period, len(d.costs))
	d.rate = float64(sum) / (time.Duration(max(1, periods-1)*period) * tick).Seconds()
}

// in returns what the steady load comes to in some time.
func (d *demand) in(time time.Duration) int { return min(maxWindow, int(d.rate*time.Seconds())) }

// reset starts anew, at another node or under another leader. With a backlog every client fills its window
// at once, and new writes wait behind all of that. So each then has only a share that goes by its own load.
func (w *window) reset(backlog bool, now time.Duration) {
	w.loadedAt = now
	if w.size = max(minWindow, w.demand.in(drainStart)); !backlog {
		w.size = max(w.size, firstWindow, int(peakCost*min(w.path, longestPath).Seconds()))
	}
}

// tick runs once a tick. After an outage, the first receipts come only when the entry node has caught up with
// the backlogs of all nearer clients, and a far client must not leave the leader idle meanwhile. So until a
// receipt tells it more, it goes on sending at the pace at which a ledger can be expected to drain.
func (w *window) tick(now time.Duration) {
	if w.demand.tick(); now < w.blindUntil && now >= w.calmAt {
		w.size = min(maxWindow, w.size+w.demand.in(drainPace*tick))
	}
}

// holds tells whether nothing more may leave. A window that has filled stays shut until a run of requests fits,
// or each reply would wake a signer to send one.
func (w *window) holds(flying int) bool {
	w.shut = flying > 0 && (flying >= w.size || w.shut && flying > w.size-w.size/32)
	return w.shut
}

// least is the narrowest that waits can make the window. They may be due to other clients' queues, or to a node
// that is catching up, and narrowing cures neither. So it always carries the steady load twice over: once
// for the new writes, and once for the backlog. A flood has no such claim.
func (w *window) least(wait time.Duration) int {
	if w.demand.rate > floodCost {
		return minWindow
	}
	return max(minWindow, w.demand.in(min(2*wait, drainStart)))
}

// answered adjusts the window to a flight's wait. Over one round trip that scales it by the target over the
// wait, from a half to threefold. flying is what was in flight when it left.
func (w *window) answered(cost, flying int, wait, now time.Duration) {
	if now-wait < w.blindUntil {
		return // it has waited for cold links between the nodes
	}
	w.learnPath(cost, flying, wait, now)
	target, least := queueAllowed+max(min(w.path*3/2, longestPath), w.unloaded*3/2), w.least(wait)
	gain := min(2, max(-0.5, float64(target)/float64(max(wait, 1))-1))
	switch {
	case w.size < least && now < w.calmAt:
		gain = 1.0 / 8
	case w.size < least:
		gain = 2 // gentle growth would keep a backlog waiting long after a stall
	case now < w.calmAt:
		gain = min(gain, 1.0/8)
	}
	switch change := int(gain * float64(cost)); {
	case change < 0:
		w.size = max(least, w.size+change)
	case 6*flying >= w.size: // a window that is far from full has not been tried
		w.size = min(maxWindow, w.size+change)
	}
}

// learnPath follows the wait with little in flight. A long one is most likely a queue of other clients' writes, which
// would grow without end if each took it for the path. So it is believed only once it has had time to clear.
func (w *window) learnPath(cost, flying int, wait, now time.Duration) {
	if flying-cost >= minWindow {
		w.unloaded, w.loadedAt = min(w.unloaded, wait), now
		return
	}
	believed := longestPath * 2 / 3
	if now-w.loadedAt > slowestPath {
		believed = slowestPath
	}
	w.unloaded += max(0, min(wait, believed)-w.unloaded) * time.Duration(min(cost, minWindow)) / minWindow
	w.unloaded = min(w.unloaded, wait)
}

// busy halves the window, so that overload causes few resends. As an outage ends, a node says so because its links
// are cold, and that passes sooner than a window could recover.
func (w *window) busy(flying int, now time.Duration) {
	used := min(w.size, flying)
	if w.size = used / 2; now < w.blindUntil {
		w.size = used
	}
	w.calmAt = now + longestPause
}
