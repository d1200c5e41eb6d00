package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// A leader whose paths to the far voters overflow.

var crowded = replica.Width{Room: 5000, Rate: 1e6 / 8, Crowded: true}

// Pings drown in a path that overflows, while acks ride on its reports. The majority is then no nearer than before.
func TestLeaderGoesByItsLinksWhilePingsGoUnanswered(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.narrowTo(crowded, farNodes...)
		s.block(sentTo(1), kind(consensus.KindPong))
		s.until("n1 has no reach", func() bool { return s.node(1).status.Reach == 0 })
		s.runFor(100 * ms)
		s.expect(s.node(1).status.Leads && s.node(1).status.Room == crowded.Room, "n1 is now %+v", s.node(1).status)
		appends := s.record(sentBy(1), sentTo(2), hasEntries)
		s.load(2 * ms)
		s.runFor(500 * ms)
		s.expect(len(appends.caught) > 2 && len(appends.caught) < 10, "%d rounds in half a second", len(appends.caught))
	})
}

// Answers that wait for lost packets are slow on their way back, and would be under any leader.
func TestLeaderDoesNotTakeACrowdedPathForSlowLinks(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		far := []int{2, 3, 5, 6}
		s.narrowTo(replica.Width{Room: wide.Room, Rate: wide.Rate, Crowded: true}, far...)
		s.load(60 * ms)
		for beat := range 200 {
			for from := range s.all.ids() {
				for to := range s.all.ids() {
					if beat < 2 && regionOf(from) > regionOf(to) {
						s.distance[from][to] += 125 * ms
					}
				}
			}
			s.runFor(50 * ms)
			s.expect(s.node(1).status.Leads && !s.node(1).status.Passing, "n1 gives up the lead")
		}
	}, sevenMachines)
}

// If only the leader's paths are slow, another voter may do better. But the lead moves once at most, and writes go on.
func TestALeaderWhosePathsAloneAreCrowdedOrColdCostsOneElectionAtMost(t *testing.T) {
	far := []int{2, 3, 5, 6}
	for name, slow := range map[string]func(s *stage){
		"crowded": func(s *stage) {
			s.narrowTo(replica.Width{Room: wide.Room, Rate: wide.Rate, Crowded: true}, far...)
			for range 2 {
				for _, n := range far {
					s.distance[n-1][0] += 125 * ms
				}
				s.runFor(50 * ms)
			}
		},
		"cold": func(s *stage) {
			for range 5 {
				for _, n := range far {
					s.distance[0][n-1] += 250 * ms
				}
				s.runFor(100 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 7, func(s *stage) {
				threeRegions(s, 180*ms)
				elections, longestWait := s.counts["elections"], s.load(50*ms)
				slow(s)
				s.runFor(10 * time.Second)
				s.expect(s.counts["elections"] <= elections+1, "%d elections", s.counts["elections"]-elections)
				s.expect(longestWait() < promisedWait, "a write waited %v", longestWait())
			}, sevenMachines)
		})
	}
}

func TestLeaderKeepsTheQueueInItsLinksShort(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		const rate = 1_000_000
		s.narrowTo(replica.Width{Room: wide.Room, Rate: rate}, farNodes...)
		s.load(2 * ms)
		s.runFor(time.Second)
		s.expect(s.node(1).status.Room < rate/6, "there is room for %d bytes", s.node(1).status.Room)
	})
}

// Its clients would otherwise cross the path that keeps it behind.
func TestNodeThatTrailsBehindACrowdedPathAnswersItsClients(t *testing.T) {
	effort.Medium(t)
	t.Run("the link has just grown long", func(t *testing.T) { trailBehindACrowdedPath(t, 3*time.Second) })
	t.Run("it is known to be long", func(t *testing.T) { trailBehindACrowdedPath(t, 11*time.Second) })
}

func trailBehindACrowdedPath(t *testing.T, longFor time.Duration) {
	story(t, 7, func(s *stage) {
		place(s, []int{0, 0, 0, 0, 0, 0, 1}, func(int, int) time.Duration { return 40 * ms })
		s.runFor(longFor)
		s.narrowTo(crowded, 7)
		s.block(sentTo(7), hasEntries)
		s.load(20 * ms)
		s.runFor(6 * time.Second)
		c := s.put(7, 0)
		s.runFor(300 * ms)
		s.expect(c.Excerpt != nil, "n7 has had no excerpt")
	})
}

