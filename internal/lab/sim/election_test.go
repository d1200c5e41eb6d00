package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// cut stops all that the first nodes send to the second, and closes no connection.
func (s *stage) cut(from, to set) {
	for id := range from.ids() {
		s.severed[id] |= to
	}
}

// expectNewLeader demands that the next term's leader commits within the limit, and that nobody else stands.
func (s *stage) expectNewLeader(limit time.Duration) {
	asks, began, term := s.record(kind(consensus.KindAskVote)), s.now, s.held.term
	s.until("a new leader commits", func() bool { return s.held.term > term })
	s.expect(s.now-began <= limit, "a new leader took %v to commit", s.now-began)
	for _, ask := range asks.caught {
		s.expect(ask.from == s.leader()-1 && ask.Term == term+1, "%s stood in term %d", nameOf(ask.from), ask.Term)
	}
}

func sevenMachines(w *weather) { w.machines = 7 }

// The deaf still hear each other, so they hold the best logs.
func TestDeafVotersDelayNoElection(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(10 * ms)
		s.runFor(time.Second)
		s.cut(nodes(4, 5, 6, 7), nodes(1, 2, 3))
		// The acks on their way, a timeout and a beat, the resignation, and three round trips.
		s.expectNewLeader(90*ms + 550*ms + 90*ms + 3*180*ms + 60*ms)
	}, sevenMachines)
}

func TestVotersThatReachNoQuorumDelayNoElection(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.isolate(1)
		s.sever(nodes(2), nodes(3, 6, 7))
		s.sever(nodes(3), nodes(4, 5))
		s.expectNewLeader(90*ms + 500*ms + 3*180*ms + 60*ms)
	}, sevenMachines)
}

// After a long outage the order of campaigns is gone, and one node's return makes them all electable at once.
func TestOutageEndsWithoutASplitVote(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.kill(1, 4, 5)
		withheld := s.block(sentBy(7), kind(consensus.KindAskPreVote, consensus.KindPreVote)) // as if it were unconfirmed
		s.runFor(2 * time.Second)
		withheld.lifted = true
		s.expectNewLeader(25*ms + 90*ms + 2*180*ms + 25*ms)
	}, sevenMachines)
}

func TestStartDoesNotWaitForVotersThatHaveLongHadNoLeader(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		s.free = true
		s.kill(1, 2, 3, 4)
		s.runFor(time.Second)
		s.restart(1)
		s.expectNewLeader(50 * ms)
	}, sevenMachines)
}

// The others may be about to elect a leader, who can confirm the start whatever has happened to its disk and its counter.
func TestStartWaitsForVotersThatHaveJustLostTheirLeader(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		s.runFor(time.Second)
		s.restart(1)
		s.runFor(400 * ms)
		s.expect(!s.node(1).status.Confirmed, "n1 trusts its own disk")
	}, sevenMachines)
}

func TestLeaderThatResignedStandsOnceItHearsAQuorum(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.free = true
		s.kill(3)
		s.isolate(1)
		s.write(1) // so only n1 can win
		s.until("n1 resigns", func() bool { return !s.node(1).status.Leads })
		s.heal()
		s.expectNewLeader(50 * ms)
	})
}

func TestCampaignStandsInForALostResignation(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.free = true
		s.block(kind(consensus.KindResign))
		unheard := s.block(sentTo(1))
		s.until("n1 resigns", func() bool { return !s.node(1).status.Leads })
		s.release(unheard)
		s.expectNewLeader(50 * ms)
	})
}

// Only n3 can win, and it has missed a term.
func TestCampaignGoesOnInTheTermThatItLearnsOf(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		place(s, []int{0, 1, 2}, func(int, int) time.Duration { return 90 * ms })
		s.runFor(10 * time.Second)
		s.block(sentTo(2), hasEntries)
		s.save(1)
		s.kill(1)
		s.runFor(200 * ms)
		s.forge(1, 2, replica.Message{Kind: consensus.KindOutdated, Term: s.held.term + 1})
		s.filters, s.free = nil, true
		s.until("n3 learns the term", func() bool { return s.node(3).status.Term > s.held.term })
		began := s.now
		s.until("n3 leads", func() bool { return s.leader() == 3 })
		s.expect(s.now-began < 2*180*ms+10*ms, "it took %v", s.now-began)
	})
}

// Each has the other's pre-vote before it knows how far away that one is.
func TestStartsOnUnmeasuredLinksSplitNoVote(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(1, 2, 3)
		place(s, []int{0, 1, 2}, func(int, int) time.Duration { return 90 * ms })
		s.settle()
		s.free = true
		s.restart(2, 3)
		s.expectNewLeader(270*ms + 3*180*ms + 20*ms)
	}, func(w *weather) { w.timing.OwnDiskWait = ms })
}

// The better campaign starts late, and waits for n7, which never answers. The worse must wait for longer still.
func TestWorseCampaignOutwaitsTheBetter(t *testing.T) {
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.block(sentBy(7), kind(consensus.KindPreVote))
		late := s.block(sentBy(2), kind(consensus.KindAskPreVote))
		s.block(sentBy(4, 5, 6), kind(consensus.KindAskPreVote))
		s.kill(1)
		s.runFor(130 * ms)
		late.lifted = true
		s.expectNewLeader(25*ms + 230*ms + 3*180*ms + 20*ms)
	}, sevenMachines)
}

func TestLeavingLeaderFirstServesTheWritesThatWaitedForItsElection(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 90 * ms })
		s.block(kind(consensus.KindTakeLead))
		s.decide(1, 4, 5, 6)
		s.until("n2 holds the joint certificate", func() bool { return s.held.next != 0 && s.node(2).status.Commit == s.held.size })
		s.kill(1)
		s.filters = nil
		s.elect(2)
		s.runFor(2 * 180 * ms) // for a distant client to hear of it, and send
		s.save(2)
		s.awaitSet(4, 5, 6)
	})
}

// If it took writes again, the heir would end its term with too short a log to win the next.
func TestLeaderWaitsForAnHeirThatItInvitedLate(t *testing.T) {
	effort.Medium(t)
	storyAtBothVersions(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(10 * ms)
		s.runFor(time.Second)
		s.machine(1).syncDelay = time.Hour
		s.until("n1 takes no more writes", func() bool { return s.node(1).tip.writtenAt < epoch.Add(s.now-20*ms) })
		undrained := s.tamper(withoutSignatures, kind(consensus.KindAck))
		s.runFor(950 * ms) // of the 1,150 that it allows
		undrained.lifted = true
		// A beat, the acks, the invitation to n2, and three round trips.
		s.expectNewLeader(50*ms + 90*ms + 90*ms + 3*180*ms + 20*ms)
	}, sevenMachines)
}

func TestCampaignAsksOverANewLinkAtOnce(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.kill(1)
		asks := s.block(sentBy(2), sentTo(3), kind(consensus.KindAskPreVote))
		s.until("n2 asks", func() bool { return len(asks.caught) == 1 })
		s.linkUp(s.node(2), s.node(3))
		s.runFor(ms)
		s.expect(len(asks.caught) == 2, "n2 has asked %d times", len(asks.caught))
	})
}

// n2 comes first in the order. The others would wait for it while it stores its vote.
func TestVoterWithASlowDiskCampaignsLast(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.free = true
		s.machine(2).syncDelay = time.Second
		s.save(1)
		s.runFor(400 * ms)
		s.kill(1)
		s.expectNewLeader(50 * ms)
	})
}
