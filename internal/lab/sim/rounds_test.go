package sim

import (
	"testing"
	"time"
)

func TestARoundEndsWithALumpOfWrites(t *testing.T) {
	story(t, 3, func(s *stage) {
		apart(s, 1500*time.Microsecond)
		s.runFor(time.Second)
		const beat = 410 * time.Microsecond // a little late, so that an interval ends just before one
		withLump, between := 0, 0
		for range 200 {
			before := s.node(1).status.Sealed
			s.offer(s.node(1), s.newRequest(4))
			s.runFor(beat / 3)
			after := s.node(1).status.Sealed
			if s.runFor(beat - beat/3); after != before {
				withLump++
			} else if s.node(1).status.Sealed != after {
				between++
			}
		}
		s.expect(withLump > 10*between, "%d rounds ended with a lump, and %d between two", withLump, between)
		s.runFor(4 * ms)
		s.expect(s.node(1).status.Sealed == s.node(1).status.Size, "the last writes still wait for a lump")
	})
}
