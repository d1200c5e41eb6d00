package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// n1, n2 and n4 are near each other, and so equally near a majority.
func farFromTwo(s *stage) {
	place(s, []int{0, 0, 1, 0, 2}, func(int, int) time.Duration { return 40 * ms })
	s.free = true
}

func (s *stage) askToGiveWay(n int) (err error) {
	p := s.node(n)
	s.input(p, func(now replica.Now) { err = p.GiveWay(now) })
	return err
}

func TestLeadGoesRoundTheVotersThatAreEquallyNear(t *testing.T) {
	const tenure = 20 * time.Second
	story(t, 5, func(s *stage) {
		farFromTwo(s)
		s.runFor(tenure / 2)
		var leaders []int
		for range 5 {
			leaders = append(leaders, s.leader())
			s.runFor(tenure)
		}
		s.expect(slices.Equal(leaders, []int{1, 2, 4, 1, 2}) && s.counts["elections"] == 6, "%v led, by %d elections", leaders, s.counts["elections"])
	}, func(w *weather) { w.timing.Tenure = tenure })
}

func TestLeaderGivesWayToTheNextThatIsAsNear(t *testing.T) {
	story(t, 5, func(s *stage) {
		farFromTwo(s)
		s.runFor(10 * time.Second)
		longestWait := s.load(10 * ms)
		s.expect(errors.Is(s.askToGiveWay(2), consensus.ErrNotLeader), "a follower has nothing to pass")
		must(s.askToGiveWay(1))
		s.runFor(time.Second)
		s.expect(s.leader() == 2 && longestWait() < 30*ms, "n%d leads, and a write waited %v", s.leader(), longestWait())
	})
}

// n1 lies between the others, and is the nearest to a majority by far.
func TestLeaderThatGaveWayDoesNotTakeTheLeadStraightBack(t *testing.T) {
	story(t, 5, func(s *stage) {
		place(s, []int{0, 1, 2, 3, 4}, func(a, _ int) time.Duration { return time.Duration(20+20*min(a, 1)) * ms })
		s.free = true
		s.runFor(10 * time.Second)
		must(s.askToGiveWay(1))
		s.runFor(time.Minute)
		s.expect(s.leader() > 1 && s.counts["elections"] == 2, "n%d leads, after %d elections", s.leader(), s.counts["elections"])
	})
}

func TestLeaderWithNoFitHeirLeadsOn(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(2)
		s.input(s.node(3), s.node(3).PassLead) // it is about to stop
		s.settle()
		s.expect(errors.Is(s.askToGiveWay(1), consensus.ErrNoHeir), "it says that it has no heir")
		s.save(1)
	})
}

func TestWritesGoOnWhileNoHeirHasItsPreVotes(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.block(kind(consensus.KindPreVote))
		longestWait := s.load(10 * ms)
		must(s.askToGiveWay(1))
		s.runFor(time.Second)
		s.expect(s.leader() == 1 && longestWait() <= 10*ms, "n%d leads, and a write waited %v", s.leader(), longestWait())
	})
}

// n1 and n2 are as near to a majority as the others, but farther from n6 and n7.
func TestLeadMovesNearerToTheFarthestRegionAndStillGoesRound(t *testing.T) {
	effort.Medium(t)
	const tenure = time.Minute
	story(t, 7, func(s *stage) {
		place(s, []int{0, 0, 1, 1, 1, 2, 2}, func(a, b int) time.Duration { return []time.Duration{40 * ms, 90 * ms, 80 * ms}[a+b-1] })
		s.free = true
		s.runFor(tenure / 2)
		var leaders []int
		for range 4 {
			leaders = append(leaders, s.leader())
			s.runFor(tenure)
		}
		s.expect(slices.Equal(leaders, []int{3, 4, 5, 1}), "%v led", leaders)
	}, func(w *weather) { w.timing.Tenure = tenure })
}

// n1 is alone in the most central region.
func TestLeadDoesNotGoBackToABadLine(t *testing.T) {
	effort.Long(t)
	story(t, 5, func(s *stage) {
		place(s, []int{0, 1, 1, 2, 2}, func(a, b int) time.Duration { return []time.Duration{40 * ms, 80 * ms, 90 * ms}[a+b-1] })
		s.free = true
		s.runFor(30 * time.Second)
		s.expect(s.leader() == 1, "n%d leads at first", s.leader())
		s.narrowTo(replica.Width{Rate: 1 << 20}, 2, 3, 4, 5)
		s.block(sentBy(1), hasEntries)
		s.load(10 * ms)
		s.runFor(3 * time.Second)
		term := s.node(1).status.Term
		s.expect(!s.node(1).status.Leads, "n1 still leads")
		s.runFor(30 * time.Second)
		s.expect(s.node(1).status.Term == term, "term %d became %d", term, s.node(1).status.Term)
	})
}

func TestLeaderThatIsAskedToGiveWayTriesAgain(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.runFor(2 * time.Second)
		lost := s.block(kind(consensus.KindInvite))
		must(s.askToGiveWay(1))
		s.runFor(time.Second)
		lost.lifted = true
		s.runFor(6 * time.Second)
		s.expect(s.leader() > 1, "n%d leads", s.leader())
	})
}

func TestLeaderGivesWayThoughAllOthersHaveBeenAsked(t *testing.T) {
	for name, firstTryFails := range map[string]bool{"at once": false, "at the second try": true} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.moveLeadTo1()
				elections, lost := s.counts["elections"], s.block(kind(consensus.KindInvite))
				lost.lifted = !firstTryFails
				s.expect(s.askToGiveWay(1) == nil, "n1 takes the request")
				s.runFor(time.Second)
				s.expect(firstTryFails == (s.leader() == 1), "n%d leads after a second", s.leader())
				lost.lifted = true
				s.runFor(time.Minute)
				s.expect(s.leader() > 1 && s.counts["elections"] == elections+1, "n%d leads, after %d elections", s.leader(), s.counts["elections"]-elections)
			})
		})
	}
}
