package pace

import "time"

// Steps take seconds to bring a low limit back. But a full packet needs 12 ms to pass a pipe of 1 Mbit/s, where a small one
// needs next to none. So when full packets suddenly pass much sooner, the path has widened, and they show by how much. On a
// policer, or a shaper that lets bursts through, some are quick all along, which shows nothing.

const (
	fullBytes = 1450
	// Less than finestTime cannot be told from none.
	finestTime = 500 * time.Microsecond
	// A busy machine can add less than narrowTime to every packet.
	narrowTime    = 4 * time.Millisecond
	passageMemory = time.Second
)

// A passage is how much longer the quickest full packet has lately taken than any packet on the empty path.
type passage struct{ empty, recent, extra floor }

// narrow tells whether full packets show the width of the path, and a rate is not past that.
func (p *passage) narrow(rate float64) bool {
	extra := p.extra.least - (p.recent.least - p.empty.least)
	return extra > narrowTime && rate < fullBytes/extra.Seconds()
}

// widen lifts the limit to half of the width that a report shows, if that is news.
func (p *Pacer) widen(now time.Duration, r Report) {
	p.passage.recent.note(now, r.Delay, passageMemory)
	if p.passage.empty.note(now, r.Delay, delayMemory); r.FullDelay == 0 {
		return
	}
	before, extra := p.passage.extra.least, max(finestTime, r.FullDelay-p.passage.empty.least)
	p.passage.extra.note(now, extra, passageMemory)
	if half := fullBytes / extra.Seconds() / 2; extra < before*3/4 && half > 1.3*p.limit && p.manners == equal {
		p.limit, p.width, p.dip, p.paidUntil = half, 0, nil, min(p.paidUntil, now)
		p.usual = usual{delay: p.usual.delay}
	}
}
