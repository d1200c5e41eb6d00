package sim

import (
	"io"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
)

func atVersion3(w *weather) { w.version3 = true }

// storyAtBothVersions is for a rule of safety. A network runs version 3 until its members vote, and marks can hide that a rule of it is broken.
func storyAtBothVersions(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	t.Parallel()
	t.Run("version 3", func(t *testing.T) { perform(t, founders, ledByN1(script), append(changes, atVersion3)...) })
	t.Run("newest version", func(t *testing.T) { perform(t, founders, ledByN1(script), changes...) })
}

func stayAtVersion3(w *world) { w.consortium = founding{w.weather.plan[0].size(), 3}.consortium() }

func TestSeedsAtVersion3(t *testing.T) {
	effort.Long(t)
	for name, change := range map[string]func(*world){
		"plain": func(*world) {}, "in regions": (*world).spread, "harsher": harsher,
		"cut short": cutAllShort, "put back": putWholeDisksBack, "moved disks": upgradeMovedDisks,
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, func(seed uint64, trace io.Writer) Result { return run(seed, trace, stayAtVersion3, change) }, "elections")
		})
	}
}

// switchAtRandom founds the ledger before proved elections. From a random moment on, the members vote for those at each
// leader whose log lacks that vote, so it is often dropped with an uncommitted tail.
func switchAtRandom(w *world) {
	stayAtVersion3(w)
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
		besides := []func(*world){func(*world) {}, (*world).spread, harsher, cutAllShort, putWholeDisksBack, upgradeMovedDisks}
		return run(seed, trace, switchAtRandom, besides[seed/10%uint64(len(besides))])
	}, "votes for proved elections", "votes before the stamp", "progress demanded")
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

// The followers get two election entries at once, and only the first has a certificate that covers the vote.
func TestALiarsSecondElectionEntryDoesNotUndoTheSwitch(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.save(1)
		s.settle()
		before := entriesOf(s.node(1).tip)
		s.faulty = nodes(1)
		s.tamper(withoutCertificate, sentBy(1))
		s.block(sentBy(1), kind(consensus.KindInvite, consensus.KindTakeLead, consensus.KindSignatures))
		s.expect(s.pass(s.node(1), governancetest.RaiseVersion), "the vote passes")
		s.settle()
		log := s.turnLiar()()
		s.filters = nil
		must(log.elect(2, s.votesFor(log, 2, 2, 3, 4)))
		s.expect(!log.state.AwaitsElection(), "the ledger is protected")
		log.roots = nil // so it finds no certificate
		must(log.elect(3, s.votesFor(log, 3, 2, 3, 4)))
		s.tellStory(log, 1, 2, 3, 4)
		branch := s.newTale(0, before)
		must(branch.seal(4))
		s.tellStory(branch, 1, 2, 3, 4)
		s.expect(s.records[log.tree.Root()].certified && s.holdsTale(2, log), "n2 keeps what it has helped to certify")
	}, atVersion3)
}
