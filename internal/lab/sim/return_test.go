package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

func TestSpoiledNodesCountForNothingUntilTheyHaveCaughtUp(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		s.free = true
		old := s.machine(4).disk.clone()
		s.isolate(5, 6, 7)
		write := s.save(1)
		s.isolate(1) // the only node that will still hold it
		s.restore(2, emptyImage())
		s.restore(3, emptyImage())
		s.restore(4, old)
		ballots := s.record(sentBy(2, 3, 4), kind(consensus.KindPreVote, consensus.KindVote, consensus.KindAskPreVote, consensus.KindAskVote))
		s.runFor(3 * time.Second)
		s.expect(!s.wins(5), "six of seven are up, and elect nobody")
		s.expect(len(ballots.caught) == 0 && !s.answers(2) && !s.answers(4), "the three cast no vote, and give no answer")
		s.recover(write)
		s.expect(s.answers(2) && s.answers(4), "now they do")
	})
}

func TestAllLosePowerAndResumeByThemselves(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		s.free = true
		write := s.save(1)
		s.write(1)
		for _, m := range s.machines {
			s.crash(m, false)
		}
		s.restart(1, 2, 3, 4, 5, 6, 7)
		began := s.now
		s.recover(write)
		s.expect(s.now-began < 200*ms, "they took %v", s.now-began)
	})
}

// forgetful leaves a write on n1 and n2 alone, and then gives n2 a disk from before it.
func forgetful(s *stage) *entry.Request {
	old := s.machine(2).disk.clone()
	s.isolate(3)
	for range 3 {
		s.save(1)
	}
	write := s.save(1)
	s.isolate(2)
	s.restore(2, old)
	return write
}

func TestHalfCaughtUpNodeDoesNotPassForWhole(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		write := forgetful(s)
		limit := s.node(2).tip.size + 2
		s.block(sentTo(2), hasEntries, func(l letter) bool { return l.Size >= limit })
		s.isolate(3)
		s.settle()
		s.expect(s.node(2).synced.size == limit && !s.holds(2, write), "n2 has synced a part")
		s.isolate(1)
		s.restart(2)
		s.expect(!s.wins(3), "it still does not count")
		s.recover(write)
	}, oneUnitPerMessage)
}

func TestOnlyItsOwnNonceConfirmsAStart(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		old := s.machine(2).disk.clone()
		s.isolate(3)
		early := s.record(sentTo(2), kind(consensus.KindAppend))
		s.save(1)
		s.settle()
		early.lifted = true
		write := s.save(1)
		s.isolate(1)
		s.restore(2, old)
		s.release(early) // entries and a certificate of the leader's term, but from before this start
		s.settle()
		s.expect(!s.node(2).status.Confirmed && !s.wins(3), "n2 does not count")
		s.recover(write)
	})
}

func TestCounterSurvivesThePowerLossBeforeARestore(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		write := forgetful(s)
		s.isolate(1)
		s.expect(!s.wins(3), "the counter shows that n2's disk is old")
		s.recover(write)
	})
}

func TestDiskOfAnEarlierStartIsOldWhateverItsSyncCount(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		// This copy is a sync ahead of the counter, which a crash kept from advancing.
		before := s.machine(2).disk.clone()
		s.isolate(3)
		s.write(1)
		s.until("n2 syncs", func() bool { return s.node(2).synced == s.node(1).tip })
		s.kill(2)
		ahead := s.machine(2).disk.clone()

		s.block(sentTo(2), kind(consensus.KindAppend))
		s.restore(2, before)
		s.until("n2 stamps its disk", func() bool { return s.node(2).stamped })
		s.restore(2, ahead)
		s.runFor(time.Second)
		s.expect(!s.node(2).status.Confirmed, "the copy is from before the last start")
	})
}

func TestMissingCounterLeavesOnlyTheOthers(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.isolate(2)
		s.kill(2)
		s.machine(2).platform = vfs.NewCrashableMem()
		s.restart(2)
		s.runFor(2 * time.Second)
		s.expect(!s.node(2).status.Confirmed, "n2 cannot trust its disk")
		s.recover()
	})
}

func TestNodeWaitsForTheOthersWhileTheyCanConfirmIt(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		slow := s.block(sentTo(2), hasEntries)
		s.restart(2)
		s.runFor(2 * time.Second)
		s.expect(!s.node(2).status.Confirmed, "its disk and counter might have been restored together")
		slow.lifted = true
		s.settle()
		s.expect(s.node(2).status.Confirmed, "catching up confirms it")
	})
}

