package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
)

// Elections during a transition, among voters of which some lack its entry.

// stallTransition has the leader append a transition that reaches all voters but the lagging, and cannot commit.
func (s *stage) stallTransition(target, lagging set) {
	leader := s.node(s.leader())
	begun := func(letter) bool { return leader.tip.next != 0 }
	s.block(func(l letter) bool { return lagging.has(l.to) }, carries(entry.KindTransition))
	s.tamper(withoutSignatures, begun)
	s.expect(s.vote(leader, target), "the vote for %v passes", target)
	s.until("the transition spreads", func() bool {
		ahead := s.where(func(m *machine) bool { return m.process.tip == leader.tip })
		return leader.tip.next != 0 && leader.tip.voters()&^lagging&^ahead == 0
	})
	s.runFor(5 * ms)
}

// Three voters are up, and a winner needs them all. The two with the transition split a vote. By the old
// set alone, which is all that the third knows, the one that leaves comes first.
func TestVoterThatLacksATransitionRanksCandidatesAsTheyDo(t *testing.T) {
	for _, c := range []struct {
		name                           string
		target                         set
		leader, leaves, stays, lagging int
	}{
		{"a joiner lags", nodes(3, 4, 5), 1, 2, 3, 4},
		{"a joiner stands", nodes(2, 3, 4), 3, 1, 4, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			storyAtBothVersions(t, 3, func(s *stage) {
				place(s, []int{0, 1, 2, 3, 4}, func(int, int) time.Duration { return 90 * ms })
				if c.leader != 1 {
					s.elect(c.leader)
				}
				s.runFor(10 * time.Second)
				s.stallTransition(c.target, nodes(c.lagging))
				s.kill(c.leader, 5)
				s.filters = nil
				s.runFor(time.Second)
				s.splitVote(c.leaves, c.stays)
				s.expectRerunWonBy(c.stays)
			})
		})
	}
}

// splitVote has two nodes stand at once, and frees all campaigns once their requests have arrived.
func (s *stage) splitVote(a, b int) {
	s.stand(a)
	s.stand(b)
	s.runFor(100 * ms)
	s.free = true
}

// expectRerunWonBy allows for the voters' wait for a winner, and for pre-votes, votes and signatures 180 ms apart.
func (s *stage) expectRerunWonBy(n int) {
	split, began := s.node(n).status.Term, s.now
	s.until("a new leader commits", func() bool { return s.held.term >= split })
	s.expect(s.held.term == split+1 && s.leader() == n, "n%d wins term %d, and the split was in term %d", s.leader(), s.held.term, split)
	s.expect(s.now-began <= 305*ms+90*ms+2*180*ms+40*ms, "it took %v", s.now-began)
}

func TestCrashInTransition(t *testing.T) { playSeeds(t, runInTransition, "elections") }

// Two neighbours lack the transition. The one candidate that has it is far away, and is no voter in their logs.
func TestVotersWaitLongEnoughForADistantJoiner(t *testing.T) {
	if result := runInTransition(7015202, nil); result.Violation != nil || result.Recovery > time.Second {
		t.Errorf("the first write took %v: %v", result.Recovery, result.Violation)
	}
}

// runInTransition kills the leader, and all others but a bare majority of each set, while a transition
// has reached only some. In half of the runs those are cut off from each other first, and so fall out of their order.
func runInTransition(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	plan := oneOf(random,
		[2]set{nodes(1, 2, 3), nodes(2, 3, 4)}, [2]set{nodes(1, 2, 3), nodes(3, 4, 5)},
		[2]set{nodes(1, 2, 3, 4, 5), nodes(3, 4, 5)}, [2]set{nodes(1, 2, 3, 4, 5), nodes(2, 3, 4, 5, 6)},
		[2]set{nodes(1, 2, 3, 4, 5, 6, 7), nodes(4, 5, 6, 7)})
	s := newStage(plan[0].size(), random, trace, func(w *weather) { w.machines = (plan[0] | plan[1]).size() })
	s.free = true
	s.drawRegions()
	violation := catch(func() {
		s.found()
		s.runFor(1500*ms + s.upTo(time.Second))
		s.until("a leader", func() bool { return s.leader() != 0 })
		if s.chance(0.7) {
			s.elect(s.pick(plan[0]&^nodes(s.leader())) + 1)
			s.runFor(500 * ms)
		}
		leader := nodes(s.leader())
		s.stallTransition(plan[1], s.subset()&^leader)
		core, _ := s.pickCore(s.all &^ leader)
		for id := range (s.all &^ core).ids() {
			s.kill(id + 1)
		}
		if s.chance(0.5) {
			s.cut(core, core)
			s.runFor(s.upTo(time.Second))
		}
		s.filters = nil
		s.heal()
		began := s.now
		s.keepWriting()
		s.until("a write commits", func() bool { return s.held.writtenAt > epoch.Add(began) })
		s.timeRecovery(began)
		if n := s.leader(); s.held.next != 0 && n != 0 && !plan[1].has(n-1) {
			s.count("leaving voters elected")
		}
		s.until("the transition ends", func() bool { return s.held.next == 0 })
	})
	return s.result(violation)
}

// drawRegions puts the machines in three regions: all 180 ms apart, or at mixed distances.
func (s *stage) drawRegions() {
	if s.chance(0.5) {
		s.spread()
	} else {
		place(s, []int{0, 1, 2, 0, 1, 2, 0}, func(int, int) time.Duration { return 90 * ms })
	}
}
