package sim

import (
	"io"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
)

func atVersion3(w *weather) { w.version3 = true }

// switchAtRandom founds the ledger before proved elections. From a random moment on, the members vote for those at each
// leader whose log lacks that vote, so it is often dropped with an uncommitted tail.
func switchAtRandom(w *world) {
	w.consortium = founding{w.weather.plan[0].size(), true}.consortium()
	w.after(w.upTo(w.weather.length*5/4), func() {
		w.repeat(w.weather.voteGap/4, func() bool {
			for _, p := range w.leaders() {
				if !p.state.Roster().ProvesElections() && !p.status.Passing && !w.calm && w.pass(p, governancetest.RaiseVersion) {
					w.count("votes for proved elections")
					w.moment(transition, p.id)
				}
			}
			return !w.calm
		})
	})
}

func TestTheSwitchToProvedElections(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		return run(seed, trace, [][]func(*world){{switchAtRandom}, {switchAtRandom, (*world).spread}, {switchAtRandom, harsher}}[seed/10%3]...)
	}, "votes for proved elections", "progress demanded")
}

func TestTheLeaderPassesTheLeadOnceProvedElectionsAreVotedIn(t *testing.T) {
	story(t, 4, func(s *stage) {
		longestWait := s.load(5 * ms)
		s.expect(s.pass(s.node(1), governancetest.RaiseVersion), "the vote passes")
		s.expect(s.node(1).state.AwaitsElection(), "the vote alone protects nothing")
		s.runFor(500 * ms)
		for n := 1; n <= 4; n++ {
			s.expect(!s.node(n).state.AwaitsElection(), "n%d has an election entry whose certificate covers the vote", n)
		}
		s.expect(s.counts["elections"] == 2 && longestWait() < 20*ms, "%d elections, and a wait of %v", s.counts["elections"], longestWait())
	}, atVersion3)
}

func TestAVoteForProvedElectionsThatIsDroppedBindsNobody(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.isolate(1, 2)
		s.expect(s.pass(s.node(1), governancetest.RaiseVersion), "the vote passes")
		s.settle()
		s.elect(3)
		saved := s.save(3)
		s.recover(saved)
		for r := s.held; r != nil; r = r.parent {
			s.expect(r.kind != entry.KindElection, "the log has %v", r)
		}
	}, atVersion3)
}