func TestUnconfirmedNodesKeepNoLeaderInPlace(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.free = true
		s.restore(2, emptyImage())
		s.block(sentTo(2), hasEntries) // n2 stays unconfirmed
		s.block(sentBy(1), sentTo(4, 5))
		s.block(sentBy(4, 5), sentTo(1))
		s.until("the majority without n1 elects a leader", func() bool { return s.leader() > 2 })
	})
}

func TestVoteCountsOnlyForTheStartThatAskedForIt(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(1)
		votes := s.block(kind(consensus.KindVote))
		s.stand(2)
		s.settle()
		vote := votes.caught[0]
		vote.Nonce[15]++
		s.deliver(0, vote)
		s.settle()
		s.expect(!s.node(2).status.Leads, "n2 ignores a vote for another start")
	})
}

func TestLeaderThatLostEveryoneLeadsAgainAsSoonAsTheyAreBack(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.free = true
		s.runFor(2 * time.Second)
		s.crash(s.machine(4), false)
		s.crash(s.machine(5), false)
		s.isolate(1)
		write := s.write(1) // so no other node can get its vote
		s.until("n1 gives up", func() bool { return !s.node(1).status.Leads })
		began := s.now
		s.recover(write)
		s.expect(s.now-began < time.Second, "a bare majority took %v", s.now-began)
	})
}

func TestNodeFarBehindCommitsAsItCatchesUp(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(3)
		for range 60 {
			s.save(1)
		}
		s.restart(3)
		var longestTail uint64
		s.until("n3 catches up", func() bool {
			status := s.node(3).status
			longestTail = max(longestTail, status.Size-status.Commit)
			return status.Confirmed
		})
		s.expect(s.counts["fetches from the ledger"] > 0 && longestTail < 20, "it held %d uncommitted entries", longestTail)
	}, func(w *weather) { w.limits.MessageBytes = 600 })
}

func TestMinorityThatRestartsWaitsForTheOthers(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		s.block(sentTo(5, 6, 7), kind(consensus.KindAppend))
		s.restart(5, 6, 7)
		s.runFor(400 * ms)
		s.expect(!s.node(5).status.Confirmed, "four of seven can still commit, so n5 does not hurry to trust its disk")
	})
}

func TestLeaderWithoutTheWholeHistoryPassesTheLead(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(3)
		for range 20 {
			s.save(1)
		}
		s.input(s.node(1), s.node(1).AskSnapshot)
		s.settle()
		base, err := s.node(1).ledger.Base(s.machine(1).disk.store.Snapshots()[0])
		must(err)
		s.withholdHistory = true
		s.install(s.machine(3), s.machine(1), base)
		s.settle()
		s.elect(3)
		s.expect(!s.node(3).ledger.Whole(), "n3 cannot tell a resend of an old write from a conflict")
		s.expect(s.runUntil(500*ms, func() bool { return s.leader() == 1 || s.leader() == 2 }), "a whole node takes over")

		s.free = true
		s.input(s.node(s.leader()), s.node(s.leader()).PassLead)
		s.runFor(time.Second)
		s.expect(s.counts["elections"] == 4 && s.leader() != 3, "and n3 is passed over as an heir")
	})
}

func TestLeaderWithAHoleFeedsAFollowerThatHoldsItUncommitted(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(3)
		uninformed := s.tamper(withoutCertificate, sentTo(2))
		for range 20 {
			s.save(1)
		}
		s.input(s.node(1), s.node(1).AskSnapshot)
		s.settle()
		base, err := s.node(1).ledger.Base(s.machine(1).disk.store.Snapshots()[0])
		must(err)
		s.install(s.machine(3), s.machine(1), base)
		s.withholdHistory = true
		s.settle()
		s.kill(1)
		uninformed.lifted = true
		commit := s.node(2).status.Commit
		s.tamper(func(l letter) { l.Size = commit }, kind(consensus.KindVote)) // as when the logs end in different terms
		s.elect(3)
		s.expect(commit < s.node(3).ledger.Missing()[0].End, "n2 vouches only for a part that ends within n3's hole")
		s.until("n3 commits in its own term", func() bool { return s.held.term == s.node(3).status.Term })
	})
}

func TestJoinerFarBehindStartsFromASnapshot(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		first := s.save(1)
		for range 30 {
			s.save(1)
		}
		s.distance[0][3] = 50 * ms // the log alone would take long
		s.decide(1, 1, 2, 4)
		s.awaitSet(1, 2, 4)
		s.until("n4 fills in the history", s.node(4).ledger.Whole)
		s.expect(s.counts["snapshots installed"] == 1, "it took one snapshot, not %d", s.counts["snapshots installed"])
		s.kill(1)
		s.recover(first)
	}, func(w *weather) { w.limits.SnapshotLag, w.limits.MessageBytes, w.limits.WindowBytes = 40, 1, 1 })
}
