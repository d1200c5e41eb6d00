package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/intake"
)

// turnLiar stops the honest program of n1, which leads, and returns a function that makes copies of its log.
func (s *stage) turnLiar() (copyOfLog func() *tale) {
	s.faulty = nodes(1)
	s.pause(s.machine(1), time.Hour)
	log := entriesOf(s.node(1).tip)
	return func() *tale { return s.newTale(0, log) }
}

// tellStory adds a write and a root entry to a log so many times, and sends it to some nodes.
func (s *stage) tellStory(t *tale, roots int, audience ...int) *tale {
	for range roots {
		must(t.write().seal(t.last.Term))
	}
	for _, n := range audience {
		t.tell(s.node(n), t.last.Term)
	}
	s.runFor(10 * ms)
	return t
}

// votesFor has n1 ask some voters for their votes on a log. Nobody else hears from them meanwhile.
func (s *stage) votesFor(log *tale, term uint64, voters ...int) (votes []entry.Vote) {
	answers := s.block(sentBy(voters...))
	for _, n := range voters {
		s.forge(1, n, consensus.Message{
			Kind: consensus.KindAskVote, Term: term, Traits: consensus.Said | consensus.Proved, LastTerm: term, Size: log.size(), Tree: log.tree.Root(),
		})
	}
	s.runFor(5 * ms)
	answers.lifted = true
	for _, l := range answers.caught {
		if l.Kind == consensus.KindVote {
			votes = append(votes, entry.Vote{Node: nameOf(l.from), Mark: l.Mark, Signature: l.Signature})
		}
	}
	s.expect(len(votes) == len(voters), "%v vote", voters)
	return votes
}

func (s *stage) holdsTale(n int, t *tale) bool {
	r := s.records[t.tree.Root()]
	return r != nil && s.node(n).tip.holds(r)
}

func TestWritesGoOnAfterALiarsTwoStories(t *testing.T) {
	for name, test := range map[string]struct {
		voters, roots int
		audiences     [][]int
	}{
		"one for each voter":            {4, 1, [][]int{{2}, {3}, {4}}},
		"one voter hears none":          {4, 1, [][]int{{2}, {3}}},
		"one can be certified":          {4, 1, [][]int{{2, 3}, {4}}},
		"longer than one question":      {4, 300, [][]int{{2}, {3}}},
		"twelve voters in two halves":   {12, 3, [][]int{{2, 3, 4, 5, 6, 7}, {8, 9, 10, 11, 12}}},
		"twelve voters, one hears none": {12, 3, [][]int{{2, 3, 4, 5, 6}, {8, 9, 10, 11, 12}}},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, test.voters, func(s *stage) {
				saved := s.save(1)
				s.settle()
				log := s.turnLiar()
				for _, audience := range test.audiences {
					s.tellStory(log(), test.roots, audience...)
				}
				s.kill(1)
				s.free = true
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.recover(saved)
			}, func(w *weather) { w.machines = test.voters })
		})
	}
}

func TestAProvedLiarGetsNoVotes(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		s.tellStory(log(), 1, 2)
		s.tellStory(log(), 1, 3)
		s.kill(1)
		s.recover()
		s.restart(1)
		s.recover()
		s.free = false
		s.expect(!s.wins(1), "n1 loses, though its log is as good as any")
	})
}

// The liar comes first in the order of campaigns.
func TestNoCampaignGivesWayToAProvedLiar(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		s.tellStory(log(), 1, 2)
		s.tellStory(log(), 1, 3)
		s.kill(1)
		s.recover()
		s.restart(1)
		s.recover()
		s.runFor(3 * time.Second)
		s.kill(s.leader())
		began := s.now
		s.until("another node leads", func() bool { return s.leader() > 1 })
		s.expect(s.now-began < 50*ms, "the election took %v", s.now-began)
	})
}

// The liar's signature and those of n2 and n3 make a certificate, which only the liar knows.
func TestALiarAndHalfOfTheOthersDisownNothing(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		certified := s.tellStory(log(), 1, 2, 3)
		s.tellStory(log(), 1, 4)
		s.kill(1)
		s.block(kind(consensus.KindAskVote))
		s.free = true
		s.runFor(2 * time.Second)
		s.expect(s.counts["checkpoints disowned"] > 0 && s.holdsTale(2, certified), "n4 disowns it, and n2 keeps it")
		s.recover()
		s.expect(s.holdsTale(4, certified), "it commits")
	})
}

