// Package pace finds the rate at which a link may send over a long path.
//
// It never asks what kind of path that is. A full queue, a policer, a bad line and a longer route look alike from one
// end, and it treats them alike. When packets fare worse than usual, it sends less than the path has just delivered, and
// goes on cutting for as long as that helps. Whatever delay and loss are left then are usual, and the limit rises again.
// See journal/decisions/datagrams.md.
//
// The package has no clock and no goroutine. Rates are in bytes a second on the wire.
package pace

import (
	"math"
	"time"
)

const (
	// StartRate is the limit on a path of which nothing is known.
	StartRate = 150e6 / 8
	leastRate = 200e3 / 8
	// BurstTime is how much of its rate a link may send at once.
	BurstTime = 5 * time.Millisecond
	// mostDebt is for how long packets that did not wait for the limit can hold up those that do.
	mostDebt = 100 * time.Millisecond
	// mostArrears is how much a sender may make up for.
	mostArrears = 15 * time.Millisecond
	// A path is crowded for this long after a cut.
	crowdMemory = 3 * time.Second
	// A width that has caused no cut for this long is forgotten, and the limit drifts back to where it started.
	widthMemory = 5 * time.Second
	driftGain   = 1.5 // in a second
)

// manners say how boldly a link takes room.
type manners struct {
	start float64       // its first limit
	queue time.Duration // the queue at which it cuts, when it sends all that it may
	share float64       // the most of the path's width that it takes after a cut
	gain  float64       // the most by which its limit exceeds what has been seen to arrive
}

var (
	equal    = manners{start: StartRate, queue: 20 * time.Millisecond, share: 0.85, gain: 2.5}
	yielding = manners{start: 1.5e6 / 8, queue: 8 * time.Millisecond, share: 0.5, gain: 1.25}
)

// A Pacer holds the rate limit of one direction of a link.
type Pacer struct {
	manners
	meter   meter
	usual   usual
	trip    trip
	jitter  jitter
	passage passage
	creep   creep
	dip     *dip // nil unless a cut is being judged

	limit        float64
	width        float64 // what the path took at the last cut, or zero
	heedsFrom    time.Duration
	curedUntil   time.Duration // a cut has lately ended heavy losses
	lastQueue    time.Duration // that a report has shown
	queuedUntil  time.Duration
	cutAt        time.Duration
	crowdedUntil time.Duration

	paidUntil   time.Duration // when what has been sent will have left, at the limit
	heldUntil   time.Duration // when the last packet that had to wait was allowed to leave
	urgentUntil time.Duration // as paidUntil, for urgent packets, at half the limit
}

// New returns a pacer for a path with the given round trip, which may be zero if that is not known yet.
func New(roundTrip time.Duration) *Pacer {
	return &Pacer{manners: equal, limit: StartRate, trip: trip{first: roundTrip, length: roundTrip}}
}

// Limit returns the rate limit.
func (p *Pacer) Limit() float64 { return p.limit }

// Loss returns the share of bytes that the path loses even when the link does not fill it.
func (p *Pacer) Loss() float64 { return p.usual.loss }

// Crowded tells whether the limit has lately been cut, or has held the link back ever since.
func (p *Pacer) Crowded(now time.Duration) bool { return now < p.crowdedUntil }

// Yield says whether the link gives way to others on its path. It then starts from a trickle, rises slowly, and cuts first.
func (p *Pacer) Yield(yields bool) {
	switch {
	case !yields:
		p.manners = equal
	case p.manners != yielding:
		p.manners, p.limit = yielding, min(p.limit, yielding.start)
	}
}

// Adopt takes what another link has found on the same path. A link that gives way does not rise to its limit.
func (p *Pacer) Adopt(now time.Duration, limit float64, crowded bool) {
	if crowded {
		p.crowdedUntil = max(p.crowdedUntil, now+crowdMemory/6)
	}
	if p.manners == equal || limit < p.limit {
		p.limit = max(leastRate, limit)
	}
}

// AllowedAt returns when a packet that is ready may leave.
func (p *Pacer) AllowedAt(now time.Duration) time.Duration {
	at := p.paidUntil - BurstTime
	if at > now {
		p.heldUntil = at
	}
	return at
}

