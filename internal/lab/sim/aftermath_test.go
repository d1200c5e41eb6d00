package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

// These stories are of what a dishonest leader can leave behind.

const smallAside = 32 << 10

func smallTails(w *weather) {
	w.limits.UncommittedBytes, w.limits.AsideBytes = smallAside/4, smallAside
}

func (s *stage) uncommittedBytes(n int) (bytes int) {
	for r := s.node(n).tip; r.size > s.node(n).status.Commit; r = r.parent {
		bytes += len(r.data)
	}
	return bytes
}

// outlivesLiar ends n1, and tells whether a write commits in time.
func (s *stage) outlivesLiar() bool {
	s.kill(1)
	s.free = true
	return s.writesWithin(promisedWait)
}

// electAgain has some voters elect n1 for a term, and sends them its log.
func (s *stage) electAgain(log *tale, term uint64, voters ...int) {
	must(log.elect(term, s.votesFor(log, term, voters...)))
	s.tellStory(log, 0, voters...)
}

// n4 can give its rival root entry up only for the whole tail.
func TestWritesGoOnAfterALiarsLongTail(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts: ", restarts), func(t *testing.T) {
			story(t, 4, func(s *stage) {
				saved := s.save(1)
				s.settle()
				log := s.turnLiar()
				s.tellStory(log(), 1, 4)
				long := log()
				for range 4 {
					if s.tellStory(long, 50, 2, 3); restarts {
						s.restart(2, 3)
						s.runFor(time.Second)
					}
				}
				s.expect(s.uncommittedBytes(2) > smallAside*3/4, "the tail is full")
				s.electAgain(s.newTale(0, entriesOf(s.node(2).tip)), 2, 2, 3)
				s.expect(s.node(2).tip.term == 2, "the tail ends in a later term")
				s.expect(s.outlivesLiar(), "a write commits")
				s.recover(saved)
			}, smallTails)
		})
	}
}

// Each would add to the tail, and the voter that they need would refuse that.
func TestLeadersThatCannotCommitAFullTailAddNothingToIt(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.tellStory(s.turnLiar()(), 200, 2, 3)
		s.kill(1)
		unfed := s.block(sentTo(4), hasEntries)
		for range 3 {
			s.restart(2)
			s.until("n2 counts", func() bool { return s.node(2).stamped })
			s.elect(2)
			s.node(2).AskRoot()
			s.offer(s.node(2), s.newRequest(1))
			s.settle()
		}
		unfed.lifted = true
		s.expect(s.outlivesLiar(), "a write commits")
	}, smallTails)
}

// The liar's one certificate is further from the last than n4 may hold uncertified.
func TestAFullTailMakesWayForCertifiedEntries(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.tellStory(s.turnLiar()(), 200, 2, 3)
		log := s.newTale(0, entriesOf(s.node(2).tip))
		s.electAgain(log, 2, 2, 3)
		s.forge(1, 2, consensus.Message{Kind: consensus.KindAppend, Term: 2, Certificate: log.certificate()})
		s.forge(1, 3, consensus.Message{Kind: consensus.KindAppend, Term: 2, Certificate: log.certificate()})
		s.tellStory(log, 20, 2, 3)
		s.forge(1, 4, consensus.Message{Kind: consensus.KindAppend, Term: 2, Commit: log.size()})
		s.tellStory(log, 0, 4)
		s.expect(!s.holdsTale(4, log), "a claim makes no room")
		s.forge(1, 4, consensus.Message{Kind: consensus.KindAppend, Term: 2, Certificate: log.certificate()})
		s.settle()
		s.expect(s.node(4).status.Commit == log.size(), "a certificate does")
	}, smallTails)
}

