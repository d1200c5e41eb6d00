package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

// These stories are of a ledger whose log has the voters' clocks. An outage is told as a step of every right clock.

// verdictOn asks about a deadline as a client would, until the leader has judged it or the bound on a write is over.
func (s *stage) verdictOn(due, signer time.Duration) verdict {
	got, began := askAgain, s.now
	for ; got == askAgain && s.now < began+promisedWait; s.runFor(20 * ms) {
		if n := s.leader(); n != 0 {
			got = s.askVerdict(s.node(n), due-(s.now-began), signer)
		}
	}
	return got
}

func (s *stage) expectVerdict(due, signer time.Duration, want verdict) {
	got := s.verdictOn(due, signer)
	s.expect(got == want, "a deadline in %v is %s for a signer that is off by %v, not %s", due, got, signer, want)
}

// expectDate saves a write within the bound, and checks its date.
func (s *stage) expectDate(skew time.Duration) {
	s.expect(s.writesWithin(promisedWait), "a write commits")
	s.expectLastDate(skew)
}

func (s *stage) expectLastDate(skew time.Duration) {
	r := s.held
	for r.kind != entry.KindWrite {
		r = r.parent
	}
	header, _, err := entry.ParseHeader(r.data)
	must(err)
	off := time.Duration(header.Time-s.trueTime().Add(skew)) * ms
	s.expect(-time.Second < off && off <= 0, "the write's date is off by %v", off)
}

// expectNoLapse has a fast signer ask about a deadline that is hours away. Under version 6 only such a call could make ledger time leap.
func (s *stage) expectNoLapse() {
	if s.held.hasClocks {
		s.expectVerdict(gap/2, gap, isUndecided)
	}
	s.expect(s.ledgerLead() <= 0, "ledger time is %v ahead", s.ledgerLead())
}

func (s *stage) ledgerLead() time.Duration {
	return time.Duration(s.node(s.leader()).state.Time()-s.trueTime()) * ms
}

// All voters start past a gap. The nodes cannot tell whether they are fast or the ledger was off, so each case must be right both ways.
func TestADeadlineWithinAGapPassesOnlyIfNoTwoMembersContradictThat(t *testing.T) {
	for name, c := range map[string]struct {
		voters   int
		gateways func(s *stage) []gateway
		passes   bool
	}{
		"no member tells the time": {3, func(*stage) []gateway { return nil }, true},
		"all members are past it":  {3, func(s *stage) []gateway { return s.atOwnNodes(3, gap) }, true},
		"one owner is not":         {3, func(s *stage) []gateway { return s.atOwnNodes(1, 0) }, true},
		"one of many is not":       {4, func(s *stage) []gateway { return append(s.atOwnNodes(4, gap), guests(1, 0)...) }, true},
		"no member is":             {3, func(*stage) []gateway { return guests(3, 0) }, false},
		"two at every node stand against all voters and their owners": {
			4, func(s *stage) []gateway { return append(s.atOwnNodes(4, gap), guests(2, 0)...) }, false,
		},
		"all reach one follower of an even set": {4, func(*stage) []gateway { return guests(3, 0, 1) }, false},
		"two guests each reach one follower":    {4, func(*stage) []gateway { return []gateway{{"a", 0, []int{1}}, {"b", 0, []int{2}}} }, false},
		"two owners stand against one gateway":  {4, func(s *stage) []gateway { return append(s.atOwnNodes(2, 0), guests(1, gap)...) }, false},
		"four owners stand against three":       {7, func(s *stage) []gateway { return append(s.atOwnNodes(4, 0), guests(3, gap)...) }, false},
		"all owners and many guests stand against one gateway": {
			4, func(s *stage) []gateway {
				return slices.Concat(s.atOwnNodes(4, 0), guests(7, 0, 1), []gateway{{"fast", gap, nil}})
			}, false,
		},
	} {
		begin := func(s *stage) {
			s.save(1)
			s.settle()
			s.startPastTheGap(c.voters)
			s.gateways = c.gateways(s)
			s.expectDate(gap)
			s.expectVerdict(gap/2, 0, isUndecided)
			s.expectVerdict(gap+time.Hour, 0, isOpen)
			s.expect(s.ledgerLead() <= 0, "neither a write nor a signer that is before the deadline moves ledger time")
			s.expectVerdict(gap/2, gap, map[bool]verdict{true: hasPassed, false: isUndecided}[c.passes])
		}
		t.Run(name+", and the voters are fast", func(t *testing.T) {
			story(t, c.voters, func(s *stage) {
				begin(s)
				s.expect(s.ledgerLead() <= 0 || c.passes && s.ledgerLead() <= gap/2, "ledger time is %v ahead", s.ledgerLead())
				s.setClocks(0)
				s.runFor(2 * time.Second)
				if !c.passes {
					s.expectDate(0)
					s.expectLedgerTime(0)
				}
				// A member that stays fast looks the same as one that is right, against voters that have fallen back.
				if fast := slices.DeleteFunc(slices.Clone(s.gateways), func(g gateway) bool { return g.skew == 0 }); len(fast) > 0 {
					s.expectVerdict(gap/2+time.Minute, 0, isUndecided)
					for i := range s.gateways {
						s.gateways[i].skew = 0
					}
					s.runFor(2 * time.Second)
				}
				s.expectVerdict(gap/2+time.Minute, 0, isOpen)
			})
		})
		t.Run(name+", and the ledger was off", func(t *testing.T) {
			story(t, c.voters, func(s *stage) {
				begin(s)
				for i := range s.gateways {
					s.gateways[i].skew = gap
				}
				s.runFor(2 * time.Second)
				s.expectVerdict(gap/2, gap, hasPassed)
			})
		})
	}
}