// Stamp returns the time that the next packet is to carry. No two carry the same.
func (p *Pacer) Stamp(now time.Duration) time.Duration {
	return max(now.Truncate(time.Microsecond), p.meter.total.stamp+time.Microsecond)
}

// Sent counts the next packet against the limit. Urgent ones never wait for it, so they could run up a debt that would
// stop the others for good. They are charged for at most half of it.
func (p *Pacer) Sent(now time.Duration, bytes int, urgent bool) {
	cost := p.cost(bytes)
	p.meter.add(p.Stamp(now), bytes, cost)
	if urgent && p.urgentUntil > now+mostDebt {
		return
	} else if urgent {
		p.urgentUntil = max(p.urgentUntil, now) + 2*cost
	}
	from := now
	if now < p.heldUntil+mostDebt { // a busy machine wakes the sender late, which must not lower its rate
		from -= mostArrears
	}
	p.paidUntil = max(p.paidUntil, from) + cost
}

// Charge counts bytes that TCP has sent again against the limit.
func (p *Pacer) Charge(now time.Duration, bytes int) {
	p.paidUntil = max(p.paidUntil, min(max(p.paidUntil, now)+p.cost(bytes), now+2*mostDebt))
}

func (p *Pacer) cost(bytes int) time.Duration {
	return time.Duration(float64(bytes) / p.limit * float64(time.Second))
}

// Disregard has the pacer take no notice of how the packets that have left so far fare.
func (p *Pacer) Disregard(now time.Duration) { p.heedsFrom = now }

// Restart drops all that cuts have shown, and disregards the packets that have left so far.
func (p *Pacer) Restart(now time.Duration) {
	p.limit, p.width, p.dip, p.usual = max(p.limit, p.start), 0, nil, usual{delay: p.usual.delay}
	p.paidUntil, p.crowdedUntil, p.heedsFrom = now, 0, now
}

// CutSince tells whether the limit has been cut after the given time.
func (p *Pacer) CutSince(then time.Duration) bool { return p.cutAt > then }

// Queued tells whether packets have just met a queue, or a very narrow pipe.
func (p *Pacer) Queued(now time.Duration) bool { return now < p.queuedUntil || p.passage.narrow(0) }

// Observe takes the other side's reports, in order.
func (p *Pacer) Observe(now time.Duration, r Report) {
	p.usual.delay.lift(p.creep.advance(now))
	p.usual.delay.note(now, r.Delay, delayMemory)
	p.trip.note(now, r, p.usual.delay.least)
	p.widen(now, r)
	queue := r.Delay - p.passage.empty.least
	if min(queue, p.lastQueue) > equal.queue { // one long delay may be a pause
		p.queuedUntil = now + 2*stretchTime
	}
	p.lastQueue = queue
	s, ok := p.meter.settle(r)
	if !ok || s.from < p.heedsFrom {
		return
	}
	if s.pressed() && p.Crowded(now) { // small steps can take longer than crowdMemory to reach the width again
		p.crowdedUntil = max(p.crowdedUntil, now+crowdMemory/3)
	}
	p.jitter.note(s)
	if p.usual.noteRun(s); p.dip != nil {
		p.judgeCut(now, s)
	} else if p.usual.exceededBy(s, p.shortQueue()) {
		p.cut(now, s)
	} else if s.delay-p.usual.delay.least < p.shortQueue() {
		p.rise(now, s)
	}
}

// rise lifts the limit above a rate that has passed well. Trouble shows a round trip late, so at a known width the step is
// small. The further the path has let the rate pass that width, the likelier it has widened.
func (p *Pacer) rise(now time.Duration, s sample) {
	const carefulGain, boldness = 1.1, 2
	const fairStep = 100e3 / 8 // so that a link with a small share of a path catches up
	passed, gain := min(s.sentRate(), s.arrivedRate()/(1-p.usual.loss), p.limit), p.gain
	if p.passage.narrow(passed) {
		gain = carefulGain
	} else if p.width > leastRate && now-p.cutAt < widthMemory {
		gain = min(gain, carefulGain+fairStep/p.width+boldness*max(0, passed/p.width-1))
	} else if p.limit < p.start {
		p.limit = min(p.start, p.limit*math.Pow(driftGain, s.arriving.Seconds()))
	}
	p.limit = max(p.limit, passed*gain)
}
