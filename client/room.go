package client

import (
	"slices"
	"time"
)

const (
	maxPending = 128 << 20 // the cost of the writes that a client holds for as long as their callers wait
	// A backlog that has filled the client must not shut out the writes that come as its outage ends, and the
	// client learns late of that end. So this much more is held, but only while it is new.
	newRoom      = 16 << 20
	newWriteCost = 64 // less than writeCost, so that newRoom holds what comes in that time at the peak
)

// overflow is the submissions that came while the client was full, oldest first. It is guarded by writer.mu.
type overflow struct {
	submissions []*submission
	cost        int
}

func errFull() *Error { return errorf(NotNow, RuleBusy, "this client has too many writes waiting") }

func (s *submission) overflowCost() (cost int) {
	for i := range s.writes {
		cost += len(s.writes[i].body) + newWriteCost
	}
	return cost
}

// makeRoom reports whether the client takes a submission. A caller that waits for its write holds those bytes
// itself, and sends no more meanwhile, so to turn it away would bound nothing. It needs w.mu.
func (w *writer) makeRoom(s *submission) bool {
	if w.pending <= maxPending || s.attended {
		return true
	}
	o, cost := &w.overflow, s.overflowCost()
	if o.cost+cost > newRoom {
		return false
	}
	o.submissions, o.cost = append(o.submissions, s), o.cost+cost
	return true
}

// shedOverflow turns away the overflow that is no longer new and has never left, while the client is still
// full. It needs w.mu.
func (w *writer) shedOverflow(now time.Duration) (outcomes []outcome) {
	o := &w.overflow
	for len(o.submissions) > 0 && now-o.submissions[0].began > newFor {
		s := o.submissions[0]
		o.submissions[0], o.submissions, o.cost = nil, o.submissions[1:], o.cost-s.overflowCost()
		if w.pending <= maxPending || slices.ContainsFunc(s.writes, func(p pending) bool { return p.unanswered > 0 }) {
			continue
		}
		cause := errFull()
		for i := range s.writes {
			outcomes = w.finish(outcomes, outcome{write: &s.writes[i], err: cause})
		}
	}
	return outcomes
}
