package sim

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
)

// etcd #7331.
func TestBug23NewLeaderAnswersNoReadBeforeItsFirstCommit(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.tamper(withoutCertificate, sentBy(1))
		s.save(1)
		s.settle()
		s.kill(1)
		blind := s.tamper(withoutSignatures)
		s.elect(2)
		s.expect(!s.answers(2), "n2 does not know how much is committed")
		blind.lifted = true
		s.expect(s.answers(2), "now it does")
	})
}

// etcd #20418.
func TestBug24DelayedRepliesConfirmNoLaterRead(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		acks := s.block(sentTo(1), kind(consensus.KindAck))
		s.settle()
		s.isolate(1)
		s.elect(2)
		s.save(2)
		s.read(s.node(1))
		s.release(acks)
		s.expect(!s.answers(1), "replies from before the read do not show that n1 still leads")
		s.recover()
		s.expect(s.answers(1), "the reads move to the new leader")
	})
}

func TestBug24DelayedAnswerServesNoReadOfALaterStart(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		answer := s.block(kind(consensus.KindReadIndex))
		s.read(s.node(3))
		s.settle()
		s.restart(3)
		s.settle()
		s.isolate(3)
		s.save(1)
		s.read(s.node(3)) // the first ticket, again
		s.release(answer)
		s.expect(len(answer.caught) > 0 && !s.answers(3), "n3 ignores the old answer")
	})
}

// CCF #3952.
func TestBug25SessionCannotCrossARollback(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		position := func() uint64 {
			view := s.node(1).state.View()
			defer view.Release()
			return view.Size()
		}
		before := position()
		divergentTail(s)
		s.expect(position() == before, "a stale read at n1 shows nothing of its doomed tail")
		s.recover()
		s.expect(position() == s.held.size && s.counts["truncations"] > 0, "and moves only forward over the rollback")
	})
}

func TestReadsShareRounds(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		asks := s.record(kind(consensus.KindAskRead))
		for range 1000 {
			s.read(s.node(2))
		}
		s.expect(s.answers(2) && len(asks.caught) <= 2, "a thousand reads took %d requests", len(asks.caught))
	})
}

// aheadOfTheLeader has n2 commit a write while n1, the leader, hears no signature or certificate from other regions.
func (s *stage) aheadOfTheLeader() (unheard *filter) {
	threeRegions(s, 80*ms)
	unheard = s.tamper(func(l letter) { l.Signatures, l.Certificate = nil, nil }, sentBy(2, 3, 5, 6), sentTo(1))
	began, request := s.now, s.write(1)
	s.until("n2 commits", func() bool { return s.committedAt(2, request) })
	s.expect(s.now-began < 45*ms, "that took %v, and needs only the way out", s.now-began)
	return unheard
}

func TestReadWaitsForWhatAFollowerHasCommitted(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		unheard := s.aheadOfTheLeader()
		s.expect(!s.answers(1) && !s.answers(4), "the leader's region has not committed that write")
		s.expect(s.answers(2), "n2 has")
		unheard.lifted = true
		s.expect(s.answers(1) && s.answers(4), "a follower's certificate reaches the leader, though it signs no more")
	})
}

func TestReadIndexThatIsDroppedHoldsUpNoRead(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 80*ms)
		s.block(sentBy(1), sentTo(2, 3, 5, 6), hasEntries)
		s.offer(s.node(1), s.newRequest(20))
		answers := s.record(kind(consensus.KindReadIndex))
		s.read(s.node(4))
		s.until("n4 has its index", func() bool { return len(answers.caught) > 0 })
		s.isolate(1, 4, 7)
		s.elect(2)
		s.heal()
		s.until("the read is answered", func() bool { return len(s.node(4).reads) == 0 })
		s.expect(s.node(4).status.Commit < answers.caught[0].Size, "the ledger ends before that index")
	})
}

func TestReadsBehindAStalledCommitDoNotPileUp(t *testing.T) {
	effort.Medium(t)
	storyAtBothVersions(t, 7, func(s *stage) {
		unheard := s.aheadOfTheLeader()
		for range 6000 {
			s.read(s.node(4))
			s.read(s.node(7))
			s.runFor(ms)
		}
		answers := s.record(kind(consensus.KindReadIndex))
		unheard.lifted = true
		s.expect(s.answers(4) && s.answers(7), "the reads go on once the write has committed")
		s.expect(len(answers.caught) < 500, "the leader had kept %d requests", len(answers.caught))
	})
}

// An unconfirmed node may have forgotten a later term, so its answer to a round proves nothing.
func TestWipedNodeConfirmsNoReadOfADeposedLeader(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.isolate(1)
		s.pause(s.machine(1), 3000*ms)
		s.elect(2)
		s.save(2)
		s.isolate(2)
		s.restore(3, emptyImage())
		s.until("n1 wakes", func() bool { return s.running(0) != nil })
		s.expect(s.node(1).status.Leads && !s.answers(1), "n1 still thinks that it leads, and gives no answer")
	})
}