func TestWritesMoveNoLedgerTimeThoughEveryClockIsFast(t *testing.T) {
	for _, skew := range []time.Duration{20 * time.Hour, year} {
		t.Run(skew.String(), func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew = true, skew
				s.startAllAhead(skew)
				s.expectDate(skew)
				s.runFor(3 * time.Second)
				s.expect(s.node(2).Health(time.Second).Clock.Held.Round(time.Minute) == skew, "a node warns")
				s.setClocks(0)
				s.membersSkew = 0
				s.runFor(2 * time.Second)
				s.expectDate(0)
				s.expectLedgerTime(0)
				s.expect(!s.node(2).state.Clocks().Held && s.node(2).Health(time.Second).Clock.Held == 0, "the hold ends")
			})
		})
	}
}

func TestWithRightClocksNothingWaitsAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Minute, 10 * time.Minute, 2 * day, 30 * day, 10 * year} {
		for _, told := range []bool{false, true} {
			t.Run(fmt.Sprint(outage, " ", told), func(t *testing.T) {
				story(t, 3, func(s *stage) {
					s.membersTellTime, s.membersSkew = told, outage
					s.startAllAhead(outage)
					began := s.now
					s.expectDate(outage)
					s.expectVerdict(outage-time.Second, outage, hasPassed)
					s.expectVerdict(outage+time.Second, outage, isOpen)
					s.expect(s.now-began < promisedWait, "all that has taken %v", s.now-began)
				})
			})
		}
	}
}

func TestMembersThatConnectInTheFirstSecondHoldALapseBack(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.startAllAhead(gap)
		s.after(800*ms, func() { s.gateways = guests(2, 0) })
		s.expectVerdict(gap/2, gap, isUndecided)
		s.expect(slices.Equal(s.node(2).Health(time.Second).Clock.SlowMembers, []string{"guest0", "guest1"}), "a node names them")
	})
}

