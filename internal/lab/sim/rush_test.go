package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

func backlogged(w *weather) { w.backlog = time.Second }

// fed returns the followers of n1 that hold a write soon after it is saved.
func (s *stage) fed() (followers []int) {
	request := s.save(1)
	s.runFor(20 * ms)
	for n := 2; n <= 7; n++ {
		if s.node(n) != nil && s.holds(n, request) {
			followers = append(followers, n)
		}
	}
	return followers
}

func TestNewLeaderWithABacklogFeedsAQuorumAndOneMoreForAWhile(t *testing.T) {
	story(t, 7, func(s *stage) {
		s.load(5 * ms)
		fed := s.fed()
		s.expect(len(fed) == 4, "%v are fed", fed)
		s.runFor(3 * time.Second)
		s.expect(slices.Equal(s.fed(), fed), "the same are still fed")
		s.runFor(time.Second)
		s.expect(len(s.fed()) == 6, "all are fed, though the backlog lasts")
	}, backlogged)
}

func TestNewLeaderWithNoBacklogFeedsAll(t *testing.T) {
	story(t, 7, func(s *stage) {
		s.load(5 * ms)
		s.expect(len(s.fed()) == 6, "all are fed")
	})
}

func TestRushOutlastsTheLossOfFedVoters(t *testing.T) {
	for name, lose := range map[string]func(*stage, ...int){"killed": (*stage).kill, "silent": (*stage).isolate} {
		t.Run(name, func(t *testing.T) {
			story(t, 7, func(s *stage) {
				longestWait := s.load(5 * ms)
				lose(s, s.fed()[:3]...)
				s.runFor(time.Second)
				s.expect(longestWait() < 350*ms && s.leader() == 1, "writes waited %v, and n%d leads", longestWait(), s.leader())
			}, backlogged)
		})
	}
}

func TestNewLeaderLetsAWipedNodeWaitThoughItKnowsNoCrewYet(t *testing.T) {
	story(t, 5, func(s *stage) {
		for range 3 {
			s.offer(s.node(1), s.newRequest(400))
		}
		s.settle()
		s.kill(1)
		s.restore(3, emptyImage())
		unheard := s.block(sentBy(4, 5), kind(consensus.KindAck))
		s.elect(2)
		s.runFor(100 * ms)
		s.expect(s.node(3).status.Size == 1, "n3 waits, but has %d entries", s.node(3).status.Size)
		s.release(unheard)
		s.recover()
	})
}

// wipedBesideALateVoter has a new leader rush while n3 is empty, and n2, which commit needs, reports no sync.
func (s *stage) wipedBesideALateVoter() {
	for range 3 {
		s.offer(s.node(1), s.newRequest(400))
	}
	s.settle()
	s.tamper(func(l letter) { l.Stored = 0 }, sentBy(2), kind(consensus.KindAck))
	s.restore(3, emptyImage())
	s.load(5 * ms)
}

func TestWipedNodeWaitsInARushWhileANeededVoterIsMerelyLate(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.wipedBesideALateVoter()
		s.runFor(800 * ms)
		s.expect(s.node(3).status.Size == 1, "n3 waits, but has %d entries", s.node(3).status.Size)
		s.runFor(400 * ms)
		s.expect(s.node(3).status.Confirmed, "n3 is fed once n2 has synced nothing for a second")
	}, backlogged)
}

func TestSnapshotPointWaitsForTheEndOfARush(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.load(5 * ms)
		s.input(s.node(2), s.node(2).AskSnapshot)
		s.runFor(3 * time.Second)
		s.expect(len(s.machine(1).disk.store.Snapshots()) == 0, "no snapshot is pinned during the rush")
		s.runFor(1200 * ms)
		s.expect(len(s.machine(1).disk.store.Snapshots()) == 1, "one is pinned after it")
	}, backlogged)
}

func TestRushesThatFollowOneAnotherPutNoSnapshotPointOffForEver(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.machine(2).syncDelay, s.machine(3).syncDelay = 700*ms, 700*ms
		s.load(20 * ms)
		for range 10 {
			s.input(s.node(2), s.node(2).AskSnapshot)
			s.runFor(700 * ms)
		}
		s.expect(len(s.machine(1).disk.store.Snapshots()) > 0, "a snapshot is pinned")
	}, backlogged)
}
