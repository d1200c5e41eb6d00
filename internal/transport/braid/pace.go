package braid

import "time"

// Rates are in bytes a second on the wire.
const (
	startRate = 150e6 / 8
	leastRate = 200e3 / 8
	// A link that carries under smallRate is unlikely to be what fills the path, so its limit falls by steps.
	smallRate = 4e6 / 8
	// fairStep is added at each rise, so that links which share a path tend to equal shares.
	fairStep = 100e3 / 8
	// burstTime is how much of its rate a link may send at once.
	burstTime  = 5 * time.Millisecond
	leastRound = 100 * time.Millisecond
	// A queue on the path is first noticed at shortQueue, and at longQueue it is too long whoever made it.
	shortQueue  = 12 * time.Millisecond
	longQueue   = 80 * time.Millisecond
	tightMemory = 30 * time.Second
	widthMemory = 6 * time.Second
	// A gap this long between reports is an outage or a pause.
	outageTime = 3 * idleReportTime
	// baseMemory is for how long the least delay is trusted. Routes change, and the two clocks drift.
	baseMemory = 30 * time.Second
	// usualLoss is the share of lost packets that parity allows for even on a path that has lost none.
	usualLoss = 0.001
)

// A pacer holds the one rate limit of all the strands. Each has TCP's own limit too, but together those would
// take a hundred shares of a narrow path, and keep its queue full. So the pacer looks for the rate at which
// that queue stays short. It takes no notice of a little loss, which says nothing about the path's width.
type pacer struct {
	weather
	losing      func() bool // whether TCP is missing packets on several strands
	tally       tally
	jumps       jumps
	record      record
	trial       trial
	back        way
	passage     passage
	firstTrip   time.Duration
	roundTrip   time.Duration
	limit       float64
	yields      bool
	paidUntil   time.Duration // when what has been sent will have left, at the limit
	urgentUntil time.Duration // the same for urgent packets, at half the limit
	peak        float64       // the most that the path has lately delivered
	delivered   float64       // in the last round
	width       float64       // at which a queue last formed
	loss        float64
	ownLoss     float64 // the share of lost packets that a trial has put down to the route
	perTrip     float64 // packets lately sent in one round trip

	base, nextBase time.Duration // least delays, of two spans of baseMemory and of the later one
	baseEnds       time.Duration
	round          round
	lastQueue      time.Duration
	heardAt        time.Duration
	rebasedUntil   time.Duration // the base may hold others' queue, in which a full packet can be as quick as any
	tightUntil     time.Duration // a queue has lately shown that the path has little to spare
	queuedAt       time.Duration // when the width was last confirmed, or zero
	lastDelay      time.Duration
	resumedAt      time.Duration // a round that began earlier shows the last outage
	settledAt      time.Duration // a round that began earlier cannot show what the last cut did
}

// A round is the time between two changes of the limit.
type round struct {
	began                  time.Duration
	opening                report
	bytes, packets, resent int
	needless               int // packets that TCP sent again, in this round or before, and that came twice
	limited                bool
	queue                  time.Duration // the longest
}

// lost is negative if more resends have proved needless than were made in this round.
func (r *round) lost() int { return r.resent - r.needless }

func newPacer(roundTrip time.Duration, losing func() bool) pacer {
	return pacer{firstTrip: roundTrip, roundTrip: roundTrip, losing: losing, limit: startRate, loss: usualLoss, base: never, nextBase: never}
}

// allowedAt returns when the next packet may leave.
func (p *pacer) allowedAt(now time.Duration) time.Duration {
	at := p.paidUntil - burstTime
	p.round.limited = p.round.limited || at > now
	return at
}