func TestAReadMovesAHoldOnlyAsFarAsAMemberHasCome(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.startAllAhead(gap)
		leadAfterRead := func(due time.Duration) time.Duration {
			s.runFor(2 * time.Second)
			s.node(2).AskDate(s.trueTime().Add(due))
			s.read(s.node(2))
			s.runFor(500 * ms)
			return s.ledgerLead().Round(time.Hour)
		}
		s.expect(leadAfterRead(time.Hour) == 0, "an auditor alone moves nothing")
		s.gateways = guests(1, 3*time.Hour)
		s.expect(leadAfterRead(time.Hour) == time.Hour, "a member's clock bears the deadline out")
		s.expect(leadAfterRead(4*time.Hour) == 3*time.Hour, "but not a later one")
	})
}

func TestAHoldEndsOnceItHasLastedAndAMemberBearsItOut(t *testing.T) {
	for name, c := range map[string]struct {
		gateways []gateway
		lead     time.Duration
	}{
		"no member speaks": {nil, 0}, "one does": {guests(1, gap), gap},
		"two contradict it": {append(guests(2, 0), gateway{"other", gap, nil}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.gateways = c.gateways
				s.startAllAhead(gap)
				s.runFor(5 * time.Second)
				s.elect(s.leader()%3 + 1)
				s.runFor(4 * time.Second)
				s.expectLedgerTimeAlone(0)
				s.runFor(3 * time.Second)
				s.expectLedgerTimeAlone(c.lead)
			}, func(w *weather) { w.timing.JumpWait = 10 * time.Second })
		})
	}
}

func TestAVoteUndoesALeap(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.gateways = guests(1, gap)
		s.startAllAhead(gap)
		s.runFor(2 * time.Second)
		s.expectLedgerTime(gap)
		s.expect(s.pass(s.node(s.leader()), governance.Action{ResetTime: true}), "a vote passes")
		s.expectLedgerTime(gap) // the voters' clocks still bear it out
		s.gateways = nil
		s.setClocks(0)
		s.runFor(2 * time.Second)
		s.expectVerdict(gap/2, 0, isUndecided)
		s.expect(s.node(2).Health(time.Second).Clock.LedgerAhead > 0, "a node warns")
		s.expect(s.pass(s.node(s.leader()), governance.Action{ResetTime: true}), "a vote passes")
		s.kill(s.leader())
		s.recover()
		s.expect(s.pass(s.node(s.leader()), governance.Action{ResetTime: true}), "another passes, in case that was lost")
		s.runFor(time.Second)
		s.expectVerdict(gap/2, 0, isOpen)
		s.expectLedgerTime(0)
		s.restart(1, 2, 3)
		s.expectLedgerTime(0)
	}, longWrong)
}

func TestOneWrongVoterOfAnOddBareMajorityDecidesNoDeadline(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Minute, gap} {
		t.Run(outage.String(), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				s.kill(4, 5)
				s.startAllAhead(outage)
				s.machine(3).skew = 0
				s.restart(3)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expectVerdict(outage/2, 0, isUndecided)
				s.expectVerdict(outage/2, outage, isUndecided)
				s.expect(s.ledgerLead() <= 0, "to the voters this looks the same as two fast clocks")
				s.restart(4)
				s.runFor(2 * time.Second)
				s.expectDate(outage)
				s.expectVerdict(outage/2, outage, hasPassed)
			})
		})
	}
}

func TestSlowVotersTakeAnyInheritedTailInTime(t *testing.T) {
	t.Run("half of an even set", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			s.save(1)
			s.settle()
			s.kill(2, 3, 4)
			s.write(1)
			s.runFor(100 * ms)
			s.free, s.machine(2).skew, s.machine(3).skew = true, -time.Hour, -time.Hour
			s.restart(1, 2, 3)
			s.expect(s.writesWithin(promisedWait), "a write commits")
		}, longWrong)
	})
	t.Run("the first write after an outage", func(t *testing.T) {
		story(t, 5, func(s *stage) {
			s.loseTheFirstWriteAfterAnOutage()
			s.expect(s.writesWithin(promisedWait), "a write commits")
		})
	})
}