func TestWritesGoOnAfterALiarsManyElections(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		long, rival, term := log(), log(), uint64(2)
		for ; term < 40; term++ {
			must(long.elect(term, s.votesFor(long, term, 2, 3)))
		}
		must(rival.elect(term, s.votesFor(rival, term, 2, 3)))
		s.tellStory(rival, 0, 4)
		s.electAgain(long, term+1, 2, 3)
		s.weather.delay = 4 * ms
		s.expect(s.uncommittedBytes(2) > smallAside, "the tail is longer than what n4 may hold aside")
		s.expect(s.outlivesLiar(), "a write commits")
	}, smallTails)
}

// Otherwise any node could fill a voter's memory, by claiming to lead.
func TestOnlyElectionsThatWereWonTakeNoRoomAside(t *testing.T) {
	for name, test := range map[string]struct {
		forge func(*entry.Election)
		fits  bool
	}{
		"won":            {func(*entry.Election) {}, true},
		"a forged vote":  {func(e *entry.Election) { e.Votes[1].Signature[0]++ }, false},
		"a vote too few": {func(e *entry.Election) { e.Votes = e.Votes[1:] }, false},
		"repeated":       {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 4, func(s *stage) {
				log := s.turnLiar()
				long, rival, term := log(), log(), uint64(2)
				for ; term < 80; term++ {
					must(long.elect(term, s.votesFor(long, term, 2, 3)))
				}
				must(rival.elect(term, s.votesFor(rival, term, 2, 3)))
				s.tellStory(rival, 0, 4)
				shared, term := log(), term+1
				tail := slices.Clone(long.entries[shared.size():])
				for i := 0; i < len(tail); i += 2 {
					e, err := entry.ParseElection(tail[i])
					if must(err); test.forge == nil {
						tail[i] = tail[0]
					} else {
						test.forge(e)
						tail[i] = e.Entry()
					}
				}
				acks := s.record(sentBy(4), func(l letter) bool { return l.Kind == consensus.KindAck })
				s.forge(1, 4, consensus.Message{Kind: consensus.KindAppend, Term: term, Size: shared.size(), Tree: shared.tree.Root(), Entries: tail})
				s.runFor(10 * ms)
				fits := slices.ContainsFunc(acks.caught, func(l letter) bool { return l.Size == long.size() })
				s.expect(fits == test.fits, "n4 holds the tail aside: %t", test.fits)
			}, smallTails)
		})
	}
}

func (s *stage) nameTermAhead(ahead time.Duration, audience ...int) {
	for _, n := range audience {
		s.forge(1, n, consensus.Message{Kind: consensus.KindOutdated, Term: uint64(epoch.Add(s.now + ahead))})
	}
	s.settle()
}

func TestALateDateLetsNoLiarSplitTheTerms(t *testing.T) {
	storyAtVersion5(t, 8, func(s *stage) {
		s.tellStory(s.turnLiar()().writeAt(epoch.Add(s.now+9*time.Minute)), 1, 2, 3, 4, 5)
		s.expect(s.node(2).state.Time() > epoch.Add(8*time.Minute), "n2 takes the date")
		s.nameTermAhead(8*time.Minute, 2, 3, 4, 5)
		s.expect(s.outlivesLiar(), "a write commits")
	})
}

func TestAFastClockLetsNoLiarSplitTheTerms(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.machine(2).skew = time.Hour
		s.runFor(2 * time.Second)
		s.turnLiar()
		s.nameTermAhead(50*time.Minute, 2)
		known.Bug(t, "clocks-under-version-5", func() error {
			if !s.outlivesLiar() {
				return known.Symptom("no write commits, with n2 in term %d and n3 in term %d", s.node(2).status.Term, s.node(3).status.Term)
			}
			return nil
		})
	}, longWrong)
}

func TestAVoterWithASlowClockFollowsTheOthersToAHighTerm(t *testing.T) {
	storyOfBothDatings(t, 4, func(s *stage) {
		s.kill(4)
		s.runFor(2 * time.Second)
		s.nameTermAhead(-time.Second, 2, 3)
		s.recover()
		s.machine(4).skew = -20 * year
		s.restart(4)
		s.recover()
	})
}