// On a full path a second copy, for the second that a ping takes, is what makes it overflow.
func TestNewVoterSharesItsRegionsCopyAtOnce(t *testing.T) {
	effort.Medium(t)
	withFarSpare(t, func(s *stage) {
		s.load(5 * ms)
		late := s.block(sentBy(8), kind(consensus.KindAck))
		s.decide(1, 1, 2, 3, 4, 5, 6, 7, 8)
		s.runFor(2200 * ms)
		s.release(late)
		s.awaitSet(1, 2, 3, 4, 5, 6, 7, 8)
		direct := s.record(sentBy(1), sentTo(8), hasEntries)
		s.runFor(time.Second)
		s.expect(len(direct.caught) == 0, "%d appends crossed for n8 alone", len(direct.caught))
	})
}

// No excerpt is of use to it once the set has changed, and its clients would wait until it had caught up.
func TestTransitionWaitsAWhileForAVoterThatTrailsBehindANarrowLink(t *testing.T) {
	effort.Medium(t)
	story(t, 7, func(s *stage) {
		transitions := s.voteBesideATrailingVoter(11 * time.Second)
		s.runFor(29 * time.Second)
		s.expect(len(transitions.caught) == 0, "the transition has begun")
		s.runFor(2 * time.Second)
		s.expect(len(transitions.caught) > 0, "the transition still waits")
	})
}

// The leader takes such a link for a short one for 10 s, and asks for the width of none of those.
func TestTransitionWaitsForAVoterWhoseLinkHasJustGrownLongAndNarrow(t *testing.T) {
	story(t, 7, func(s *stage) {
		transitions := s.voteBesideATrailingVoter(3 * time.Second)
		s.runFor(9 * time.Second)
		s.expect(len(transitions.caught) == 0, "the transition has begun")
	})
}

// voteBesideATrailingVoter has n7 fall behind on a link that has been long for some time, and records the transitions.
func (s *stage) voteBesideATrailingVoter(longFor time.Duration) *filter {
	place(s, []int{0, 0, 0, 0, 0, 0, 1, 0}, func(int, int) time.Duration { return 40 * ms })
	s.runFor(longFor)
	s.narrowTo(crowded, 7)
	s.block(sentTo(7), hasEntries)
	s.load(50 * ms)
	s.runFor(500 * ms)
	transitions := s.record(carries(entry.KindTransition))
	s.decide(1, 1, 2, 3, 4, 5, 6, 7, 8)
	return transitions
}

// It takes a unit in each round trip, which is less than the load.
func TestNodeThatCatchesUpOnALimitedLinkGoesOnAnsweringItsClients(t *testing.T) {
	effort.Medium(t)
	story(t, 7, func(s *stage) {
		place(s, []int{0, 0, 0, 0, 0, 0, 1}, func(int, int) time.Duration { return 40 * ms })
		s.runFor(11 * time.Second)
		s.narrowTo(replica.Width{Room: 1, Rate: 4e6 / 8}, 7)
		cut := s.block(sentTo(7), hasEntries)
		s.load(5 * ms)
		s.runFor(3 * time.Second)
		s.release(cut)
		s.runFor(3 * time.Second)
		c := s.put(7, 0)
		s.runFor(300 * ms)
		s.expect(c.Excerpt != nil, "n7 has had no excerpt")
	}, oneUnitPerMessage)
}

// A wide link's lane holds only milliseconds of a drain, which is less than the leader's workers need to stay busy.
func TestLeaderHeedsTheLaneOfAWideLinkOnlyOnceItIsFull(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		const lane, rate = 1 << 20, 50_000_000
		s.narrowTo(replica.Width{Room: lane, Rate: rate}, farNodes...)
		s.load(2 * ms)
		s.runFor(time.Second)
		s.expect(s.node(1).status.Room > 4*lane, "there is room for only %d bytes", s.node(1).status.Room)
		s.narrowTo(replica.Width{Rate: rate}, farNodes...)
		s.runFor(20 * ms)
		s.expect(s.node(1).status.Room == 0, "behind a full lane there is room for %d bytes", s.node(1).status.Room)
	})
}
