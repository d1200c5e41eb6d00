package intake

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// A client's requests on a busy document or record follow each other in an endless chain.
// A new leader has settled none of them, so it would cut the whole chain short, and each client would learn that only a commit later.
// So the entry node tells it which requests the last leader had settled, and as of which root entry.
// In a log that holds that entry they are settled still.

// carry is what a Desk remembers of its verdicts for the next leader.
type carry struct {
	latest, before settledBy     // under the last two leaders that have judged its batches
	beforeUntil    time.Duration // by then the clients have had all results of the earlier one
}

// settledBy is the requests that one leader has settled in the log up to a root entry.
type settledBy struct {
	settled
	at Point
}

// summary is all that a Desk needs of a request.
type summary struct {
	id     protocol.RequestID
	writes int
}

// summarize reads a batch's requests as they arrive. By the time of the verdict their bytes have left the processor's
// cache, and at the leader it would be the ordered goroutine that waited for them.
func (b *Batch) summarize(scratch *entry.Request) {
	b.summaries = slices.Grow(b.oneSummary[:0], len(b.Requests))
	for i, encoded := range b.Requests {
		if scratch.Parse(encoded) != nil {
			return
		}
		b.summaries = append(b.summaries, summary{protocol.IDOf(&scratch.Signature, b.follows(i)), len(scratch.Bodies)})
	}
}

// note takes a batch that has just been judged.
func (c *carry) note(now time.Duration, b *Batch) {
	if b.at.Term > c.latest.at.Term {
		c.latest, c.before, c.beforeUntil = c.before, c.latest, now+batchTimeout
	}
	if b.at.before(c.latest.at) {
		return // a leader's verdicts come in order
	}
	c.latest.at = b.at
	end, exceptions := 0, b.Verdict.Exceptions
	for _, s := range b.summaries {
		own := 0
		for end += s.writes; own < len(exceptions) && exceptions[own].Write < end; {
			own++
		}
		if !leavesOpen(s.writes, exceptions[:own]) {
			c.latest.add(b.at.Term, s.id)
		}
		exceptions = exceptions[own:]
	}
}

// fillSettled fills in Settled and SettledAt, for a copy that goes to the leader of a term.
func (c *carry) fillSettled(now time.Duration, term uint64, f *Forward) {
	f.Settled, f.SettledAt = nil, Point{}
	last := &c.latest
	if last.at.Term >= term && now < c.beforeUntil {
		last = &c.before
	}
	if last.at.Term >= term {
		return
	}
	for i, ids := range f.After {
		for bit := range ids {
			if !last.hasAll(last.at.Term, ids[bit:bit+1]) {
				continue
			}
			if f.Settled == nil {
				f.Settled, f.SettledAt = make([]uint16, len(f.After)), last.at
			}
			f.Settled[i] |= 1 << bit
		}
	}
}

// follows returns the earlier requests that one of the batch's requests follows.
func (f *Forward) follows(request int) protocol.RequestIDs {
	if request < len(f.After) {
		return f.After[request]
	}
	return nil
}

// unsettled returns what follows does, but for the requests that are settled in a log that holds SettledAt.
func (f *Forward) unsettled(request int) (ids protocol.RequestIDs) {
	for bit, id := range f.follows(request) {
		if f.Settled[request]&(1<<bit) == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}
