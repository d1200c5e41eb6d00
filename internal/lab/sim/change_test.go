package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// CCF #5973.
func TestBug14RetireesGoSilentAndTheLeaderDiesBeforeItsSuccessorsLearn(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		write := s.save(1)
		s.tamper(func(l letter) {
			if l.Certificate != nil && l.Certificate.Set == 1 {
				withoutCertificate(l)
			}
		}, sentTo(4, 5, 6))
		s.decide(1, 4, 5, 6)
		s.until("the retirees erase their keys", func() bool { return s.counts["keys erased"] == 3 })
		s.kill(1, 2, 3, s.leader())
		s.recover(write)
	})
}

// CCF #3167.
func TestBug15LaggingNodeVotesForACandidateThatItDoesNotKnow(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.isolate(3)
		s.decide(1, 3, 4, 5)
		s.awaitSet(3, 4, 5)
		write := s.save(s.leader())
		s.kill(1, 2, s.leader())
		s.expect(s.node(3).tip.voters() == nodes(1, 2, 3), "n3 knows nothing of the change")
		s.recover(write)
	})
}

// CCF #7334.
func TestBug16NodeRemovedWhileCutOffDisruptsNobody(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.free = true
		s.isolate(5)
		s.decide(1, 1, 2, 3, 4)
		s.awaitSet(1, 2, 3, 4)
		s.severed[4] = 0 // it can talk, but not hear
		s.runFor(3 * time.Second)
		s.heal()
		s.until("n5 learns that it is retired", func() bool { return s.machine(5).erased })
		s.expect(s.counts["elections"] == 1 && s.node(1).status.Leads, "n1 leads throughout")
	})
}

// strandTransition has n1 append a transition to the target that reaches only the given joiner.
func strandTransition(s *stage, joiner int, target ...int) {
	s.block(sentBy(1), carries(entry.KindTransition), func(l letter) bool { return l.to != joiner-1 })
	s.decide(1, target...)
	s.until("the joiner holds the transition", func() bool { return s.node(joiner).tip.next != 0 })
	s.isolate(1, joiner)
}

// CCF #3087.
func TestBug16NodeWhoseAdditionWasRolledBackDisruptsNobody(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		strandTransition(s, 4, 1, 2, 3, 4)
		s.elect(2)
		s.save(2)
		s.free, s.severed[3] = true, 0 // n4 takes itself for a voter, and can talk
		s.runFor(3 * time.Second)
		s.expect(s.node(4).status.Role == consensus.PreCandidate && s.counts["elections"] == 2, "n2 leads throughout")
		s.recover()
		s.awaitSet(1, 2, 3, 4)
		s.expect(s.counts["transitions rolled back"] > 0, "the first transition is dropped, and the change is made again")
	})
}

// Ongaro, 2015.
func TestBug17SuccessiveLeadersCannotBeginDifferentChanges(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		strandTransition(s, 4, 1, 2, 3, 4)
		blind := s.tamper(withoutSignatures)
		s.elect(2)
		s.decide(2, 1, 2, 3, 5)
		s.runFor(time.Second)
		s.expect(s.node(2).tip.next == 0, "n2 begins nothing without a certificate of its own term")
		blind.lifted = true
		s.awaitSet(1, 2, 3, 5)
		write := s.save(2)
		s.heal()
		s.isolate(1, 3, 4)
		s.expect(!s.wins(1), "n1's change can no longer win")
		s.recover(write)
	})
}

// Fabric #4066. n2 is the heir. From afar it ends the term long after the last signatures have arrived, and from the
// others' distance just after. From nearby it does so before, and n1 must get its receipts as a follower.
func TestBug18RemovedLeaderAnswersItsClientsAndTheChangeCompletes(t *testing.T) {
	const others = 5 * ms // something is always in flight
	for toHeir, late := range map[time.Duration]time.Duration{4 * others: 0, others: 0, others / 5: 2 * others} {
		t.Run(toHeir.String(), func(t *testing.T) {
			storyAtBothVersions(t, 5, func(s *stage) {
				s.distance[0] = [maxMachines]time.Duration{0, toHeir, others, others, others}
				s.load(2 * ms)
				s.decide(1, 2, 3, 4)
				s.until("n1 stops leading", func() bool { return !s.node(1).status.Leads })
				old := s.node(1)
				size, root := old.ledger.Size(), old.ledger.Root()
				if late > 0 {
					s.runFor(late)
				}
				kept, err := old.ledger.RootAt(size)
				s.expect(old.status.Commit >= size && err == nil && kept == root, "n1 has a receipt for all that it took: commit %d of %d", old.status.Commit, size)
				s.awaitSet(2, 3, 4)
				s.expect(s.leader() == 2, "n2 was the heir")
			})
		})
	}
}

