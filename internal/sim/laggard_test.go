package sim

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus"
)

// In these stories commit needs a follower that missed some of it, since another has lost its disk.

func TestNewLeaderTakesNoVoterForFarBehindBeforeItsFirstAck(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.longHistory()
		missed := s.block(sentTo(2), hasEntries)
		for range 5 {
			s.save(1)
		}
		s.restore(3, emptyImage())
		s.settle()
		missed.lifted = true
		s.block(kind(consensus.KindAck))
		s.elect(1)
		s.runFor(20 * ms)
		s.expect(s.node(2).tip == s.node(1).tip, "n2 has %d entries of %d", s.node(2).status.Size, s.node(1).status.Size)
	}, farBehindAt40)
}
