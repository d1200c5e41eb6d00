package pace

import (
	"math"
	"time"
)

const (
	// No path is taken to lose more than mostLoss by itself.
	mostLoss = 0.4
	// A cut is judged by stretches of stretchTime and stretchPackets, or of longestStretch.
	stretchTime    = 250 * time.Millisecond
	stretchPackets = 80
	longestStretch = 2 * time.Second
	// A delay that moves by less than this in a stretch stays put.
	steadyDelay = 3 * time.Millisecond
)

// A dip lasts from a cut until it is known what the cut has done.
type dip struct {
	before  sample        // what left before the cut and met the trouble; it shows the path's width
	delay   time.Duration // that caused the cut
	ceiling float64       // the limit before the cut
	stretch sample        // the latest of what has left since
	opening time.Duration // the first delay of that stretch
	least   time.Duration // and its least
	helped  bool          // an earlier cut in this run has lessened the loss
	vain    *vainCut      // the one before, if the delay has only grown since
}

// cut begins a dip.
func (p *Pacer) cut(now time.Duration, s sample) {
	p.dip, p.cutAt, p.crowdedUntil = &dip{before: s, delay: s.delay, ceiling: p.limit}, now, now+crowdMemory
	p.usual = usual{delay: p.usual.delay, loss: p.usual.loss}
	p.keepUnder(s)
}

// keepUnder sets the limit below what the path has taken, and the further below the longer the queue is.
func (p *Pacer) keepUnder(s sample) {
	const drainTime = time.Second
	share := min(p.share, max(0.6, 1-float64(s.delay-p.usual.delay.least)/float64(drainTime)))
	p.width = max(leastRate, min(s.arrivedRate()/(1-p.usual.loss), p.dip.ceiling))
	p.limit = max(leastRate, share*p.width)
}

// judgeCut takes a sample in a dip.
func (p *Pacer) judgeCut(now time.Duration, s sample) {
	d := p.dip
	if s.from < p.cutAt {
		if s.from+s.leaving <= p.cutAt {
			d.before = d.before.then(s)
			p.keepUnder(d.before)
		}
		return
	}
	if d.stretch.sent == 0 {
		d.opening, d.least = s.delay, s.delay
	}
	d.stretch, d.least = d.stretch.then(s), min(d.least, s.delay)
	loss, queued := d.stretch.loss(), s.delay-p.usual.delay.least > p.shortQueue()/2
	switch {
	case !queued && (loss < lossMargin && p.usual.loss < lossMargin || p.usual.ceased(loss) || p.usual.soundFor > stretchTime*3/2):
		if d.before.loss() > 3*lossMargin {
			p.curedUntil = now + crowdMemory
		}
		p.endDip()
	case d.stretch.arriving < stretchTime:
	case loss > p.mostLoss()+1/math.Sqrt(d.stretch.packets()) || loss > lossMargin && d.lessened():
		p.cut(now, d.stretch)
		p.dip.helped = d.helped || d.lessened()
	case queued && s.delay > d.opening+p.shortQueue():
		p.delayHasGrown(now, s)
	case queued && s.delay == d.least && s.delay < d.opening-steadyDelay || s.delay < d.opening-p.shortQueue(): // the queue is draining
		d.stretch, d.vain = sample{}, nil
	case queued && d.least > d.delay+2*steadyDelay+p.jitter.size: // the cut has only stopped its growth
		p.delayHasGrown(now, s)
	case loss > lossMargin && d.stretch.arriving < longestStretch && d.stretch.packets() < stretchPackets:
	default:
		p.usual.loss = max(0, min(loss, p.mostLoss()))
		if queued {
			p.usual.delay.least, p.usual.delay.next = d.least, d.least
		}
		if p.endDip(); !d.helped && d.least > d.before.delay-p.shortQueue()/2 {
			p.width = 0 // the link has met none
		}
	}
}

// mostLoss is lower on a very narrow path. Its few packets leave much to chance, and its losses are nearly always other senders' doing.
// So are those of a path on which a cut has only just ended them.
func (p *Pacer) mostLoss() float64 {
	if p.passage.narrow(0) || p.cutAt < p.curedUntil {
		return mostLoss / 8
	}
	return mostLoss
}

// lessened tells whether the cut has lessened the loss by more than chance would.
func (d *dip) lessened() bool {
	before := d.before.loss()
	return before > 0 && d.stretch.loss() < 0.9*before-2*math.Sqrt(before*(1/d.stretch.packets()+1/d.before.packets()))
}

func (p *Pacer) endDip() {
	p.keepUnder(p.dip.before)
	p.limit, p.dip = max(leastRate, min(1, p.share+0.3)*p.width), nil
}