// Fabric #3992.
func TestBug19NodeRemovedWhileOfflineCannotBeAddedAgain(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.kill(5)
		s.decide(1, 1, 2, 3, 4)
		s.until("the transition begins", func() bool { return s.node(1).tip.next != 0 })
		s.expect(!s.vote(s.node(1), nodes(1, 2, 3, 4, 5)), "a leaving node cannot be kept")
		s.awaitSet(1, 2, 3, 4)
		s.expect(!s.vote(s.node(1), nodes(1, 2, 3, 4, 5)), "a retired node cannot come back")
		s.restart(5)
		s.until("n5 learns that it is retired", func() bool { return s.node(5).status.Retired })
		s.settle()
		fed := s.record(sentTo(5), kind(consensus.KindAppend))
		s.save(1)
		s.settle()
		s.expect(len(fed.caught) == 0, "and then it is left alone")
	})
}

// Fabric #3562.
func TestBug20DeadNodeOfThreeCanBeReplaced(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(3)
		s.decide(1, 1, 2, 4)
		s.awaitSet(1, 2, 4)
		s.kill(2)
		s.save(1)
	})
}

// CCF #778.
func TestBug21ReplacementJoinsAtARetiredNodesAddress(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.decide(1, 1, 2, 3, 4)
		s.awaitSet(1, 2, 3, 4)
		action, c := s.consortium.ChangeNodes([]string{"n6"}, nil), s.consortium
		admission := &action.Nodes.Add[0]
		admission.Address = c.Node("n5").Admission.Address
		*admission, _ = admission.Sign(c.Genesis.ID(), c.Member(c.Node("n6").Owner).Governance)
		s.expect(s.pass(s.node(1), action), "the vote passes")
		s.awaitSet(1, 2, 3, 4, 6)
	})
}

// Fabric #4875.
func TestBug22NoCredentialOfANodeExpires(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		for _, m := range s.machines {
			m.skew = 50 * 365 * 24 * time.Hour
		}
		s.restart(1, 2, 3)
		s.recover()
		s.decide(s.leader(), 1, 2, 3, 4) // on a report signed fifty years ago
		s.awaitSet(1, 2, 3, 4)
	}, longWrong)
}

// A vote retires three of seven under load, and a fault strikes at each step of the change.
func TestThreeOfSevenRetireWhileTheLeaderFails(t *testing.T) {
	effort.Medium(t)
	target := []int{4, 5, 6, 7}
	some := func(s *stage, passes func(*process) bool) bool {
		return s.where(func(m *machine) bool { return m.process != nil && passes(m.process) }) != 0
	}
	steps := []struct {
		name    string
		reached func(s *stage) bool
	}{
		{"vote appended", func(*stage) bool { return true }},
		{"vote committed", func(s *stage) bool {
			return some(s, func(p *process) bool { return p.status.Leads && p.status.Commit == p.tip.size })
		}},
		{"transition appended", func(s *stage) bool { return len(s.transitions) > 0 }},
		{"transition certifiable", func(s *stage) bool { return s.top.next != 0 }},
		{"transition committed", func(s *stage) bool { return s.held.next != 0 }},
		{"new set campaigns", func(s *stage) bool {
			return s.counts["handovers"] > 0 || some(s, func(p *process) bool { return p.status.Role == consensus.Candidate })
		}},
		{"handover appended", func(s *stage) bool { return s.counts["handovers"] > 0 }},
		{"handover committed", func(s *stage) bool { return s.held.current == nodes(target...) }},
		{"key erased", func(s *stage) bool { return s.counts["keys erased"] > 0 }},
	}
	faults := []struct {
		name       string
		strike     func(s *stage, leader int)
		majorities bool // both stay up
	}{
		{"killed", func(s *stage, n int) { s.crash(s.machine(n), true) }, true},
		{"paused", func(s *stage, n int) { s.pause(s.machine(n), 900*ms) }, true},
		{"cut off", func(s *stage, n int) { s.isolate(n) }, true},
		{"retirees and n4 split off", func(s *stage, _ int) { s.isolate(1, 2, 3, 4) }, false},
	}
	for _, leader := range []int{1, 4} {
		for _, step := range steps {
			for _, fault := range faults {
				t.Run(fmt.Sprintf("n%d leads/%s/%s", leader, step.name, fault.name), func(t *testing.T) {
					storyAtBothVersions(t, 7, func(s *stage) {
						if leader != 1 {
							s.elect(leader)
						}
						s.free = true
						write, longestWait := s.save(leader), s.load(50*ms)
						s.decide(leader, target...)
						s.until(step.name, func() bool { return step.reached(s) })
						fault.strike(s, cmp.Or(s.leader(), leader))
						s.runFor(1200 * ms)
						s.expect(!fault.majorities || longestWait() < time.Second, "a write waited %v", longestWait())
						s.recover(write)
						if leader := s.node(s.leader()); setOfVoters(leader.state.Roster().Intended()) != nodes(target...) {
							s.expect(step.name == "vote appended", "only a vote that was never committed may be lost")
							s.decide(s.leader(), target...)
						}
						s.awaitSet(target...)
					}, func(w *weather) { w.machines = 7 })
				})
			}
		}
	}
}

