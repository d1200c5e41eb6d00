package outbox

import (
	"hash/maphash"
	"maps"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// strays remembers the writes that have ended while a copy of them may still be saved. A write that was behind one of them in
// such a copy goes again only in a fence, which keeps that copy from saving anything behind it.
type strays struct {
	until   entry.Time            // the latest expiry of any such copy
	byBody  map[uint64]entry.Time // the same for each write, since a later call may repeat it
	sweepAt int
}

// mayLive tells whether a copy may yet be saved. It allows for a next leader whose clock is behind.
func mayLive(expiry, now entry.Time) bool { return now <= expiry.Add(protocol.RequestLifetime) }

// note takes a write that has ended while a copy has had no answer.
func (s *strays) note(w *Write) {
	if s.byBody == nil {
		s.byBody = map[uint64]entry.Time{}
	}
	hash := maphash.Bytes(hashSeed, w.Body)
	s.until, s.byBody[hash] = max(s.until, w.until), max(s.byBody[hash], w.until)
}

// expiry returns that of a request of these writes, which is about the wanted one unless the request must be a fence.
// A fence holds up every request that shares a write with it and expires no later, so it expires as early as it can.
func (s *strays) expiry(writes []*Write, wanted, now entry.Time) entry.Time {
	plain := protocol.PlainExpiry(wanted)
	if !mayLive(s.until, now) {
		s.byBody, s.sweepAt = nil, 0
		return plain
	}
	if len(s.byBody) > s.sweepAt {
		maps.DeleteFunc(s.byBody, func(_ uint64, until entry.Time) bool { return !mayLive(until, now) })
		s.sweepAt = 2 * len(s.byBody)
	}
	var covered entry.Time
	for _, w := range writes {
		if covered = max(covered, s.byBody[maphash.Bytes(hashSeed, w.Body)]); w.unanswered > 0 {
			covered = max(covered, w.until)
		}
	}
	if covered == 0 {
		return plain
	}
	return protocol.FenceExpiry(max(covered, now.Add(protocol.RequestLifetime/3)))
}
