package outbox

import "math/bits"

// ends has the last touch of each subject's line. It is a table with linear probing, which unlike a map lets the places of a
// whole batch be fetched from memory together. In a backlog, each write would otherwise wait for memory twice under its owner's lock.
type ends struct {
	places  []end // a power of two of them, of which at most half are used
	used    int
	fetched uint64 // keeps the compiler from dropping the reads of fetch
}

type end struct {
	subject uint64
	last    *touch // nil in a free place
}

const fewestPlaces = 64

// home takes a hash's top bits, so that a resize goes through both tables in order.
func (e *ends) home(subject uint64) int {
	place, _ := bits.Mul64(subject, uint64(len(e.places)))
	return int(place)
}

func (e *ends) next(place int) int { return (place + 1) & (len(e.places) - 1) }

// fetch brings the places of a write into the processor's cache. Nothing waits for it.
func (e *ends) fetch(w *Write) {
	for i := range w.touches {
		e.fetched += e.places[e.home(w.touches[i].subject)].subject
	}
}

// find returns the subject's place, or the free one that it would get.
func (e *ends) find(subject uint64) (place int) {
	for place = e.home(subject); e.places[place].last != nil && e.places[place].subject != subject; {
		place = e.next(place)
	}
	return place
}

// swap makes a touch the last of its subject, and returns the one that was, or nil.
func (e *ends) swap(at *touch) (was *touch) {
	place := &e.places[e.find(at.subject)]
	if was, *place = place.last, (end{at.subject, at}); was == nil {
		if e.used++; 2*e.used > len(e.places) {
			e.resize(2 * len(e.places))
		}
	}
	return was
}

// remove ends a subject's line. Later places move up, so that no search stops short at the gap.
func (e *ends) remove(subject uint64) {
	gap, mask := e.find(subject), len(e.places)-1
	for place := e.next(gap); e.places[place].last != nil; place = e.next(place) {
		if (place-e.home(e.places[place].subject))&mask >= (place-gap)&mask {
			e.places[gap], gap = e.places[place], place
		}
	}
	e.places[gap] = end{}
	e.used--
}

func (e *ends) resize(places int) {
	old := e.places
	e.places = make([]end, places)
	for _, moved := range old {
		if moved.last != nil {
			e.places[e.find(moved.subject)] = moved
		}
	}
}
