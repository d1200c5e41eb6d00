package outbox

import (
	"slices"
	"time"
)

// Fate is what the answer to a flight means for one of its writes.
type Fate struct {
	Step     Step
	Harmless bool // this copy has made no entry, and never will
	CutShort bool // the leader has not judged it
}

// Step is what happens to a write next.
type Step byte

// The steps. Only Final counts in the answer to a flight that has been given up, since another attempt is under way then.
const (
	Nothing   Step = iota
	Final          // it is saved or refused, which covers every copy
	Denied         // it ends, though another copy may yet be saved
	Unchecked      // it would end, but another node must confirm that
	Again          // it is sent again
	// UsedUp means that an entry has taken its version or reference. It is sent again to learn whether that entry is its
	// own. No other can be, so it holds no later write back.
	UsedUp
)

// Setback is what the answer to a flight means for the writes that have yet to leave.
type Setback byte

// The setbacks.
const (
	NoSetback Setback = iota
	Pause             // its lane pauses
	Busy              // and halves its window
)

// Settle takes the end of a flight's call, with a fate for each write. It leaves Final or Denied in the fates of the
// writes that have ended just now, whose callers the owner must tell, and Nothing in the others.
//
// If the fate of some writes is Unchecked, it returns a flight of those. The owner sends that through another node, and settles it in turn.
func (o *Outbox) Settle(now time.Duration, f *Flight, fates []Fate, setback Setback) (unchecked *Flight) {
	current := o.land(f) || f.checking
	for _, w := range f.Writes {
		o.precedence.last.fetch(w)
	}
	var again, repeats, refused []*Write
	for i, w := range f.Writes {
		step, ended := fates[i].Step, false
		if fates[i].Harmless {
			w.unanswered--
		}
		switch {
		case step == Final || step == Denied && current:
			ended = o.finish(w, step == Final)
		case !current || w.finished:
		case step == Unchecked:
			refused = append(refused, w)
		case step == UsedUp:
			o.precedence.leave(w)
			repeats = append(repeats, w)
		default:
			w.stopped = fates[i].CutShort && len(again) == 0 && !f.follows // any other may only have waited for an earlier write
			again = append(again, w)
		}
		if !ended {
			fates[i].Step = Nothing
		}
	}
	o.requeue(f, repeats) // apart, or the leader would hold the others back for them
	switch {
	case len(again) == len(f.Writes) && !f.unordered:
		o.recall(f)
	case slices.ContainsFunc(fates, func(fate Fate) bool { return fate.Step == Denied }):
		for _, part := range apart(again) {
			o.requeue(f, part)
		}
	default:
		o.requeue(f, again)
	}
	if len(again) > 0 {
		f.doomFollowers()
	}
	f.followers = nil
	o.release()
	switch {
	case f.follows && f.route != o.route && len(again) > 0: // a new leader cuts a whole chain short, and the rest of it is about to come back
		if f.from.pausedUntil <= now {
			f.from.pausedUntil = now + firstPause/2
		}
	case !current || f.round != f.from.round: // its wait tells of a failure or an election, not of a queue
	case setback == Busy || setback == Pause && !f.follows: // one that follows may only share the fate of another
		o.backOff(now, f, setback)
	case len(again)+len(repeats) == 0 && !f.checking:
		o.succeed(now, f)
	}
	return recheck(f, refused)
}

func (f *Flight) doomFollowers() {
	for _, next := range f.followers {
		if !next.doomed {
			next.doomed = true
			next.doomFollowers()
		}
	}
}

// requeue queues another attempt at some writes of a flight.
func (o *Outbox) requeue(f *Flight, writes []*Write) {
	if len(writes) > 0 {
		o.enqueue(f.part(new(batch), writes))
	}
}

// recall queues another attempt at a whole flight. If a node or a leader has failed, that speaks against no chain.
func (o *Outbox) recall(f *Flight) {
	b := f.part(&batch{recalled: true}, f.Writes)
	if f.route != o.route || !o.routed {
		b.followed = 0
	}
	o.enqueue(b)
}

// part fills an empty batch with some writes of a flight.
func (f *Flight) part(b *batch, writes []*Write) *batch {
	b.rank, b.began, b.newSince, b.unordered = f.rank, f.began, f.newSince, f.unordered
	b.lastFlown, b.followed = f.lastFlown, f.followed
	b.add(writes...)
	return b
}

func recheck(f *Flight, writes []*Write) *Flight {
	if len(writes) == 0 {
		return nil
	}
	unchecked := &Flight{Expiry: f.Expiry, Extras: f.Extras, from: f.from, round: f.round, checking: true}
	f.part(&unchecked.batch, writes).unordered = true
	for _, w := range writes {
		w.unanswered++
	}
	return unchecked
}

func (o *Outbox) succeed(now time.Duration, f *Flight) {
	l, wait := f.from, now-f.Left
	// A flight that left as an outage ended has waited for cold links between the nodes, which a narrower window does not cure.
	if o.resumedAt > 0 && f.Left < o.resumedAt+l.window.path {
		wait = min(wait, l.window.path)
	}
	if l.pause = 0; !f.cleared {
		l.window.answered(f, wait, now)
	}
	if !f.Old {
		o.pace.answered(wait)
	}
}

func (o *Outbox) backOff(now time.Duration, f *Flight, setback Setback) {
	l := f.from
	if l.round++; setback == Busy {
		l.window.busy(l.flying+f.cost(), now)
	}
	l.pause = min(max(2*l.pause, firstPause), longestPause)
	l.pausedUntil = now + l.pause/2 + time.Duration(o.config.Random.Int64N(int64(l.pause/2)))
}

// Cleared says that a node, which is a round trip away, has passed a flight on to the leader. It then leaves its window.
func (o *Outbox) Cleared(now time.Duration, f *Flight, roundTrip time.Duration) {
	if l := f.from; !f.Landed() && f.leaveWindow() && f.round == l.round {
		l.window.cleared(f.cost(), f.flying, now-f.Left, roundTrip, now)
	}
}
