package braid

import "time"

// A link that no commit waits for gives way to the others on its path. A joiner's backlog would otherwise begin at the
// full rate, overflow the path, and then take as large a share as the entries that commit needs.

// Manners says how a braid treats others on its path.
type Manners int32

// The manners.
const (
	Equal    Manners = iota
	Yielding         // it takes only what they leave
	Waiting          // one of them is short of room, so it keeps to a trickle
)

// yieldStep is the most by which a yielding link's limit rises in a round. A queue shows two rounds late.
const yieldStep = 1.1

// SetManners takes effect at once.
func (b *Braid) SetManners(m Manners) { b.manners.Store(int32(m)) }

func (p *pacer) setManners(m Manners) {
	if m == Waiting {
		p.limit = min(p.limit, thriftRate)
	} else if m == Yielding && !p.yields {
		p.limit = min(p.limit, max(thriftRate, p.peak))
	}
	p.yields = m != Equal
}

// giveWay sets the limit after a round. With a backlog, it gives up some at any queue, so that other links need not.
func (p *pacer) giveWay(now time.Duration, carried float64, pressed, queued bool) {
	switch {
	case queued && pressed && carried > thriftRate/2:
		p.cut(now, max(carried, p.limit/2), 0.8, 1)
	case queued || !pressed && p.limit >= max(thriftRate, 2*carried):
	case p.searching(now) || p.limit < 0.75*p.width:
		p.limit *= yieldStep
	default:
		p.limit *= 1.02
	}
}

func (p *pacer) adopt(limit float64) {
	if !p.yields || limit < p.limit {
		p.limit = max(leastRate, limit)
	}
}