func TestAnIdleLedgerGetsAClockEntryEveryFourMinutes(t *testing.T) {
	story(t, 3, func(s *stage) {
		size := s.held.size
		s.setClocks(3*time.Minute + 50*time.Second)
		s.runFor(5 * time.Second)
		s.expect(s.held.size == size, "it needs none yet")
		s.runFor(10 * time.Second)
		s.expect(s.held.size == size+2 && s.ledgerLead() > 3*time.Minute, "a clock entry and a root entry date the log")
	}, longWrong)
}

func TestALiarGainsFiveMinutesAtMost(t *testing.T) {
	story(t, 4, func(s *stage) {
		log := s.turnLiar()
		s.tellStory(log().writeAt(s.trueTime().Add(4*time.Minute)), 1, 2, 3)
		s.expect(s.node(2).state.Time() > epoch.Add(4*time.Minute), "n2 takes the date")
		late := log()
		size, root := late.size(), late.state.NextRoot(1, late.name, s.trueTime().Add(6*time.Minute), &late.tree)
		root.Signature = late.sign(root.Message(s.consortium.Genesis.ID(), size))
		s.forge(1, 4, consensus.Message{Kind: consensus.KindAppend, Term: 1, Size: size, Tree: late.tree.Root(), Commit: size + 1, Entries: [][]byte{root.Entry()}})
		s.settle()
		s.expect(s.node(4).status.Size == size && s.node(4).Health(time.Second).Refusing, "n4 refuses a later one")
		s.expect(s.outlivesLiar(), "a write commits")
	})
}

func TestNoLiarSplitsOrUsesUpTheTerms(t *testing.T) {
	const free, step = 1 << 32, 1024
	for name, audiences := range map[string][][]int{
		"one voter": {{2}}, "two": {{2, 3}}, "two, and then one": {{2, 3}, {2, 3}, {2}}, "all, and then one": {{2, 3, 4}, {2, 3, 4}, {4}},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 4, func(s *stage) {
				s.machine(2).skew = time.Hour
				s.runFor(2 * time.Second)
				s.turnLiar()
				s.nameTermAhead(50*time.Minute, 2)
				for round, audience := range audiences {
					term := uint64(free + (round+1)*step)
					for _, n := range audience {
						s.forge(1, n, consensus.Message{Kind: consensus.KindOutdated, Term: math.MaxInt64 - 1})
						s.forge(1, n, consensus.Message{Kind: consensus.KindOutdated, Term: term})
					}
					s.runFor(1500 * ms)
				}
				s.expect(s.outlivesLiar(), "a write commits")
				term := s.node(s.leader()).status.Term
				s.expect(free < term && term < free+10*step, "the liar has forced term %d", term)
			}, longWrong)
		})
	}
}

// From a random moment on, the members vote for the newest version at each leader whose log lacks that vote.
func TestTheSwitchToTheVotersClocks(t *testing.T) {
	voteAtRandom := func(w *world) {
		w.consortium, w.weather.wrongClocks = founding{w.weather.plan[0].size(), 5}.consortium(), true
		w.after(w.upTo(w.weather.length), func() {
			w.repeat(w.weather.voteGap/4, func() bool {
				for _, p := range w.leaders() {
					if !p.state.Roster().Has(governance.VotersClocks) && !p.status.Passing && !w.calm && w.pass(p, governancetest.RaiseVersion) {
						w.count("votes for the voters' clocks")
						w.moment(transition, p.id)
					}
				}
				return !w.calm
			})
		})
	}
	playSeeds(t, func(seed uint64, trace io.Writer) Result { return run(seed, trace, voteAtRandom) }, "votes for the voters' clocks", "clocks set")
}

func TestSeedsWithWrongClocks(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		return run(seed, trace, func(w *world) { w.weather.wrongClocks = true })
	}, "deadlines open", "deadlines passed", "deadlines undecided", "deadlines not yet judged")
}

