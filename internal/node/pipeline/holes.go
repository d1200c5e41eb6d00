package pipeline

import (
	"slices"

	"tidewater.example/tidewater/internal/node/ledger"
)

// A replay cannot pass a hole. So until the state is on disk beyond one, memory may hold the only copy of what its
// entries did.

// loss is a range whose loss the members have accepted, and the size at which the state on disk no longer needs it.
type loss struct {
	span   ledger.Span
	beyond uint64
}

// noteLosses takes the accepted losses of a new roster.
func (p *Pipeline) noteLosses(c *Committed) {
	p.losses = p.losses[:0]
	for _, span := range c.Roster.Lost {
		p.losses = append(p.losses, loss{ledger.Span(span), min(span.End+1, c.Size)})
	}
}

// saveBeyondHoles has the state saved beyond every hole. It tells the ledger of an accepted loss only once that
// is done, so that no node passes for whole before.
func (p *Pipeline) saveBeyondHoles() {
	if holes := p.Ledger.Missing(); len(holes) > 0 {
		p.State.SaveThrough(holes[len(holes)-1].End + 1)
	}
	p.losses = slices.DeleteFunc(p.losses, func(l loss) bool {
		if p.State.Saved() < l.beyond {
			p.State.SaveThrough(l.beyond)
			return false
		}
		p.Ledger.AcceptLoss(l.span)
		return true
	})
}
