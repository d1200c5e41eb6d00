package pipeline

import (
	"slices"

	"tidewater.example/tidewater/internal/node/ledger"
)

// A replay cannot pass a hole. So until the state is on disk beyond one, memory may hold the only copy of what its
// entries did. Any pack may have a hole that the node has yet to notice, and the log keeps no second copy of it.

// rushEntries is more than the store leaves unsaved, except in a rush. It then goes to disk by itself within about a second,
// and a run for each pack would slow the drain.
const rushEntries = 40_000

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

// saveBeyondHoles has the state saved beyond every pack and hole. It tells the ledger of an accepted loss only once that
// is done, so that no node passes for whole before.
func (p *Pipeline) saveBeyondHoles() {
	if archived := p.Ledger.Archived(); archived > 0 && archived < p.State.Saved()+rushEntries {
		p.State.SaveThrough(archived + 1)
	} else if holes := p.Ledger.Missing(); len(holes) > 0 {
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
