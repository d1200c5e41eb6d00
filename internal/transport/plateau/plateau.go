// Package plateau tells a delay that belongs to a path from one that a sender has made.
//
// A sender that sees a delay grow takes it for a queue, and slows down. A queue then drains, or goes on growing if the
// cut was too small. A delay that does neither was not the sender's doing: the route has become longer, or it jitters.
package plateau

import (
	"slices"
	"time"
)

const (
	leastSpan = 200 * time.Millisecond
	// A plateau is so many spans in a row with the same least delay. Two would not do, since a queue that
	// rises and then drains has the same on either side of its top.
	spans = 3
	// Delays are the same if they differ by no more than this, or than they jitter.
	precision = 1500 * time.Microsecond
)

// A Plateau is the range in which a delay has stayed.
type Plateau struct{ Least, Most time.Duration }

// A Finder watches the delays that follow a cut. The zero value is ready for use.
type Finder struct {
	spans []span // the last is under way
}

type span struct {
	Plateau
	ends       time.Duration
	rise, fall time.Duration // the greatest
}

func (s *span) add(delay time.Duration) {
	s.Least, s.Most = min(s.Least, delay), max(s.Most, delay)
	s.rise, s.fall = max(s.rise, delay-s.Least), max(s.fall, s.Most-delay)
}

// Add takes a delay, and returns the plateau that it completes, if any.
func (f *Finder) Add(now, roundTrip, delay time.Duration) (p Plateau, found bool) {
	if n := len(f.spans); n > 0 {
		if f.spans[n-1].add(delay); now < f.spans[n-1].ends {
			return p, false
		}
	}
	if len(f.spans) == spans {
		p, found = f.plateau()
		f.spans = slices.Delete(f.spans, 0, 1)
	}
	f.spans = append(f.spans, span{Plateau: Plateau{delay, delay}, ends: now + max(leastSpan, roundTrip)}) // a cut shows a round trip later
	return p, found
}

// Spread returns how far apart the delays of the latest spans have been.
func (f *Finder) Spread() time.Duration {
	least, most := f.spans[0].Least, f.spans[0].Most
	for _, s := range f.spans {
		least, most = min(least, s.Least), max(most, s.Most)
	}
	return most - least
}

func (f *Finder) plateau() (p Plateau, found bool) {
	var leasts, jitters [spans]time.Duration
	for i, s := range f.spans {
		leasts[i], jitters[i] = s.Least, min(s.rise, s.fall)
	}
	slices.Sort(leasts[:])
	slices.Sort(jitters[:])
	jitter := jitters[spans/2] // the top of a queue shows in one span only
	return Plateau{leasts[0], f.spans[spans-1].Most}, leasts[spans-1]-leasts[0] <= max(precision, jitter)
}
