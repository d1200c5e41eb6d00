package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
)

// spares returns the nodes that get only committed entries in the next 30 ms.
func (s *stage) spares() (spares set) {
	sent := s.record(kind(consensus.KindAppend))
	s.runFor(30 * ms)
	sent.lifted = true
	var prompt set
	for _, l := range sent.caught {
		if len(l.Entries) > 0 {
			spares |= nodes(l.to + 1)
			if l.Commit < l.Size+uint64(len(l.Entries)) {
				prompt |= nodes(l.to + 1)
			}
		}
	}
	return spares &^ prompt
}

func (s *stage) expectSpares(numbers ...int) {
	got := s.spares()
	s.expect(got == nodes(numbers...), "the spares are %v, not %v", got, nodes(numbers...))
}

// storyWithSpares begins with seven voters under load.
func storyWithSpares(t *testing.T, script func(s *stage)) {
	t.Helper()
	story(t, 7, func(s *stage) {
		s.load(ms)
		s.runFor(400 * ms)
		s.expectSpares(6, 7)
		script(s)
	})
}

// expectCommitsEvery fails if the leader's commit point ever stands still for longer, in the next 200 ms.
func (s *stage) expectCommitsEvery(limit time.Duration) {
	for end := s.now + 200*ms; s.now < end; {
		was := s.node(1).status.Commit
		s.expect(s.runUntil(limit, func() bool { return s.node(1).status.Commit > was }), "a commit within %v", limit)
	}
}

func TestSparesCommitSoonAfterTheLeader(t *testing.T) {
	storyWithSpares(t, func(s *stage) {
		commit := s.node(1).status.Commit
		s.runFor(10 * ms)
		s.expect(s.node(7).status.Commit >= commit, "n7 has committed what the leader had")
	})
}

func TestOneSilentFollowerCostsNoWaitBesideSpares(t *testing.T) {
	effort.Medium(t)
	storyWithSpares(t, func(s *stage) {
		s.pause(s.machine(2), time.Second)
		s.expectCommitsEvery(4 * ms)
	})
}

func TestSparesStepInWhenCommitStandsStill(t *testing.T) {
	storyWithSpares(t, func(s *stage) {
		for n := 2; n <= 4; n++ {
			s.pause(s.machine(n), time.Second)
		}
		s.expectCommitsEvery(14 * ms)
	})
}

func TestSparesStepInAtOnceWhenLinksClose(t *testing.T) {
	storyWithSpares(t, func(s *stage) {
		s.kill(2, 3, 4)
		s.expectCommitsEvery(4 * ms)
	})
}

func TestFollowersWithSlowDisksBecomeTheSpares(t *testing.T) {
	effort.Medium(t)
	storyWithSpares(t, func(s *stage) {
		s.machine(2).syncDelay, s.machine(3).syncDelay = 4*ms, 4*ms
		s.runFor(400 * ms) // at first commit stalls, and everyone is fed
		s.expectSpares(2, 3)
	})
}

func TestFollowerWithClientsIsNoSpare(t *testing.T) {
	effort.Medium(t)
	storyWithSpares(t, func(s *stage) {
		s.put(7, 0)
		s.runFor(100 * ms)
		s.expectSpares(6)
		s.runFor(time.Second)
		s.expectSpares(6, 7)
	})
}

func TestRefusalsLeaveASpareOne(t *testing.T) {
	storyWithSpares(t, func(s *stage) {
		s.put(1, 0)
		s.runFor(20 * ms)
		for range 3 {
			conflict := s.put(7, 0)
			s.runFor(10 * ms)
			s.expectTold(conflict, toldEarlier)
		}
		s.expectSpares(6, 7)
	})
}

func TestALoneReadLeavesASpareOne(t *testing.T) {
	effort.Medium(t)
	storyWithSpares(t, func(s *stage) {
		s.read(s.node(7))
		s.expectSpares(6, 7)
		s.read(s.node(7))
		s.runFor(20 * ms)
		s.expectSpares(6)
	})
}

func TestAShortStallCostsTheSparesOnlyAMoment(t *testing.T) {
	storyWithSpares(t, func(s *stage) {
		for n := 2; n <= 7; n++ {
			s.pause(s.machine(n), 5*ms)
		}
		s.runFor(40 * ms)
		s.expectSpares(6, 7)
	})
}
