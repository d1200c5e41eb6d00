package sim

import (
	"strings"
	"testing"
	"time"
)

// keepApart cuts the links among some nodes, as a firewall would that admits only the others.
func (s *stage) keepApart(numbers ...int) {
	for id := range nodes(numbers...).ids() {
		s.severed[id] = nodes(numbers...) &^ setOf(id)
	}
}

func TestNoTransitionBeginsToNodesThatCannotReachEachOther(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.free = true
		s.keepApart(4, 5, 6)
		s.decide(1, 4, 5, 6)
		s.runFor(5 * time.Second)
		s.expect(len(s.transitions) == 0 && s.writesWithin(promisedWait), "the old set goes on alone")
		waiting := s.node(1).status.Waiting
		s.expect(strings.HasPrefix(waiting, "n4, n5, n6 to reach"), "the leader says that it waits for %q", waiting)
		s.heal()
		s.awaitSet(4, 5, 6)
	})
}

func TestNoTransitionBeginsToPresentVotersThatCannotReachEachOther(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		s.keepApart(3, 4, 5)
		s.runFor(2 * time.Second)
		s.decide(1, 3, 4, 5)
		s.runFor(5 * time.Second)
		s.expect(len(s.transitions) == 0 && s.writesWithin(promisedWait), "the old set goes on alone")
	})
}

func TestALeavingLeaderGoesOnWhileNoHeirCouldWin(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.free = true
		s.decide(1, 4, 5, 6)
		s.until("the transition begins", func() bool { return len(s.transitions) > 0 })
		s.keepApart(4, 5, 6)
		s.runFor(100 * ms)
		s.expect(s.writesWithin(promisedWait), "both sets commit under n1")
		s.heal()
		s.awaitSet(4, 5, 6)
	})
}

func TestALeavingLeaderInvitesAnUnfitHeirIfTheFitOneCannotWin(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.free = true
		s.severed[3], s.severed[4], s.severed[5] = nodes(5, 6), nodes(4), nodes(4) // n4 reaches neither n5 nor n6
		s.machine(5).syncDelay, s.machine(6).syncDelay = 300*ms, 300*ms            // while they copy the ledger
		s.decide(1, 4, 5, 6)
		s.until("the transition begins", func() bool { return len(s.transitions) > 0 })
		s.machine(5).syncDelay, s.machine(6).syncDelay = 0, 0
		s.runFor(time.Second)
		s.expect(s.writesWithin(promisedWait), "n1, n2, n3, n5 and n6 are majorities of both sets, and commit a write")
	})
}