// n1 dates an entry nine minutes past the last, and has itself elected again, so that the entry is inherited. A voter that has
// just started knows no clocks of an earlier commit. It must not go by its log's date, and then vouch for that to the others.
func TestRestartsLetNoLiarMoveLedgerTimeOn(t *testing.T) {
	effort.Medium(t)
	for _, restarted := range [][]int{{2}, {2, 3, 4}} {
		t.Run(fmt.Sprint(restarted), func(t *testing.T) {
			storyAtVersion5(t, 4, func(s *stage) {
				log := s.turnLiar()()
				for term := uint64(2); term <= 3; term++ {
					s.restart(restarted...)
					s.runFor(2 * time.Second)
					root := log.state.NextRoot(term-1, log.name, log.state.Time().Add(9*time.Minute), &log.tree)
					root.Signature = log.sign(root.Message(s.consortium.Genesis.ID(), log.size()))
					must(log.add(root.Entry()))
					s.electAgain(log, term, 2, 3, 4)
					for range 70 {
						s.tellStory(log, 0, 2, 3, 4)
						for n := 2; n <= 4; n++ {
							s.forge(1, n, consensus.Message{Kind: consensus.KindAppend, Term: term, Certificate: log.certificate()})
						}
						s.runFor(100 * ms)
					}
					for n := 2; n <= 4; n++ {
						ahead := time.Duration(s.node(n).state.Time()-epoch.Add(s.now)) * ms
						s.expect(8*time.Minute < ahead && ahead < 10*time.Minute, "in term %d the log of n%d is %v ahead", term, n, ahead)
					}
				}
			})
		})
	}
}

func TestAVoterOfAnEvenSetThatStartsWithASlowClockTakesAnInheritedTailInTime(t *testing.T) {
	storyOfBothDatings(t, 6, func(s *stage) {
		s.startWithSlowClocksAndAnOldLog(1)
		s.expect(s.writesWithin(promisedWait), "a write commits")
	}, longWrong)
}

func TestHalfAnEvenSetStartsWithSlowClocks(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.save(1)
		s.settle()
		s.kill(2, 3, 4)
		s.write(1)
		s.runFor(100 * ms)
		s.free, s.machine(2).skew, s.machine(3).skew = true, -time.Hour, -time.Hour
		s.restart(1, 2, 3)
		known.Bug(t, "clocks-under-version-5", func() error {
			if !s.writesWithin(4 * promisedWait) {
				return known.Symptom("no write commits")
			}
			return nil
		})
		s.restart(4)
		s.expect(s.writesWithin(4*promisedWait), "a write commits with the fourth voter")
	}, longWrong)
}

func TestWritesGoOnAfterALiarsManyRootEntries(t *testing.T) {
	effort.Medium(t)
	wait := func(s *stage, shared, roots int) time.Duration {
		s.save(1)
		s.settle()
		common := s.tellStory(s.turnLiar()(), shared)
		s.tellStory(s.newTale(0, common.entries), 1, 2, 3)
		s.tellStory(common, roots, 4)
		s.weather.delay = 80 * ms
		s.kill(1)
		s.free = true
		began := s.now
		s.expect(s.writesWithin(10*promisedWait), "a write commits in the end")
		return s.now - began
	}
	t.Run("ten", func(t *testing.T) {
		story(t, 4, func(s *stage) { s.expect(wait(s, 0, 10) <= promisedWait, "it commits in time") })
	})
	t.Run("thousands", func(t *testing.T) {
		story(t, 4, func(s *stage) { s.expect(wait(s, 0, 4000) <= promisedWait, "it commits in time") })
	})
	t.Run("thousands after shared ones", func(t *testing.T) {
		story(t, 4, func(s *stage) { s.expect(wait(s, 1000, 4000) <= promisedWait, "it commits in time") })
	})
}
