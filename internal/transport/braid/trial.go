package braid

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/transport/plateau"
)

// A limit that is held down for a queue must prove itself by shortening that queue. If the delay stays put instead, it is the
// path's own, and the link goes on from there as if it had never been cut. Only a queue that overflows stays put as well, and
// that one loses packets. But on a pipe so narrow that this link matters, each packet moves it. So the losses of a delay
// that is quite flat are the path's own too.

const (
	// overflowLoss is the share of lost packets from which a path with a queue counts as overflowing.
	overflowLoss = 0.03
	// No more than mostOwnLoss is put down to a route, and only if its delays are within flatTime of each other.
	mostOwnLoss = 0.15
	flatTime    = shortQueue / 3
)

// A trial lasts from the first cut for a queue until that queue has gone, or has proved to be none.
type trial struct {
	open        bool
	delays      plateau.Finder
	limit, peak float64 // before it
	// packets and lost are those of the latest rounds, each of which counts less than the next.
	packets, lost float64
	whole         losses // since it opened
}

type losses struct{ packets, lost float64 }

// surelyUnder tells whether the share that is lost is under a bound by more than chance would explain.
func (l losses) surelyUnder(share float64) bool {
	return l.lost+2*math.Sqrt(share*l.packets) < share*l.packets
}

// try begins a trial, unless one is under way.
func (p *pacer) try() {
	if t := &p.trial; !t.open {
		t.open, t.delays, t.whole, t.limit, t.peak = true, plateau.Finder{}, losses{}, p.limit, p.peak
	}
}

func (t *trial) note(ended *round) {
	const kept = 0.8
	t.packets, t.lost = kept*t.packets+float64(ended.packets), max(0, kept*t.lost+float64(ended.lost()))
	t.whole = losses{t.whole.packets + float64(ended.packets), t.whole.lost + float64(ended.lost())}
}

func (t *trial) share() float64 { return t.lost / max(t.packets, 1) }

// judge takes the queue that a report shows.
func (p *pacer) judge(now, queue time.Duration) {
	t := &p.trial
	if t.open = t.open && queue > shortQueue/3; !t.open {
		return
	}
	level, found := t.delays.Add(now, p.roundTrip, queue)
	lossy := t.lost > max(1, overflowLoss*t.packets)
	if !found || lossy && (!t.whole.surelyUnder(mostOwnLoss) || t.delays.Spread() > flatTime) {
		return
	}
	if t.open = false; level.Least <= shortQueue { // the cuts have done their work
		return
	}
	p.base, p.rebasedUntil = p.base+level.Least, now+overflowMemory
	if p.nextBase = max(p.nextBase, p.base); lossy {
		p.ownLoss = t.share()
	}
	p.limit, p.peak, p.paidUntil = max(p.limit, t.limit), max(p.peak, t.peak), now
	p.weather, p.queuedAt, p.lastQueue, p.round.queue = weather{}, 0, 0, 0
}
