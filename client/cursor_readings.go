package client

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/client/internal/trail"
)

// keptReadings is how many of an era's readers the client remembers.
const keptReadings = 64

// readings remembers the pins of the client's latest readers. Two readers may be on different sides of a fork, so their marks
// are never merged. A new pin copies from one of them at most.
type readings struct {
	mu    sync.Mutex
	byEra map[string][]*pin // the latest first; the slices never change
}

func (r *readings) of(era string) []*pin {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byEra[era]
}

// replace notes that a reader has taken a page.
func (r *readings) replace(before, after *pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byEra == nil {
		r.byEra = map[string][]*pin{}
	}
	pins := slices.DeleteFunc(append([]*pin{after}, r.byEra[after.era]...), func(p *pin) bool { return p == before })
	r.byEra[after.era] = pins[:min(len(pins), keptReadings)]
}

// refine returns a cursor's pin with the finer marks of a reader that has had its newest one. A root fixes all that is before it.
func (r *readings) refine(p pin) pin {
	newest := p.marks.Newest()
	for _, other := range r.of(p.era) {
		if other.marks.Has(newest) || other.recent.Has(newest) {
			p.marks, p.link = trail.Merge(p.marks, other.marks.UpTo(newest.Size)), other.link
			break
		}
	}
	return p
}

// at returns the pin of a reader that gives only a position. It is taken to be the latest reader that has got so far.
func (r *readings) at(era string, from uint64) pin {
	for _, other := range r.of(era) {
		if marks := other.through(from); marks != nil {
			return pin{era: era, marks: marks, link: other.link}
		}
	}
	return pin{era: era}
}

// furthest returns the pin with the largest mark, or nil.
func (r *readings) furthest(era string) (best *pin) {
	for _, p := range r.of(era) {
		if best == nil || p.marks.Newest().Size > best.marks.Newest().Size {
			best = p
		}
	}
	return best
}
