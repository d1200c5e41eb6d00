package outbox

import (
	"maps"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// guards numbers a client's requests, and remembers the subjects of its strays. A stray is a copy that may still be saved, of a write
// that has ended. Every later request has a higher number. Two kinds of write leave only in a guard, which keeps the stray from
// being saved behind them: those on its subjects, and those that may have been behind it in its request.
type guards struct {
	last      entry.Serial
	until     entry.Time            // the latest expiry of any stray
	bySubject map[uint64]entry.Time // the same for each subject
	sweepAt   int
}

// note takes a write that has ended while a copy has had no answer.
func (g *guards) note(w *Write) {
	if g.bySubject == nil {
		g.bySubject = map[uint64]entry.Time{}
	}
	g.until = max(g.until, w.until)
	for _, at := range w.touches {
		g.bySubject[at.subject] = max(g.bySubject[at.subject], w.until)
	}
}

// launch returns the serial of the next request, and makes it a guard if it must be one. settled is a protocol.Settled.
// The number is a time, so that the ledger does not show how much the client writes.
func (g *guards) launch(now time.Duration, writes []*Write, settled entry.Time) entry.Extras {
	resets, settled := protocol.SplitSettled(settled)
	if g.last.Number >= protocol.NumberBase(resets+1) {
		settled = 0 // this node's time has been taken back, and it has yet to learn that
	}
	g.last.Number = max(g.last.Number+1, protocol.NumberBase(resets)+uint64(now.Microseconds()))
	g.forget(settled)
	var until entry.Time
	for _, w := range writes {
		if w.numbered = true; g.bySubject == nil {
			continue
		}
		if w.unanswered > 0 {
			until = max(until, w.until)
		}
		for _, at := range w.touches {
			until = max(until, g.bySubject[at.subject])
		}
	}
	if until < settled {
		until = 0
	}
	return entry.Extras{Serial: g.last, GuardUntil: until}
}

// forget drops the strays that have expired.
func (g *guards) forget(settled entry.Time) {
	if g.until < settled {
		g.bySubject, g.sweepAt = nil, 0
	} else if len(g.bySubject) > g.sweepAt {
		maps.DeleteFunc(g.bySubject, func(_ uint64, until entry.Time) bool { return until < settled })
		g.sweepAt = 2 * len(g.bySubject)
	}
}