func TestAVoterSignsNoLiarsCheckpointThatItHasDisowned(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		first := s.tellStory(log(), 1, 2)
		s.tellStory(log(), 1, 4)
		s.block(kind(consensus.KindAskPreVote), func(letter) bool { return s.counts["two stories proved"] > 0 })
		s.block(sentBy(3), kind(consensus.KindAskPreVote))
		s.free = true
		s.until("n2 drops the first story", func() bool { return !s.holdsTale(2, first) })
		s.forge(1, 3, consensus.Message{Kind: consensus.KindAppend, Term: first.last.Term})
		s.tellStory(first, 0, 3)
		s.settle()
		s.expect(!s.records[first.tree.Root()].certified, "n3 does not complete its certificate")
		s.kill(1)
		s.recover()
	})
}

func TestALiarThatClaimsTheLeadStripsNoLog(t *testing.T) {
	for name, withRoot := range map[string]bool{"by writes alone": false, "by a root entry without an election": true} {
		t.Run(name, func(t *testing.T) {
			story(t, 4, func(s *stage) {
				log := s.turnLiar()
				certified, rival := s.tellStory(log(), 1, 2, 3), log().write()
				var more [][]byte
				if withRoot {
					more = append(more, rival.rootEntry(2).Root.Entry())
				}
				for n := 2; n <= 4; n++ {
					rival.tell(s.node(n), 2, more...)
				}
				s.settle()
				s.expect(s.holdsTale(2, certified) && s.holdsTale(3, certified), "the signers keep what they have signed")
				s.kill(1)
				s.recover()
			})
		})
	}
}

// By its length, the log of n4 is the best. But it lacks a checkpoint that the others have signed.
func TestALiarsUnsignedTailHoldsUpNoElection(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		certified := s.tellStory(log(), 1, 2, 3)
		s.tellStory(log().write().write().write(), 0, 4)
		s.kill(1)
		s.recover()
		s.expect(s.holdsTale(4, certified), "the checkpoint commits")
	})
}

func TestAVerdictOnALiarsOtherStoryIsNotTold(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		told, other := s.tellStory(log(), 1), log()
		s.delayForward = func(from int, m *intake.Message, _ func()) bool {
			for _, f := range m.Forwards {
				at := intake.Point{Term: told.last.Term, Size: told.size(), Root: told.tree.Root()}
				s.forward(0, from, &intake.Message{At: at, Verdicts: []intake.Verdict{{ID: f.ID, Before: told.size() - 2}}})
			}
			return len(m.Forwards) > 0
		}
		call := s.put(2, 0)
		s.runFor(5 * ms)
		s.tellStory(other, 2, 2, 3, 4)
		s.forge(1, 2, consensus.Message{Kind: consensus.KindAppend, Term: other.last.Term, Certificate: other.certificate()})
		s.runFor(5 * ms)
		s.expect(s.node(2).status.Commit == other.size() && call.told == nil, "n2 commits the other story, and does not say that the write is saved")
	})
}

// emptyAndVouched restarts a node on an empty disk, and waits until it goes by its counter.
func (s *stage) emptyAndVouched(n int) {
	s.kill(n)
	s.machine(n).disk = emptyImage()
	s.vouch(n)
	s.restart(n)
	s.runFor(time.Second)
}

func TestALiarsOtherStoryDoesNotConfirmANodeThatHasLostItsLog(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		certified := s.tellStory(log(), 1, 2, 3)
		s.emptyAndVouched(2)
		rival := s.tellStory(log(), 2, 2, 4)
		s.expect(s.holdsTale(2, rival) && !s.node(2).status.Confirmed, "n2 takes the longer story, and does not count with it")
		s.kill(1)
		s.free = true
		s.runFor(time.Second)
		s.expect(s.leader() == 0 || s.holdsTale(s.leader(), certified), "nobody leads without the certified story")
	})
}

// Before the vote for version 4, a term needs no election entry.
func TestALiarsBranchFromBeforeTheSwitchDoesNotConfirmANodeThatHasLostItsLog(t *testing.T) {
	story(t, 4, func(s *stage) {
		before := entriesOf(s.node(1).tip)
		s.expect(s.pass(s.node(1), governancetest.RaiseVersion), "the vote passes")
		s.until("the ledger is protected", func() bool { return s.leader() > 1 && !s.node(s.leader()).state.AwaitsElection() })
		s.save(s.leader())
		s.settle()
		s.faulty = nodes(1)
		s.kill(1, 3, 4)
		s.emptyAndVouched(2)
		branch := s.newTale(0, before)
		must(branch.seal(100))
		s.tellStory(branch, 1, 2)
		s.expect(s.holdsTale(2, branch) && !s.node(2).status.Confirmed, "n2 takes the branch, and does not count with it")
	}, atVersion3)
}

