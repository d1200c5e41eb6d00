package intake

import (
	"slices"

	"tidewater.example/tidewater/internal/protocol"
)

// settledKept is how many requests a leader remembers at least. To forget one only costs its follower a round trip.
const settledKept = 32 << 10

// settled is the recent requests of which a leader has left no write open. A request that follows one of them comes later
// in the same log, so it cannot commit without that one. That holds only within a term.
type settled struct {
	term          uint64
	recent, older map[protocol.RequestID]struct{}
}

func (s *settled) add(term uint64, id protocol.RequestID) {
	if s.term != term {
		*s = settled{term, map[protocol.RequestID]struct{}{}, map[protocol.RequestID]struct{}{}}
	} else if len(s.recent) == settledKept {
		clear(s.older)
		s.recent, s.older = s.older, s.recent
	}
	s.recent[id] = struct{}{}
}

func (s *settled) hasAll(term uint64, ids protocol.RequestIDs) bool {
	return !slices.ContainsFunc(ids, func(id protocol.RequestID) bool {
		_, recent := s.recent[id]
		_, older := s.older[id]
		return s.term != term || !recent && !older
	})
}

// leavesOpen tells whether a request of so many writes, with these exceptions, has one that its client may still have saved.
// A refusal may be of the request's key or expiry, and not of the write, unless the request has made an entry.
func leavesOpen(writes int, exceptions []Exception) bool {
	return slices.ContainsFunc(exceptions, func(e Exception) bool {
		return e.Why != Earlier && (e.Why != Refused || len(exceptions) == writes)
	})
}
