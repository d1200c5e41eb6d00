package intake

import (
	"encoding/binary"
	"slices"

	"tidewater.example/tidewater/internal/protocol"
)

const (
	// settledKept is after how many others a leader still remembers a request. To forget one only costs its follower a round trip.
	settledKept = settledRing - 1
	settledRing = 64 << 10
	// settledBuckets is so few that they stay in the processor's cache. With a map, each request cost the ordered goroutine 0.3 µs.
	settledBuckets = 8 << 10
	// longestSearch is reached only if someone has chosen ids that share a bucket.
	longestSearch = 64
)

// settled is the recent requests of which a leader has left no write open. A request that follows one of them comes later
// in the same log, so it cannot commit without that one. That holds only within a term.
type settled struct {
	term uint64
	// Requests are numbered from 1. Those of the term come after before, up to last.
	before, last uint64
	ring         []settledRequest // by number
	// The buckets have the requests up to indexed. Most are never asked for, so only a search brings them up to date.
	indexed uint64
	newest  []uint64 // in each bucket
}

type settledRequest struct {
	id   protocol.RequestID
	next uint64 // the one before it in its bucket
}

func (s *settled) bucket(id protocol.RequestID) *uint64 {
	if s.newest == nil {
		s.newest = make([]uint64, settledBuckets)
	}
	return &s.newest[binary.LittleEndian.Uint16(id[:])%settledBuckets]
}

func (s *settled) add(term uint64, id protocol.RequestID) {
	if s.term != term {
		s.term, s.before = term, s.last
	}
	if len(s.ring) < settledRing {
		s.ring = append(s.ring, settledRequest{})
	}
	s.ring[s.last%settledRing].id = id
	s.last++
}

func (s *settled) index() {
	for s.indexed = max(s.indexed, s.last-uint64(len(s.ring))); s.indexed < s.last; s.indexed++ {
		request := &s.ring[s.indexed%settledRing]
		bucket := s.bucket(request.id)
		request.next, *bucket = *bucket, s.indexed+1
	}
}

func (s *settled) has(id protocol.RequestID) bool {
	s.index()
	number := *s.bucket(id)
	for steps := 0; steps < longestSearch && number > s.before && s.last-number < settledRing; steps++ {
		request := &s.ring[(number-1)%settledRing]
		if request.id == id {
			return true
		}
		number = request.next
	}
	return false
}

func (s *settled) hasAll(term uint64, ids protocol.RequestIDs) bool {
	return !slices.ContainsFunc(ids, func(id protocol.RequestID) bool { return s.term != term || !s.has(id) })
}

// leavesOpen tells whether a request of so many writes, with these exceptions, has one that its client may still have saved.
// A refusal may be of the request's key or expiry, and not of the write, unless the request has made an entry.
func leavesOpen(writes int, exceptions []Exception) bool {
	return slices.ContainsFunc(exceptions, func(e Exception) bool {
		return e.Why != Earlier && (e.Why != Refused || len(exceptions) == writes)
	})
}
