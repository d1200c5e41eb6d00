package outbox

import (
	"slices"
	"time"
)

const (
	maxPending = 128 << 20 // the cost of the writes that an outbox holds for as long as their callers wait
	// A backlog that has filled the outbox must not shut out the writes that come as its outage ends, and the
	// client learns late of that end. So this much more is held, but only while it is new.
	newRoom      = 16 << 20
	newWriteCost = 64 // less than writeCost, so that newRoom holds what comes in that time at the peak
)

// overflow is the calls that came while the outbox was full, oldest first.
type overflow struct {
	calls []*Call
	cost  int
}

// costAt returns the cost of a call if each write counts for so much beyond its size.
func (c *Call) costAt(each int) (cost int) {
	for i := range c.Writes {
		cost += len(c.Writes[i].Body) + each
	}
	return cost
}

// makeRoom reports whether the outbox takes a call. A caller that waits for its write holds those bytes
// itself, and sends no more meanwhile, so to turn it away would bound nothing.
func (o *Outbox) makeRoom(c *Call) bool {
	if o.pending <= maxPending || c.Attended {
		return true
	}
	over, cost := &o.overflow, c.costAt(newWriteCost)
	if over.cost+cost > newRoom {
		return false
	}
	over.calls, over.cost = append(over.calls, c), over.cost+cost
	return true
}

// shedOverflow returns the overflow that is no longer new and has never left, as far as the outbox is still full.
func (o *Outbox) shedOverflow(now time.Duration) (shed []*Call) {
	over, excess := &o.overflow, o.pending-maxPending
	for len(over.calls) > 0 && now-over.calls[0].began > newFor {
		c := over.calls[0]
		over.calls[0], over.calls, over.cost = nil, over.calls[1:], over.cost-c.costAt(newWriteCost)
		if excess > 0 && c.unfinished > 0 && !slices.ContainsFunc(c.Writes, func(w Write) bool { return w.unanswered > 0 }) {
			shed, excess = append(shed, c), excess-c.costAt(writeCost)
		}
	}
	return shed
}
