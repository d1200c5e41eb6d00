package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

// loseLeaderAfterVote has the members retire n2, and kills the leader before any voter has the transition. All are a round trip apart.
func (s *stage) loseLeaderAfterVote(trip time.Duration) {
	place(s, []int{0, 1, 2, 3, 4}, func(int, int) time.Duration { return trip / 2 })
	s.runFor(10 * time.Second)
	s.block(sentBy(1), carries(entry.KindTransition))
	s.decide(1, 1, 3, 4, 5)
	s.runFor(2 * trip)
	s.kill(1)
	s.free = true
}

// If it won, it would have to pass the lead on, and writes would wait for two elections.
func TestAVoterThatIsToRetireGivesWayBeforeTheTransition(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.loseLeaderAfterVote(80 * ms)
		s.awaitSet(1, 3, 4, 5)
		s.expect(s.counts["elections"] == 2, "the lead moved %d times", s.counts["elections"]-1)
	})
}

func TestARetiringVoterThatWinsServesAWhileBeforeItPassesTheLead(t *testing.T) {
	const trip = 80 * ms
	story(t, 5, func(s *stage) {
		s.block(sentBy(3, 4, 5), kind(consensus.KindAskPreVote), func(l letter) bool { return !l.Invited })
		s.loseLeaderAfterVote(trip)
		s.until("n2 leads", func() bool { return s.leader() == 2 })
		won, invitations := s.now, s.record(kind(consensus.KindInvite))
		s.until("it invites an heir", func() bool { return len(invitations.caught) > 0 })
		s.expect(8*trip <= s.now-won && s.now-won < 9*trip, "it did so after %v", s.now-won)
		s.awaitSet(1, 3, 4, 5)
	})
}