// n1 is left with a root entry of term 2, and the winner of term 3 has a long tail of term 1 that n1 lacks.
func TestATailIsSwappedForOneThatIsLargerThanTheWindow(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.isolate(1, 2)
		var tail []*entry.Request
		for range 40 {
			tail = append(tail, s.write(1))
			s.runFor(2 * ms)
		}
		s.block(sentBy(5), kind(consensus.KindAppend))
		s.elect(5)
		s.settle()
		own := s.node(5).tip
		s.isolate(5)
		s.until("n1 stops leading", func() bool { return !s.node(1).status.Leads })
		s.elect(1)
		s.settle()
		s.kill(2, 3) // so that the leader needs n5
		last := s.block(sentTo(5), carries(entry.KindElection))
		acks := s.record(sentBy(5), kind(consensus.KindAck))
		s.heal()
		s.until("all that precedes the election entry is sent", func() bool { return len(last.caught) > 0 })
		s.runFor(5 * ms)
		s.expect(s.node(5).tip == own && acks.caught[len(acks.caught)-1].Stored > own.size+40, "n5 keeps its tail, and acknowledges what it holds aside")
		s.recover(tail...)
	}, oneUnitPerMessage, func(w *weather) { w.limits.WindowBytes = 2000 })
}

func TestAVoterTakesNoSecondStoryOfALiarsTerm(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		first := s.tellStory(log(), 1, 2, 3)
		s.restart(2) // it no longer knows how much of its log is the leader's
		s.until("n2 counts", func() bool { return s.node(2).stamped })
		s.tellStory(log(), 2, 2, 4)
		s.expect(s.holdsTale(2, first), "n2 keeps the first story")
	})
}

// n2 votes, forgets that with its counter, and then signs more in the earlier term.
func TestALiarCannotUseAnOldVoteForAnotherLog(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.faulty = nodes(1)
		old := s.votesFor(s.newTale(0, entriesOf(s.node(1).tip)), 2, 2)
		s.machine(2).platform = vfs.NewCrashableMem()
		s.restore(2, emptyImage())
		s.until("n2 counts", func() bool { return s.node(2).stamped })
		s.block(sentTo(4), kind(consensus.KindAppend))
		s.save(1)
		short := s.newTale(0, entriesOf(s.node(4).tip))
		s.expect(short.elect(2, append(old, s.votesFor(short, 2, 4)...)) != nil, "a log without the saved write is not elected")
	})
}

func TestALiarStopsNoNodeWithATrueCertificate(t *testing.T) {
	for name, mislead := range map[string]func(m *consensus.Message) (first consensus.Message){
		"its term has not begun": func(m *consensus.Message) consensus.Message {
			m.Term--
			return *m
		},
		"a message ends within a unit": func(m *consensus.Message) consensus.Message {
			first := *m
			first.Entries, first.Certificate = m.Entries[:1], nil
			m.Size, m.Entries = m.Size+1, m.Entries[1:]
			return first
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 4, func(s *stage) {
				s.isolate(4)
				s.elect(2)
				s.save(2)
				before, leader := s.node(4).status, s.node(2)
				entries, err := leader.ledger.Read(before.Size, leader.status.Commit, 1<<20)
				must(err)
				m := consensus.Message{
					Kind: consensus.KindAppend, Term: leader.status.Term, Size: before.Size, Tree: before.Certificate.Root,
					Entries: entries, Certificate: leader.status.Certificate,
				}
				s.forge(1, 4, mislead(&m))
				s.forge(1, 4, m)
				s.settle() // the checker fails on a node that stops
				s.expect(s.node(4).Health(time.Second).Refusing, "n4 refuses")
			})
		})
	}
}

// The voter with the longer story has only the other's pre-vote to learn from.
func TestWritesGoOnWhenALiarsShorterStoryIsCommitted(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		short := s.tellStory(log(), 1, 2, 3)
		s.tellStory(log(), 2, 4)
		for n := 2; n <= 3; n++ {
			s.forge(1, n, consensus.Message{Kind: consensus.KindAppend, Term: short.last.Term, Certificate: short.certificate()})
		}
		s.runFor(5 * ms)
		s.expect(s.node(2).status.Commit == short.size(), "n2 commits")
		s.kill(1)
		s.recover()
	})
}

func TestANodeThatFollowedALiarFindsTheTrueLeaderOfThatTerm(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.faulty = nodes(1)
		s.isolate(4)
		s.forge(1, 4, consensus.Message{Kind: consensus.KindAppend, Term: 2})
		s.elect(2)
		s.heal()
		s.save(2)
		s.runFor(time.Second)
		s.expect(s.node(4).status.Leader == "n2" && s.node(4).status.Term == 2, "n4 follows n2 in term 2")
	})
}
