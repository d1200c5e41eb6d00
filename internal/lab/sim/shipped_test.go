package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// Each numbered test is a bug that another system has shipped, adapted to our rules.

// CCF #4018.
func TestBug01NewNodesCannotElectWithoutTheOldMajority(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.decide(1, 4, 5, 6, 7, 8)
		s.until("the transition begins", func() bool { return s.node(1).tip.next != 0 })
		s.tamper(withoutSignatures)
		s.settle()
		s.isolate(4, 5, 6, 7, 8)
		s.expect(!s.wins(4), "five of eight elect nobody without the old set")
		s.recover()
	})
}

// CCF #3971, and figure 8 of the Raft paper.
func TestBug02RootOfAnEarlierTermIsNotCommittedBySpreading(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.isolate(1, 2)
		write := s.write(1)
		s.settle()
		s.block(sentBy(5), kind(consensus.KindAppend))
		s.elect(5)
		s.settle()

		s.heal()
		s.isolate(5)
		s.until("n1 stops leading", func() bool { return !s.node(1).status.Leads })
		ownRoots := s.block(func(l letter) bool {
			if !carries(entry.KindRoot)(l) {
				return false
			}
			root, err := entry.ParseRoot(l.Entries[len(l.Entries)-1])
			return err == nil && root.Term == l.Term
		})
		s.elect(1)
		s.settle()
		s.expect(s.holds(3, write) && s.holds(4, write) && len(ownRoots.caught) > 0, "the old root entry spreads alone")
		s.expect(!s.committedAt(1, write), "four copies of it commit nothing")

		s.kill(1)
		s.heal()
		s.until("n5 stops leading", func() bool { return !s.node(5).status.Leads })
		s.elect(5)
		s.recover()
		s.expect(!s.holds(3, write), "n5's log wins")
	}, oneUnitPerMessage)
}

// CCF #5674.
func TestBug03DeposedWinnerKeepsWhatItSigned(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.tamper(withoutCertificate)
		s.isolate(3)
		write := s.save(1)
		s.kill(1)
		s.heal()
		s.block(sentBy(2), kind(consensus.KindAppend))
		s.elect(2)
		s.expect(!s.wins(3), "n3 lacks a saved write, and cannot win")
		s.expect(!s.node(2).status.Leads && s.holds(2, write), "n2 is deposed, and still holds it")
		s.recover(write)
	})
}

func TestLongBacklogResumesBeforeWhatWasLost(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.write(1) // It leaves for n3 before the leader hears of the death.
		s.kill(3)
		for range 600 {
			s.save(1)
		}
		rejections := s.record(sentBy(3), kind(consensus.KindAck), func(l letter) bool { return l.Epoch > 0 })
		s.restart(3)
		s.settle()
		s.expect(s.node(1).Peers()[1].Match == s.held.size && len(rejections.caught) == 0, "n3 catches up, and rejects nothing, not %d times", len(rejections.caught))
	})
}

// CCF #5324.
func TestBug04DelayedRejectionMovesNothing(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.isolate(3)
		s.save(1)
		acks := s.record(sentBy(3), kind(consensus.KindAck), func(l letter) bool { return l.Epoch > 0 })
		s.heal()
		s.settle()
		s.expect(len(acks.caught) > 0, "n3 rejects the first append after the gap")
		s.save(1)
		s.settle()

		resent := s.record(sentTo(3), hasEntries)
		s.deliver(0, acks.caught[0])
		s.runFor(ms)
		match := s.node(1).Peers()[1].Match
		s.expect(match == s.held.size && len(resent.caught) == 0, "the leader's record stays at %d, not %d", s.held.size, match)
	})
}

// CCF #5991.
func TestBug05ResendOfMatchingEntriesCutsNothing(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.tamper(withoutCertificate)
		first := s.record(sentTo(2), hasEntries)
		s.save(1)
		first.lifted = true
		second := s.save(1)
		s.settle()
		s.isolate(2)
		s.restart(2) // it forgets how much is known to match
		s.release(first)
		s.settle()
		s.expect(s.holds(2, second) && s.counts["truncations"] == 0, "n2 keeps its suffix")
	})
}

// divergentTail leaves n1 with three writes and a root entry of its own, where the others have
// committed an election entry with its root entry, a write and a root entry. So both logs end with a checkpoint of one size.
func divergentTail(s *stage) (lost *entry.Request) {
	s.isolate(1)
	if lost = s.newRequest(3); s.weather.version3 { // There is no election entry.
		lost = s.newRequest(2)
	}
	_, err := s.propose(s.node(1), lost)
	must(err)
	s.elect(2)
	s.settle()
	s.save(2)
	s.expect(s.node(1).tip.size == s.held.size && s.node(1).tip != s.held, "the logs differ, at the same size")
	return lost
}

