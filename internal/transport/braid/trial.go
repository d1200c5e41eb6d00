package braid

import (
	"time"

	"tidewater.example/tidewater/internal/transport/plateau"
)

// A limit that is held down for a queue must prove itself by shortening that queue. If the delay stays put instead, it is the
// path's own, and the link goes on from there as if it had never been cut. Only a queue that overflows stays put as well, and
// that one loses packets.

// overflowLoss is the share of lost packets from which a path with a queue counts as overflowing.
const overflowLoss = 0.03

// A trial lasts from the first cut for a queue until that queue has gone, or has proved to be none.
type trial struct {
	open        bool
	delays      plateau.Finder
	limit, peak float64 // before it
	// packets and lost are those of the latest rounds, each of which counts less than the next.
	packets, lost float64
}

// try begins a trial, unless one is under way.
func (p *pacer) try() {
	if t := &p.trial; !t.open {
		t.open, t.delays, t.limit, t.peak = true, plateau.Finder{}, p.limit, p.peak
	}
}

func (t *trial) note(ended *round) {
	const kept = 0.8
	t.packets, t.lost = kept*t.packets+float64(ended.packets), max(0, kept*t.lost+float64(ended.lost()))
}

// judge takes the queue that a report shows.
func (p *pacer) judge(now, queue time.Duration) {
	t := &p.trial
	if t.open = t.open && queue > shortQueue/3; !t.open {
		return
	}
	level, found := t.delays.Add(now, p.roundTrip, queue)
	if !found || t.lost > max(1, overflowLoss*t.packets) {
		return
	}
	if t.open = false; level.Least <= shortQueue { // the cuts have done their work
		return
	}
	p.base, p.rebasedUntil = p.base+level.Least, now+overflowMemory
	p.nextBase = max(p.nextBase, p.base)
	p.limit, p.peak, p.paidUntil = max(p.limit, t.limit), max(p.peak, t.peak), now
	p.weather, p.queuedAt, p.lastQueue, p.round.queue = weather{}, 0, 0, 0
}
