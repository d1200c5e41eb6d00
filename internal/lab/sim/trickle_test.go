package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// farBehindAt40 makes a node prefer a snapshot to the log that longHistory writes.
func farBehindAt40(w *weather) { w.limits.SnapshotGap, w.limits.MessageBytes = 40, 1 }

// longHistory commits over 100 entries. No snapshot follows, so the log alone can bring a node back.
func (s *stage) longHistory() {
	s.block(kind(consensus.KindAskSnapshot))
	for range 50 {
		s.save(1)
	}
	s.settle()
}

func (s *stage) expectTrickle(n int) {
	s.settle()
	size := s.node(n).status.Size
	s.expect(size > 1 && size < 10, "n%d gets a trickle, but has %d entries", n, size)
}

func TestTrickleHoldsWhileOtherFollowersAreAMomentLate(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.longHistory()
		s.block(sentTo(4, 5), hasEntries)
		s.save(1) // by n1, n2 and n3
		s.restore(3, emptyImage())
		s.expectTrickle(3)
	}, farBehindAt40)
}

func TestTrickleHoldsUntilANewLeaderHasHeardTheOthers(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.longHistory()
		s.restore(3, emptyImage())
		s.kill(1)
		s.block(sentBy(4, 5), kind(consensus.KindAck))
		s.elect(2)
		s.expectTrickle(3)
	}, farBehindAt40)
}

func TestFarFollowerThatCommitNeedsIsFedAtFullSpeed(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(3)
		s.longHistory()
		s.restart(3)
		s.expectTrickle(3)
		s.kill(2)
		began := s.now
		s.recover()
		s.expect(s.now-began < 2000*ms, "commit took %v", s.now-began)
	}, farBehindAt40)
}

func TestNewLeaderCountsOnNoSilentVoterToSpareAFarFollower(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(3)
		s.longHistory()
		s.block(sentTo(3), hasEntries)
		s.restart(3)
		s.runFor(time.Second)
		s.isolate(1)
		s.filters, s.free = s.filters[:1], true
		s.until("n2 leads", func() bool { return s.leader() == 2 })
		began := s.now
		s.save(2)
		s.expect(s.now-began < 100*ms, "commit took %v", s.now-began)
	}, farBehindAt40)
}
