package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// Elections among voters that each hear only some of the others.

// sever cuts the links between two groups, both ways.
func (s *stage) sever(a, b set) {
	s.cut(a, b)
	s.cut(b, a)
}

// hideRivals leaves n2 and n3 a bare majority each, which share n6 and n7. The first of those is beside n3.
func (s *stage) hideRivals() {
	s.isolate(1)
	s.sever(nodes(2), nodes(3, 4))
	s.sever(nodes(5), nodes(3, 4, 6, 7))
}

func TestVotersThatCannotHearEachOtherCampaignInOrder(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		asks := s.record(kind(consensus.KindAskPreVote), sentBy(2, 3), sentTo(7))
		s.hideRivals()
		s.until("one of them asks", func() bool { return len(asks.caught) > 0 })
		s.runFor(5 * ms)
		s.expect(len(asks.caught) == 1 && asks.caught[0].from == 1, "n2 asks first, and alone")
	}, sevenMachines)
}

func TestCandidatesThatCannotHearEachOtherSplitOnlyOneVote(t *testing.T) {
	for _, lag := range []time.Duration{5 * ms, 40 * ms, 80 * ms} {
		t.Run(lag.String(), func(t *testing.T) {
			story(t, 7, func(s *stage) {
				threeRegions(s, 180*ms)
				s.free = false
				s.hideRivals()
				s.runFor(time.Second)
				s.stand(2)
				s.runFor(lag)
				s.stand(3)
				s.runFor(100*ms - lag)
				s.free = true
				split := s.node(2).status.Term
				asks := s.record(kind(consensus.KindAskVote))
				// The voters wait for a winner and give their pre-votes. Then come votes and signatures.
				s.expect(s.runUntil(305*ms+90*ms+2*180*ms+40*ms, func() bool { return s.held.term >= split }), "a new leader commits in time")
				s.expect(s.held.term == split+1, "term %d has a leader, and the split was in term %d", s.held.term, split)
				s.expect(!slices.ContainsFunc(asks.caught, sentBy(3)), "n3 does not stand again")
			}, sevenMachines)
		})
	}
}

// n2 needs n7, which is 180 ms away, beside n3. Only n6 can hold n3 back. It is near to all, so by its own
// distances it would let n3 go just before n2 stands again.
func TestVoterInTheMiddleHoldsTheWorseCandidateBackLongEnough(t *testing.T) {
	for lag := 45 * ms; lag < 90*ms; lag += 5 * ms {
		t.Run(lag.String(), func(t *testing.T) {
			story(t, 7, func(s *stage) {
				place(s, []int{1, 0, 2, 2, 0, 1, 2}, func(a, b int) time.Duration { return []time.Duration{40 * ms, 90 * ms}[b-a-1] })
				s.runFor(10 * time.Second)
				s.block(sentBy(1, 4, 5, 6, 7), kind(consensus.KindAskPreVote))
				s.cut(nodes(1), nodes(2, 5))
				s.sever(nodes(2, 5), nodes(3, 4))
				s.runFor(2 * time.Second)
				s.stand(2)
				s.runFor(lag)
				s.stand(3)
				s.runFor(50 * ms)
				s.free = true
				s.expectRerunWonBy(2)
			}, sevenMachines)
		})
	}
}

// n4 and n6 hear the leader to the last, and so hold the best logs. Only n6 can win.
func TestVoterThatHeardAFailingLeaderKnowsThatItCannotWin(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(10 * ms)
		s.runFor(time.Second)
		s.sever(nodes(1, 4), nodes(2, 3, 5, 7))
		asks := s.record(kind(consensus.KindAskPreVote), sentBy(4))
		s.until("a new leader", func() bool { return s.leader() > 1 })
		s.expect(len(asks.caught) == 0, "n4 has asked for pre-votes")
	}, sevenMachines)
}

// n2 has met n3 as a candidate, and then misses the news that it has won.
func TestLoserDoesNotDeposeAWinnerThatItCannotHear(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.kill(1)
		s.block(sentBy(2), kind(consensus.KindAskVote), func(l letter) bool { return l.Term == s.held.term+1 && l.to != 2 })
		s.block(sentBy(3), sentTo(2), kind(consensus.KindAppend))
		s.stand(2)
		s.stand(3)
		s.free = true
		term := s.node(3).status.Term
		s.runFor(time.Second)
		s.expect(s.leader() == 3 && s.node(3).status.Term == term, "n3 keeps the lead")
	})
}