func TestAllNodesAreReplacedWithoutAPause(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.free = true
		first, longestWait := s.save(1), s.load(10*ms)
		for _, target := range [][]int{{4, 5, 6}, {7, 8, 9}} {
			s.decide(s.leader(), target...)
			s.awaitSet(target...)
		}
		s.recover(first)
		s.expect(longestWait() < 100*ms, "a write waited %v", longestWait())
	})
}

func TestLeavingLeaderPassesOverAnHeirThatCannotWin(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.free = true
		s.block(sentBy(4), sentTo(2, 3, 5, 6)) // n4 is first in line, and reaches only the leader
		longestWait := s.load(10 * ms)
		s.decide(1, 4, 5, 6)
		s.awaitSet(4, 5, 6)
		s.expect(s.held.term == 2 && longestWait() < 100*ms, "it took %d terms, and a write waited %v", s.held.term, longestWait())
	})
}

func TestTransitionWaitsForEveryJoiner(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(5)
		s.decide(1, 1, 2, 3, 4, 5)
		s.runFor(time.Second)
		s.expect(s.node(1).status.Waiting == "n5 to start and catch up", "it says why: %q", s.node(1).status.Waiting)

		// n5 holds the whole log, but is not confirmed, and could not come back from its own disk.
		unheard := s.tamper(func(l letter) { l.Nonce = entry.Nonce{} }, sentBy(5))
		s.restart(5)
		s.runFor(time.Second)
		s.expect(s.node(5).tip == s.held && len(s.transitions) == 0, "an unconfirmed joiner has not caught up")
		unheard.lifted = true
		s.awaitSet(1, 2, 3, 4, 5)
	})
}

func TestTransitionWaitsForAMajorityWithTheWholeHistory(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		holes := s.tamper(func(l letter) { l.Whole = false }, sentBy(4, 5))
		s.decide(1, 1, 4, 5)
		s.runFor(time.Second)
		s.expect(len(s.transitions) == 0, "one whole copy in three is too few")
		holes.lifted = true
		s.awaitSet(1, 4, 5)
	})
}

func TestOutsidersNeitherSignNorElect(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.decide(1, 1, 2, 3)
		s.awaitSet(1, 2, 3)
		s.isolate(1)
		write := s.write(1)
		leader := s.node(1)
		checkpoint := entry.Checkpoint{Size: leader.tip.size, Root: leader.ledger.Root(), Set: 1}
		for i, signer := range s.consortium.Certify(checkpoint, "n4", "n5", "n6").Signers {
			s.forge(4+i, 1, replica.Message{
				Kind: consensus.KindAck, Term: leader.status.Term, Size: checkpoint.Size, Confirmed: true,
				Signatures: []consensus.Signed{{Size: checkpoint.Size, Signer: signer}},
			})
		}
		s.settle()
		s.expect(!s.committedAt(1, write), "retired and unknown nodes commit nothing")

		s.isolate(2)
		asks := s.record(kind(consensus.KindAskVote))
		s.stand(2)
		s.settle()
		for _, n := range []int{4, 5, 6} {
			s.forge(n, 2, replica.Message{Kind: consensus.KindVote, Term: asks.caught[0].Term, Nonce: asks.caught[0].Nonce})
		}
		s.settle()
		s.expect(!s.node(2).status.Leads, "and elect nobody")
	})
}

func TestObserverFollowsAndServesReadsButNeverVotes(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		action := s.consortium.ChangeNodes([]string{"n4"}, nil)
		action.Nodes.Observe, action.Nodes.Add = action.Nodes.Add, nil
		s.expect(s.pass(s.node(1), action), "the vote passes")
		s.settle()
		write := s.save(1)
		s.expect(s.answers(4) && s.committedAt(4, write), "the observer answers with the write")
		s.kill(2, 3)
		write = s.write(1)
		s.settle()
		s.expect(!s.holds(4, write) && !s.committedAt(1, write), "it sees nothing uncommitted, and helps commit nothing")
	})
}