// sent counts a packet against the limit. Urgent ones never wait for it, so they could run up a debt that would
// stop the others for good. They are charged for at most half of it.
func (p *pacer) sent(now time.Duration, bytes int, urgent bool) {
	cost := time.Duration(float64(bytes) / p.limit * float64(time.Second))
	if urgent && p.urgentUntil > now+leastRound {
		cost = 0
	} else if urgent {
		p.urgentUntil = max(p.urgentUntil, now) + 2*cost
	}
	p.paidUntil = max(p.paidUntil, now) + cost
	p.tally.add(now, bytes)
	p.round.bytes += bytes
	p.round.packets++
	p.record.sound++
	p.perTrip = max(p.perTrip, float64(p.round.packets)*min(1, float64(p.roundTrip)/float64(leastRound)))
}

// observe takes the other side's reports, in order.
func (p *pacer) observe(now time.Duration, r *report) {
	if now >= p.baseEnds {
		p.base, p.nextBase, p.baseEnds = p.nextBase, never, now+baseMemory
	}
	p.base, p.nextBase = min(p.base, r.delay), min(p.nextBase, r.delay)
	p.judge(now, r.delay-p.base)
	queue := min(r.delay, p.lastDelay) - p.base // one long delay may be a pause of the other process
	if p.heardAt > 0 && now-p.heardAt > outageTime {
		// What was lost or held up meanwhile says nothing about the path's width.
		p.resumedAt = now + min(now-p.heardAt, time.Second)
		p.settledAt = max(p.settledAt, p.resumedAt)
	}
	p.lastDelay, p.heardAt, p.round.queue = r.delay, now, max(p.round.queue, queue)
	if max(queue, p.back.queue(now-r.stamp)) > shortQueue { // each packet is acknowledged, so a queue on the way back counts too
		p.tightUntil = now + tightMemory
	}
	p.brake(now, r)
	p.widen(now, r)
	span := now - p.round.began
	if span < leastRound || span < p.roundTrip && queue < shortQueue {
		return
	}
	ended := p.round
	p.round = round{began: now, opening: *r}
	p.perTrip = float64(ended.packets) * float64(p.roundTrip) / float64(span)
	p.trial.note(&ended)
	p.ownLoss = min(p.ownLoss, 2*p.trial.share())
	if ended.began >= p.resumedAt || ended.queue > shortQueue {
		p.note(now, &ended)
	}
	if ended.opening.stamp > 0 && r.received >= ended.opening.received && ended.began >= p.settledAt {
		delivered := float64(r.received-ended.opening.received) / (r.stamp - ended.opening.stamp).Seconds()
		p.adjust(now, &ended, float64(ended.bytes)/span.Seconds(), delivered, queue)
	}
	p.lastQueue = ended.queue
}

func (p *pacer) adjust(now time.Duration, ended *round, offered, delivered float64, queue time.Duration) {
	// A loss holds back what follows it on a strand, so one round can show less than the path has carried.
	carried := min(max(delivered, p.delivered), p.limit)
	p.delivered, p.peak = delivered, max(min(delivered, p.limit), 0.995*p.peak)
	loss, queued := float64(ended.lost())/float64(max(ended.packets, 100)), max(ended.queue, p.lastQueue) > shortQueue
	pressed := ended.limited && offered > 0.8*p.limit
	if p.queuedAt > 0 && queue > shortQueue/3 && pressed {
		p.width, p.queuedAt = max(p.width, carried), now // an overflow hides part of the width, so the first guess is low
	}
	if pressed && queue > shortQueue {
		p.try() // it may be held where it is, with no cut
	}
	switch swollen := queue > longQueue && p.lastQueue > longQueue; {
	case p.yields && loss <= overflowLoss:
		p.giveWay(now, carried, pressed, queue > shortQueue)
	case loss > muchLoss+p.ownLoss && !queued && now >= p.mendedAt:
		// A policer drops without a queue, but so does a bad line, which a lower rate would not help.
		// So this cut stops at smallRate, and is soon undone. It waits until the resends have had time to prove needless.
		if p.spell.rounds < spellRounds {
			return
		}
		p.cut(now, max(carried, smallRate/0.8), 0.8, 2)
		p.queuedAt = 0
	case swollen && loss <= overflowLoss && max(offered, carried) > leastRate:
		// It may be a pause of either process, in which little was sent. So this goes by halves.
		p.cut(now, max(carried, p.peak/2), 0.8, 2)
		p.peak = p.width
		return
	case loss > overflowLoss && queued && max(offered, carried) > leastRate:
		p.cut(now, max(carried, min(p.limit/2, offered/2, smallRate)), 0.8, 2) // TCP reports the losses a round trip after the queue shows
		p.peak = carried
		return
	case pressed && queue > shortQueue:
		if queue >= p.lastQueue { // else it is draining already
			// The queue may be another sender's, who would take all that is given up. So this cut has a floor.
			p.cut(now, max(carried, 0.85*p.peak), 0.9, 1)
		}
	case pressed:
		risen := p.limit*p.step(now) + p.lift()
		if p.nearWidth(now) {
			risen = min(risen, p.limit*carefulStep)
		}
		p.limit = risen
	case p.nearWidth(now): // a quiet path has no queue, however narrow it is
	case now >= p.overflowUntil && !p.queued(now) && p.limit < startRate:
		p.limit = 1.15*p.limit + p.lift()
	case !queued && p.limit < startRate:
		p.limit = 1.03*p.limit + p.lift()
	}
	if !queued {
		p.loss = max(0, p.loss+min(0.25, float64(ended.packets)/4000)*(min(1, loss)-p.loss))
	}
}