func TestANodeThatHasJustStartedClaimsNoTime(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.save(1)
		s.kill(3)
		s.runFor(time.Minute)
		s.isolate(3)
		s.restart(3)
		s.runFor(time.Second)
		s.expect(!s.node(3).status.KnowsTime, "n3 knows only the date of its last entry")
		s.heal()
		s.until("n3 knows the time", func() bool { return s.node(3).status.KnowsTime })
		s.expectToldTime(3, -time.Second, time.Second)
	})
}

// The nodes get the same messages as after an outage, in which this verdict is right.
func TestASignerAndAllVotersAreFastTogether(t *testing.T) {
	for _, skew := range []time.Duration{gap, year} {
		t.Run(skew.String(), func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.startAllAhead(skew)
				s.expectVerdict(skew/2, 0, isUndecided)
				known.Bug(t, "signer-and-voters-wrong-together", func() error {
					if s.verdictOn(skew/2, skew) == hasPassed {
						return known.Symptom("a deadline that is hours or months away has passed")
					}
					return nil
				})
			})
		})
	}
}

// The nodes get the same messages as when fast voters and members have all been set right. This verdict is then right.
func TestASignerAndAllVotersFallBackTogether(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.writeAfterAnOutage(guests(1, gap))
		s.gateways = guests(1, 0)
		s.setClocks(0)
		s.runFor(3 * time.Second)
		known.Bug(t, "signer-and-voters-wrong-together", func() error {
			if s.verdictOn(gap/2, 0) == isOpen {
				return known.Symptom("a slow signer can use a deadline that passed hours ago")
			}
			return nil
		})
	})
}

// The log has no right date, so the nodes get the same messages as when the voters are right and two members are fast.
func TestASignerAndAllVotersAreSlowFromTheStart(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.gateways = guests(2, gap)
		s.save(1)
		s.runFor(3 * time.Second)
		known.Bug(t, "signer-and-voters-wrong-together", func() error {
			if s.verdictOn(gap/2, 0) == isOpen {
				return known.Symptom("a slow signer can use a deadline that passed hours ago, against two right members")
			}
			return nil
		})
	})
}

// The nodes get the same messages as when n2 alone was fast and has been set, and two members are fast.
func TestOneVoterOfABareMajorityIsSlowAfterAnOutageAndTheOtherFallsBack(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.save(1)
		s.kill(3)
		s.gateways, s.machine(2).skew = guests(2, gap), gap
		s.restart(1, 2)
		s.free = true
		s.runFor(3 * time.Second)
		s.expectVerdict(gap/2, 0, isUndecided)
		s.setClocks(0)
		s.runFor(3 * time.Second)
		known.Bug(t, "signer-and-voters-wrong-together", func() error {
			if s.verdictOn(gap/2, 0) == isOpen {
				return known.Symptom("a slow signer can use a deadline that passed hours ago, against two right members")
			}
			return nil
		})
	})
}

// The leader hears n3's clock, and gets no reading from it. So the readings say other than the leader knows.
func TestAVoterThatCannotHearHoldsUpNoClockEntry(t *testing.T) {
	for name, skews := range map[string][]time.Duration{"they are slower": {gap, -year, gap}, "they are faster": {0, gap, 0, gap}} {
		t.Run(name, func(t *testing.T) {
			story(t, len(skews), func(s *stage) {
				s.gateways = guests(2, 0)
				s.block(sentTo(3), kind(consensus.KindAskReading))
				s.setClocks(4*time.Minute + 30*time.Second) // so that a clock entry is due
				for i, skew := range skews {
					s.machine(i + 1).skew += skew
					s.restart(i + 1)
				}
				s.elect(1)
				for range 3 {
					s.runFor(2 * time.Second)
					s.expect(s.writesWithin(promisedWait) && s.ledgerLead() < 5*time.Minute, "a write commits, and ledger time is %v ahead", s.ledgerLead())
				}
			})
		})
	}
}
