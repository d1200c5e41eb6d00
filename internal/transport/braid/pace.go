package braid

import "time"

// Rates are in bytes a second on the wire.
const (
	startRate = 100e6 / 8
	leastRate = 1e6 / 8
	// burstTime is how much of its rate a link may send at once.
	burstTime  = 5 * time.Millisecond
	leastRound = 100 * time.Millisecond
	// A queue on the path is first noticed at shortQueue, and at longQueue it is too long whoever made it.
	shortQueue = 12 * time.Millisecond
	longQueue  = 80 * time.Millisecond
	// baseMemory is for how long the least delay is trusted. Routes change, and the two clocks drift.
	baseMemory = 30 * time.Second
	// usualLoss is the share of lost packets that parity allows for even on a path that has lost none.
	usualLoss = 0.001
)

// A pacer holds the one rate limit of all the strands. Each has TCP's own limit too, but together those would
// take a hundred shares of a narrow path, and keep its queue full. So the pacer looks for the rate at which
// that queue stays short. It takes no notice of a little loss, which says nothing about the path's width.
type pacer struct {
	roundTrip time.Duration
	limit     float64
	paidUntil time.Duration // when what has been sent will have left, at the limit
	peak      float64       // the most that the path has lately delivered
	loss      float64
	perTrip   float64 // packets lately sent in one round trip

	base, nextBase time.Duration // least delays, of two spans of baseMemory and of the later one
	baseEnds       time.Duration
	round          round
	lastQueue      time.Duration
	settling       bool // the last round ended in a cut, which the next cannot yet show
}

// A round is the time between two changes of the limit.
type round struct {
	began                  time.Duration
	opening                report
	bytes, packets, resent int
	limited                bool
}

func newPacer(roundTrip time.Duration) pacer {
	return pacer{roundTrip: roundTrip, limit: startRate, loss: usualLoss, base: never, nextBase: never}
}

// allowedAt returns when the next packet may leave.
func (p *pacer) allowedAt(now time.Duration) time.Duration {
	at := p.paidUntil - burstTime
	p.round.limited = p.round.limited || at > now
	return at
}

func (p *pacer) sent(now time.Duration, bytes int) {
	p.paidUntil = max(p.paidUntil, now) + time.Duration(float64(bytes)/p.limit*float64(time.Second))
	p.round.bytes += bytes
	p.round.packets++
	p.perTrip = max(p.perTrip, float64(p.round.packets)*min(1, float64(p.roundTrip)/float64(leastRound)))
}

// observe takes the other side's reports, in order.
func (p *pacer) observe(now time.Duration, r *report) {
	if now >= p.baseEnds {
		p.base, p.nextBase, p.baseEnds = p.nextBase, never, now+baseMemory
	}
	p.base, p.nextBase = min(p.base, r.delay), min(p.nextBase, r.delay)
	span := now - p.round.began
	if span < max(p.roundTrip, leastRound) {
		return
	}
	ended, queue := p.round, r.delay-p.base
	p.round = round{began: now, opening: *r}
	p.perTrip = float64(ended.packets) * float64(p.roundTrip) / float64(span)
	weight := min(0.25, float64(ended.packets)/4000)
	p.loss += weight * (min(1, float64(ended.resent)/float64(max(1, ended.packets))) - p.loss)
	if ended.opening.stamp > 0 && r.received >= ended.opening.received {
		delivered := float64(r.received-ended.opening.received) / (r.stamp - ended.opening.stamp).Seconds()
		p.adjust(&ended, float64(ended.bytes)/span.Seconds(), delivered, queue)
	}
	p.lastQueue = queue
}

func (p *pacer) adjust(ended *round, offered, delivered float64, queue time.Duration) {
	p.peak = max(delivered, 0.995*p.peak)
	loss := float64(ended.resent) / float64(max(ended.packets, 100))
	overflows := loss > 0.08 || loss > 0.03 && max(queue, p.lastQueue) > shortQueue
	// One long delay may be a pause of the other process.
	swollen := min(queue, p.lastQueue) > longQueue && queue > p.lastQueue-shortQueue
	switch settling := p.settling; {
	case settling:
		p.settling = false
	case (overflows || swollen) && offered > 2*leastRate:
		p.limit = min(p.limit, max(0.85*delivered, 0.5*min(offered, p.peak)))
		p.peak, p.settling = p.limit/0.85, true
	case ended.limited && queue > shortQueue && offered > 0.8*p.limit:
		// The queue may be another sender's, who would take all that is given up. So this cut has a floor.
		p.limit = min(p.limit, max(0.93*delivered, 0.85*p.peak))
	case ended.limited && offered > 0.8*p.limit && p.limit < 1.1*p.peak && p.limit > 0.8*p.peak && p.lastQueue > shortQueue/4:
		p.limit *= 1.03
	case ended.limited && offered > 0.8*p.limit:
		p.limit *= 1.2
	case queue < shortQueue && p.limit < startRate:
		p.limit *= 1.02
	}
	p.limit = max(p.limit, leastRate)
}

// stalled returns the chance that a strand is waiting for a lost packet, unknown to the sender.
func (p *pacer) stalled(strands int) float64 {
	const tripsToMend = 1.3
	return min(0.4, max(p.loss, usualLoss)*(1+tripsToMend*p.perTrip/float64(max(1, strands))))
}