// cut takes width for that of the path, keeps to a share of it, and waits some round trips for the effect.
func (p *pacer) cut(now time.Duration, width, share float64, trips int) {
	p.try()
	p.jumps.noteCut(now, p.roundTrip, p.peak)
	p.width, p.queuedAt, p.settledAt = width, now, now+time.Duration(trips)*p.roundTrip
	p.limit = max(leastRate, min(p.limit, share*width))
}

// step returns the factor by which the limit rises in a round. A queue shows two rounds late, so near a known
// width only small steps keep it from overflowing. A width that makes no queue any more is forgotten.
func (p *pacer) step(now time.Duration) float64 {
	switch {
	case p.yields:
		return yieldStep
	case p.queuedAt == 0:
		return 1.6
	case p.limit > 1.1*p.width: // the path has widened, the likelier the further it has let the limit rise
		return min(2, p.limit/p.width)
	case p.searching(now):
		return 1.25
	case p.limit < 0.88*p.width:
		return 1.05
	}
	return 1.02
}

// lift is added at each rise. It grows while the path stays clear, since a limit near its floor says little of the width.
func (p *pacer) lift() float64 {
	return max(min(fairStep, p.limit/10), fairStep*float64(min(p.clear-1, 4)))
}

// searching tells whether the path's width is unknown, so that it may overflow before the limit is found.
func (p *pacer) searching(now time.Duration) bool {
	return p.queuedAt == 0 || now-p.queuedAt > widthMemory || p.limit > 3*p.width
}

// provenRate is the rate by which a link reckons what it can spend on headers and parity. The limit alone would not do, since
// that of a link with no backlog is only a guess.
func (p *pacer) provenRate(now time.Duration) float64 {
	if now < p.tightUntil {
		return min(p.limit, max(p.peak, 2*smallRate))
	}
	return p.limit
}

// gathering returns for how long small frames are gathered. On a narrow link their headers and parity would
// otherwise take much of it.
func (p *pacer) gathering(now time.Duration) time.Duration {
	const wide = 60e6 / 8
	if p.thrifty(now) {
		return thriftyGather
	}
	return max(gatherTime, min(time.Duration(float64(gatherTime)*wide/p.provenRate(now)), longestGather))
}

// stalled returns the chance that a strand is waiting for a lost packet, unknown to the sender.
func (p *pacer) stalled(strands int) float64 {
	const tripsToMend = 1.3
	return min(0.4, max(p.loss, usualLoss)*(1+tripsToMend*p.perTrip/float64(max(1, strands))))
}
