package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// The leader steps back for a follower, which then acknowledges the appends of its old link one by one. Each read of the ledger holds megabytes.
func TestALeaderReadsForAReturningFollowerOneFetchAtATime(t *testing.T) {
	story(t, 3, func(s *stage) {
		const writes = 10
		s.save(1)
		acks := s.block(sentBy(3), kind(consensus.KindAck))
		s.settle()
		for range writes {
			s.save(1)
		}
		s.node(1).readsHang = true
		before := s.counts["fetches from the ledger"]
		rejection := *acks.caught[0].Message
		rejection.Epoch = 1000
		s.forge(3, 1, rejection)
		for _, ack := range acks.caught {
			s.runFor(ms)
			s.deliver(0, ack)
		}
		if reading := s.counts["fetches from the ledger"] - before; reading != 1 {
			t.Errorf("%d reads are under way at once", reading)
		}
		s.node(1).readsHang = false
		s.release(acks)
		s.runFor(time.Second)
		s.recover()
	}, oneUnitPerMessage)
}
