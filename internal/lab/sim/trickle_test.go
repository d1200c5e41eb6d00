package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
)

// farBehindAt40 makes a node prefer a snapshot to the log that longHistory writes.
func farBehindAt40(w *weather) { w.limits.SnapshotLag, w.limits.MessageBytes = 40, 1 }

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

func TestFarFollowerIsFedAtFullSpeedOnceAnotherDiskHangs(t *testing.T) {
	for _, hung := range []int{1, 2} {
		t.Run(nameOf(hung-1), func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.kill(3)
				s.longHistory()
				s.restart(3)
				s.expectTrickle(3)
				s.machine(hung).syncDelay, s.free = time.Hour, true
				longestWait := s.load(10 * ms)
				s.runFor(4 * time.Second)
				s.expect(longestWait() < promisedWait, "a write waited %v", longestWait())
			}, farBehindAt40)
		})
	}
}

func TestFarFollowerWhoseSnapshotNeverComesCatchesUpByTheLog(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(3)
		s.longHistory()
		s.restart(3)
		s.load(50 * ms) // more than the trickle
		s.runFor(7 * time.Second)
		s.expect(s.node(3).status.Commit+10 > s.held.size, "n3 has %d entries of %d", s.node(3).status.Commit, s.held.size)
	}, farBehindAt40)
}

// fallFarBehindAgain leaves n3 far behind in a process that began with a snapshot.
func (s *stage) fallFarBehindAgain() (missed *filter) {
	s.kill(3)
	s.longHistory()
	s.filters = nil
	s.restart(3)
	s.until("n3 starts from a snapshot", func() bool { return s.counts["snapshots installed"] == 1 })
	s.recover()
	missed = s.block(sentTo(3), hasEntries)
	s.load(10 * ms)
	s.runFor(time.Second)
	return missed
}

func TestNodeThatBeganWithASnapshotGetsTheLogAtFullSpeed(t *testing.T) {
	effort.Medium(t)
	story(t, 3, func(s *stage) {
		s.fallFarBehindAgain().lifted = true
		s.runFor(500 * ms)
		s.expect(s.node(3).status.Commit+10 > s.held.size && s.counts["snapshots installed"] == 1, "n3 has %d entries of %d", s.node(3).status.Commit, s.held.size)
	}, farBehindAt40)
}

func TestNodeTakesASecondSnapshotIfItsLagGrows(t *testing.T) {
	effort.Medium(t)
	story(t, 3, func(s *stage) {
		s.fallFarBehindAgain().lifted = true
		s.line[0][2] = 5000
		s.until("a second snapshot", func() bool { return s.counts["snapshots installed"] == 2 })
	}, farBehindAt40)
}

// n4 has had the deciding vote, and then falls behind without a restart. Its stream flows, but slowly.
func TestTransitionWaitsForAJoinerThatHasFallenBehind(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(5)
		s.decide(1, 1, 2, 4, 5)
		s.runFor(time.Second)
		missed := s.block(sentTo(4), hasEntries)
		for range 300 {
			s.save(1)
		}
		s.restart(5)
		s.runFor(time.Second)
		s.line[0][3], missed.lifted = 40_000, true
		s.until("the transition begins", func() bool { return s.node(1).tip.next != 0 })
		s.expect(s.node(4).status.Size+10 > s.node(1).status.Size, "n4 has %d entries of %d", s.node(4).status.Size, s.node(1).status.Size)
	}, func(w *weather) { w.limits.WindowBytes, w.limits.MessageBytes = 1000, 400 })
}