// CCF #6001.
func TestBug06DivergentTailIsNotAcknowledged(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		divergentTail(s)
		s.block(sentTo(1), hasEntries)
		acks := s.record(sentBy(1), kind(consensus.KindAck))
		s.heal()
		s.settle()
		s.expect(len(acks.caught) > 0, "n1 answers")
		for _, ack := range acks.caught {
			s.expect(ack.Size <= common(s.node(1).tip, s.held).size && len(ack.Signatures) == 0, "n1 claims only what matches: %+v", ack.Message)
		}
		s.recover()
	})
}

// CCF #8172.
func TestBug07CertificateCommitsOnlyTheTreeThatItNames(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		lost := divergentTail(s)
		leader := s.node(2).status
		s.forge(2, 1, replica.Message{Kind: consensus.KindAppend, Term: leader.Term, Commit: leader.Commit, Certificate: leader.Certificate})
		s.settle()
		s.expect(s.node(1).status.Leader == "n2" && !s.committedAt(1, lost), "n1 commits nothing of its own tail")
		s.recover()
	})
}

// CCF #8094.
func TestBug08NoSecondVoteInATerm(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.kill(1)
		votes := s.block(kind(consensus.KindVote))
		rival := s.block(sentBy(3), kind(consensus.KindAskVote))
		s.stand(3)
		s.stand(2)
		s.settle()
		s.expect(len(votes.caught) == 2 && s.node(2).status.Term == s.node(3).status.Term, "n4 and n5 vote for n2, in n3's term")
		s.restart(4)
		s.runFor(time.Second) // n2 gives up its candidacy, n5 campaigns, and n4 trusts its disk
		s.release(rival)
		s.settle()
		s.expect(len(votes.caught) == 2, "nobody votes again")
		s.recover()
	})
}

// CCF #7618.
func TestBug09FollowerReturnsUnderTheSameLeaderWithUnsignedEntries(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.free = true
		roots := s.block(sentTo(3), carries(entry.KindRoot))
		write, term := s.save(1), s.node(1).status.Term
		s.settle()
		s.isolate(3)
		s.runFor(2 * time.Second)
		s.expect(s.node(3).status.Role == consensus.PreCandidate && s.holds(3, write), "n3 campaigns, and keeps its unsigned tail")
		roots.lifted = true
		s.kill(2)
		s.recover(write)
		s.expect(s.counts["truncations"] == 0 && s.held.term >= term, "it goes on where it was")
	}, oneUnitPerMessage)
}

// CCF #1641.
func TestBug10CommitThatNoFollowerHeardOfSurvives(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.tamper(withoutCertificate)
		s.isolate(4, 5)
		write := s.save(1)
		s.kill(1)
		s.expect(!s.committedAt(2, write) && !s.committedAt(3, write), "no follower knows")
		s.recover(write)
	})
}

// CCF #519.
func TestBug11DiscardedTailLeavesTheDiskTheTreeAndTheState(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		lost := divergentTail(s)
		s.recover()
		s.settle()
		s.isolate(1)
		s.restart(1)
		s.expect(s.node(1).tip == s.held && !s.holds(1, lost), "n1's disk holds the winner's log")
		s.expect(s.node(1).state.Digest() == s.node(2).state.Digest(), "and its state is the winner's")
	})
}

// CCF #3723.
func TestBug12RepairAcrossTermsEndsThoughHeartbeatsOutpaceIt(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.isolate(1)
		s.write(1)
		for _, n := range []int{2, 3, 4, 2, 3} {
			s.elect(n)
			s.save(n)
		}
		s.distance[2][0], s.distance[0][2] = 150*ms, 150*ms // six heartbeats are in flight at once
		sent, missing := s.record(sentTo(1), hasEntries), int(s.held.size-s.node(1).status.Commit)
		s.heal()
		s.expect(s.runUntil(time.Second, func() bool { return s.node(1).tip == s.held }), "n1 is repaired in a few round trips")
		s.expect(len(sent.caught) <= 2*missing, "%d messages for %d entries", len(sent.caught), missing)
	}, oneUnitPerMessage)
}

// etcd #14370.
func TestBug13NoReceiptBeforeAMajorityHasSynced(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.machine(1).syncDelay, s.machine(2).syncDelay = time.Hour, time.Hour
		write := s.write(1)
		s.runFor(400 * ms)
		s.expect(s.holds(2, write) && !s.committedAt(1, write), "three copies, one of them synced, are no commit")
	})
}
