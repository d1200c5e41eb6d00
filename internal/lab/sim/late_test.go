package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// In these stories some links turn slow or lossy, while a majority stays well connected.

// threeNear puts five voters in three regions that are 80 ms apart, with n1 leading beside n4.
func threeNear(s *stage) {
	place(s, []int{0, 1, 2, 0, 1}, func(int, int) time.Duration { return 40 * ms })
	s.free = true
	s.runFor(10 * time.Second)
}

// expectReplaced slows the leader's links under load, and expects another to lead within the limit.
func (s *stage) expectReplaced(extra, limit time.Duration) {
	old := s.leader()
	s.heavyLoad(500 * ms)
	s.lengthen(extra, nodes(old))
	s.heavyLoad(limit)
	s.expect(s.leader() != 0 && s.leader() != old, "n%d leads, %v after the links of n%d gained %v", s.leader(), limit, old, extra)
	s.lengthen(-extra, nodes(old))
}

// The gap in its heartbeats is too short for an election, and a request for a trial would take the slow way.
func TestFollowersReplaceALeaderWhoseWordsComeLate(t *testing.T) {
	for _, extra := range []time.Duration{260 * ms, 320 * ms} {
		t.Run(extra.String(), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				threeNear(s)
				s.expectReplaced(extra, 1100*ms)
			})
		})
	}
}

func TestAThirdLeaderWithinAMinuteIsReplacedAsSoon(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		for range 3 {
			s.expectReplaced(280*ms, 1200*ms)
			s.runFor(4 * time.Second)
		}
	})
}

func TestOneSlowLinkToTheLeaderBringsNoTrial(t *testing.T) {
	story(t, 5, func(s *stage) {
		threeNear(s)
		ballast := s.record(kind(consensus.KindBallast))
		s.heavyLoad(500 * ms)
		s.delay(nodes(1), nodes(2), 280*ms)
		s.heavyLoad(2 * time.Second)
		s.expect(s.counts["elections"] == 1 && len(ballast.caught) == 0, "%d elections, %d pieces of ballast", s.counts["elections"], len(ballast.caught))
	})
}

// Links whose route has grown take no more for a while. So the leader takes no writes, and only a few entries are late.
func TestLeaderWhoseLinksTakeNothingResignsThoughFewEntriesWait(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(2000, 1)
		s.narrowTo(replica.Width{Rate: 400_000}, 2, 3, 4, 5)
		s.load(100 * ms)
		s.runFor(1500 * ms)
		s.expect(s.leader() > 1, "n%d leads", s.leader())
	})
}

// Its links are cold, and take two seconds to carry the load.
func TestANewLeaderDoesNotResignForColdLinks(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.elect(2)
		s.narrowLines(30_000, 2)
		s.heavyLoad(2 * time.Second)
		s.narrowLines(0, 2)
		s.heavyLoad(4 * time.Second)
		s.expect(s.leader() == 2, "n%d leads", s.leader())
	})
}

// The desk holds a member's writes back once a verdict is later than this trip explains.
func TestAFollowerKnowsThePresentTripToItsLeader(t *testing.T) {
	story(t, 5, func(s *stage) {
		threeNear(s)
		s.load(10 * ms)
		for range 3 {
			s.runFor(330 * ms)
			s.lengthen(20*ms, nodes(1))
			s.runFor(330 * ms)
			trip := s.node(2).status.ChosenTrip
			s.expect(trip >= 2*s.distance[0][1], "n2 takes the trip for %v", trip)
		}
		s.expect(s.node(2).status.Reach < 90*ms, "and a majority for %v away", s.node(2).status.Reach)
		s.lengthen(-60*ms, nodes(1))
		s.runFor(time.Second)
		s.expect(s.node(2).status.ChosenTrip < 90*ms, "n2 still takes the trip for %v", s.node(2).status.ChosenTrip)
	})
}

// The leader's neighbours have had its entries, so they hold the longest logs.
func TestLeadLeavesASiteWhoseLineLosesItsEntries(t *testing.T) {
	story(t, 7, func(s *stage) {
		s.tamper(func(l letter) { l.Reach = min(l.Reach, 80*ms) + 80*ms }, kind(consensus.KindAck)) // so the lead stays until then
		twoRegions(s)
		s.free = true
		s.narrowTo(wide)
		s.block(sentBy(1, 2, 3), sentTo(farNodes...), hasEntries)
		longestWait := s.load(10 * ms)
		s.runFor(4 * time.Second)
		s.expect(s.counts["elections"] == 2 && longestWait() < promisedWait, "the lead moved %d times, and a write waited %v", s.counts["elections"]-1, longestWait())
	})
}

// n4 relays. Its links grow slower by steps, so it is never silent.
func TestARelayThatIsSlowerThanItsNeighboursIsReplaced(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.load(10 * ms)
		for range 6 {
			s.lengthen(30*ms, nodes(4))
			s.runFor(200 * ms)
		}
		s.runFor(time.Second)
		began, write := s.now, s.write(1)
		s.until("n7 commits", func() bool { return s.committedAt(7, write) })
		s.expect(s.now-began < 150*ms, "a write took %v", s.now-began)
	})
}

// Half of the voters are needed, and one of them is short of time just as the first trial passes.
func TestATrialThatHasPassedInVainIsMadeAgain(t *testing.T) {
	story(t, 4, func(s *stage) {
		place(s, []int{0, 1, 2, 3}, func(int, int) time.Duration { return 20 * ms })
		s.free = true
		s.runFor(3 * time.Second)
		s.heavyLoad(time.Second)
		s.block(sentBy(1), func(l letter) bool { l.Trial = 0; return false }) // its own requests come too late
		var first *filter
		first = s.tamper(func(letter) { first.lifted = true; s.pause(s.machine(4), 120*ms) }, kind(consensus.KindBallast))
		for to := 1; to < 4; to++ {
			s.bend(0, to, func(since time.Duration) time.Duration { return min(since/2, time.Second) })
		}
		s.heavyLoad(3 * time.Second)
		s.expect(first.lifted && s.leader() > 1, "n%d leads", s.leader())
	})
}
