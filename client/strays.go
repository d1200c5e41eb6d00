package client

import (
	"hash/maphash"
	"maps"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// strays remembers the writes that have ended while a copy of them may still be saved. A write that was behind one of them in
// such a copy goes again only in a fence, which keeps that copy from saving anything behind it. It is guarded by writer.mu.
type strays struct {
	until   entry.Time            // the latest expiry of any such copy
	byBody  map[uint64]entry.Time // the same for each write, since a later call may repeat it
	sweepAt int
}

// mayLive tells whether a copy may yet be saved. It allows for a next leader whose clock is behind.
func mayLive(expiry, now entry.Time) bool { return now <= expiry.Add(requestLifetime) }

// note takes a write that has ended with MayBeSaved.
func (s *strays) note(p *pending) {
	if s.byBody == nil {
		s.byBody = map[uint64]entry.Time{}
	}
	hash := maphash.Bytes(hashSeed, p.body)
	s.until, s.byBody[hash] = max(s.until, p.until), max(s.byBody[hash], p.until)
}

// expiry returns that of a request of these writes, which is about the wanted one unless it must cover a later.
func (s *strays) expiry(writes []*pending, wanted, now entry.Time) entry.Time {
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
	for _, p := range writes {
		if covered = max(covered, s.byBody[maphash.Bytes(hashSeed, p.body)]); p.unanswered > 0 {
			covered = max(covered, p.until)
		}
	}
	if covered == 0 {
		return plain
	}
	return protocol.FenceExpiry(max(plain, covered))
}
