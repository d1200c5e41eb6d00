package pace

import "time"

// A delay that grows little by little looks like a queue, but no cut drains it. After two cuts in vain, with nothing lost, the link
// takes them back, and lets the usual delay grow too. A queue of its own making grows faster than that, or overflows.

// creepMemory is for how long the usual delay may then grow.
const creepMemory = 10 * time.Second

// A vainCut is one after which the delay has gone on growing.
type vainCut struct {
	at, delay time.Duration
	rate      float64 // that had arrived before it
}

type creep struct {
	slope       float64 // seconds of delay in a second
	from, until time.Duration
}

// advance returns by how much the usual delay may have grown since the last call.
func (c *creep) advance(now time.Duration) time.Duration {
	span := max(0, min(now, c.until)-c.from)
	c.from = now
	return time.Duration(c.slope * float64(span))
}

// delayHasGrown takes a sample which shows that the last cut has not drained the queue.
func (p *Pacer) delayHasGrown(now time.Duration, s sample) {
	d := p.dip
	first := d.vain
	switch lossless := max(d.before.loss(), d.stretch.loss()) < p.usual.loss+lossMargin; {
	case !lossless || p.manners != equal:
		p.cut(now, d.stretch)
	case first == nil:
		first = &vainCut{at: p.cutAt, delay: d.delay, rate: p.width}
		p.cut(now, d.stretch)
		p.dip.vain = first
	default:
		p.creep = creep{slope: 2 * max(0, float64(s.delay-first.delay)/float64(now-first.at)), from: now, until: now + creepMemory}
		p.usual.delay.least, p.usual.delay.next = s.delay, s.delay
		p.limit, p.width, p.dip = max(p.limit, first.rate), 0, nil
	}
}
