package outbox

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// batch is writes that will travel in one request. It is in a lane, or held, or part of a Flight.
type batch struct {
	Writes []*Write

	bytes     int
	rank      uint64        // see precedence
	began     time.Duration // when its first write was submitted
	newSince  time.Duration // the same, or else when a new write last had to wait for it
	lastFlown uint64        // the number of the last flight that has carried its writes, or 0
	followed  int           // how many of those have followed others
	recalled  bool          // its last flight has failed as a whole, or was with a node that is lost
	unordered bool          // it waits for no other batch, since a node has refused its writes
	lane      *lane         // in which it waits, or nil
	held      bool
	stirred   bool    // it is in precedence.stirred
	visit     uint64  // the last of precedence.visits that has met it
	flight    *Flight // of which it is part, while that is under way

	oneWrite [1]*Write // room for the usual case
}

func (b *batch) resent() bool { return b.lastFlown > 0 }

func (b *batch) cost() int { return b.bytes + writeCost*len(b.Writes) }

// hasRoom tells whether a request of at most so many writes can hold more, which begin with first, after b's.
func (b *batch) hasRoom(first *Write, writes, bytes, most int) bool {
	return len(b.Writes) == 0 || len(b.Writes)+writes <= most && b.bytes+bytes <= entry.MaxRequestSize &&
		b.Writes[0].Governing == first.Governing && max(len(first.Body), len(b.Writes[0].Body)) <= entry.MaxBatchedBodySize
}

func (b *batch) hasRoomFor(next *batch, most int) bool {
	return b.hasRoom(next.Writes[0], len(next.Writes), next.bytes, most)
}

func (b *batch) add(writes ...*Write) {
	b.Writes = append(b.Writes, writes...)
	for _, w := range writes {
		w.batch, b.bytes = b, b.bytes+len(w.Body)
	}
}

// absorb moves the writes of next to the end of b.
func (b *batch) absorb(next *batch) {
	if len(b.Writes) == 0 {
		b.Writes, b.rank, b.began = b.oneWrite[:0], next.rank, next.began
	}
	b.began, b.newSince = min(b.began, next.began), max(b.newSince, next.newSince)
	b.lastFlown, b.followed, b.unordered = max(b.lastFlown, next.lastFlown), max(b.followed, next.followed), next.unordered
	b.add(next.Writes...)
}

func (b *batch) dropFinished() {
	b.Writes = slices.DeleteFunc(b.Writes, func(w *Write) bool {
		if w.finished {
			b.bytes -= len(w.Body)
		}
		return w.finished
	})
}

// Dead tells whether all the writes have a result, so that nobody waits for them.
func (b *batch) Dead() bool {
	return !slices.ContainsFunc(b.Writes, func(w *Write) bool { return !w.finished })
}