// n2 has the best log and refuses its vote, but n3 wins without it.
func TestVoterThatRefusesACandidateLetsItFinish(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.free = false
		s.block(sentBy(1), sentTo(3, 4, 5, 6, 7), hasEntries)
		s.write(1)
		s.runFor(100 * ms)
		s.kill(1)
		s.runFor(time.Second)
		s.block(sentBy(3, 4, 5, 6, 7), kind(consensus.KindAskPreVote))
		late := s.block(sentBy(3), sentTo(4, 5, 7), kind(consensus.KindAskVote))
		s.block(sentBy(3), sentTo(2), kind(consensus.KindPreVote))
		s.stand(3)
		s.free = true
		term := s.node(3).status.Term
		given := s.record(sentBy(4, 7), sentTo(2), kind(consensus.KindPreVote), func(l letter) bool { return l.AskedTerm == term })
		s.until("n2 is about to have its pre-votes", func() bool { return len(given.caught) == 2 })
		s.release(late)
		s.runFor(time.Second)
		s.expect(s.held.term == term, "term %d has a leader, and n3 stood in term %d", s.held.term, term)
	}, sevenMachines)
}

// Their pings are answered steadily, and so late that none of them could keep the lead.
func TestVotersBehindVerySlowLinksStayOutOfElections(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.delay(nodes(1, 2, 3), nodes(4, 5, 6, 7), 520*ms)
		s.block(sentBy(4, 5, 6, 7), kind(consensus.KindAskPreVote)) // so the election stays open
		s.runFor(3 * time.Second)
		asks := s.record(sentBy(1, 2, 3), kind(consensus.KindAskPreVote, consensus.KindAskVote))
		s.runFor(3 * time.Second)
		s.expect(len(asks.caught) == 0, "they still campaign")
	}, sevenMachines)
}

func TestRandomCuts(t *testing.T) { playSeeds(t, runWithCuts, "elections") }

// leaderUnderLoad founds the network, leaves it idle for up to a second more than settling, and starts a load.
// It returns the node that then leads.
func (s *stage) leaderUnderLoad(settling time.Duration) int {
	s.found()
	s.runFor(settling + s.upTo(time.Second))
	s.load(60 * ms)
	s.runFor(300 * ms)
	s.until("a leader", func() bool { return s.leader() != 0 })
	return s.leader()
}

// runWithCuts has the leader and two others of seven voters lose many of their links: both ways, or
// each way by itself. The other four stay connected.
func runWithCuts(seed uint64, trace io.Writer) Result {
	s := newStage(7, rand.New(rand.NewPCG(seed, 1)), trace, sevenMachines)
	s.free = true
	s.drawRegions()
	violation := catch(func() {
		failing := nodes(s.leaderUnderLoad(1500 * ms))
		for failing.size() < 3 {
			failing |= setOf(s.pick(s.all &^ failing))
		}
		oneWay := s.chance(0.5)
		for id := range failing.ids() {
			for other := range (s.all &^ setOf(id)).ids() {
				if !oneWay && s.chance(0.6) {
					s.sever(setOf(id), setOf(other))
				}
				if oneWay && s.chance(0.4) {
					s.cut(setOf(id), setOf(other))
				}
				if oneWay && s.chance(0.4) {
					s.cut(setOf(other), setOf(id))
				}
			}
		}
		s.logf("cut links %v", s.severed[:7])
		began := s.now
		s.until("a write commits", func() bool { return s.held.writtenAt > epoch.Add(began) })
		s.timeRecovery(began)
	})
	return s.result(violation)
}

// The new leader needs a voter that neither of its neighbours reaches.
func TestAVoterThatARelayHasMissedIsSentThoseEntriesDirectly(t *testing.T) {
	if violation := runWithCuts(82000000, nil).Violation; violation != nil {
		t.Error(violation)
	}
}

// n2 gets entries through n5. If it answered, the leader would take it for a relay again, and for part of its quorum.
func TestVoterThatHearsOnlyARelayDoesNotKeepALeaderInPlace(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 60*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.cut(nodes(1), nodes(2, 3))
		s.cut(nodes(6, 7), nodes(1))
		s.expect(s.runUntil(60*ms+550*ms, func() bool { return !s.node(1).status.Leads }), "n1 resigns after a round trip, a timeout and a beat")
	}, sevenMachines)
}

func TestLeaderWhoseEntriesDoNotArriveResigns(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.block(sentBy(1), hasEntries)
		s.timeWrites(3 * time.Second)
		s.expect(s.leader() > 1, "n%d leads", s.leader())
	}, sevenMachines)
}
