package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
)

// To the voters this is the same as a power cut of 20 hours, after which they must go on. Only the members' clocks tell the two apart.
func TestAllNodesStartHoursAheadAndLedgerTimeStays(t *testing.T) {
	clockStoryAtVersion5(t, 3, func(s *stage) {
		s.membersTellTime = true
		s.startAllAhead(20 * time.Hour)
		s.expectLedgerTime(0)
		s.expect(s.node(2).Health(time.Second).Clock.PastMembers.Round(time.Minute) == 20*time.Hour, "a follower warns")
		s.setClocks(0)
		s.settle()
		s.expectLedgerTime(0)
	})
}

func TestAWriteAtTheStartWaitsForOtherMembersToConnect(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.startAllAhead(20 * time.Hour)
		s.load(10 * ms)
		s.runFor(800 * ms)
		s.membersTellTime = true
		s.runFor(time.Second)
		s.expectLedgerTimeAlone(0)
		s.expectNoLapse()
	})
}

// Such a write is "not now" until the ledger's own time has passed its deadline.
func TestAWriteThatIsTooLateMakesTheLeapToo(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(10 * time.Minute)
		s.runFor(3 * time.Second)
		leader := s.node(s.leader())
		leader.AskRoot()
		s.runFor(time.Second)
		s.expect(leader.state.Time() > epoch.Add(10*time.Minute), "ledger time has crossed the gap")
	})
}

func TestAJumpThatLastsMovesNoLedgerTimePastTheMembers(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.membersTellTime = true
		s.setClocks(12 * time.Hour)
		s.runFor(3 * time.Second)
		s.expectLedgerTimeAlone(0)
		s.expectNoLapse()
	}, longWrong)
}

func TestClocksThatAreSetBeforeAnyMemberComesDoNoHarm(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.startAllAhead(20 * time.Hour)
		s.runFor(10 * time.Second)
		s.expect(s.leader() != 0, "they have elected a leader")
		s.setClocks(0)
		s.runFor(3 * time.Second)
		s.expectLedgerTime(0)
	})
}

func TestTheFirstWriteAfterAnOutageIsDatedRight(t *testing.T) {
	for _, told := range []bool{false, true} {
		t.Run(fmt.Sprint("members tell the time: ", told), func(t *testing.T) {
			storyAtVersion5(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew = told, 20*time.Hour
				s.startAllAhead(20 * time.Hour)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expect(s.node(s.leader()).state.Time() > epoch.Add(20*time.Hour), "and is not dated before the outage")
			})
		})
	}
}

func TestMembersWithSlowClocksDoNotStopLedgerTime(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.membersTellTime, s.membersSkew = true, -time.Hour
		s.runFor(5 * time.Second)
		s.expectLedgerTime(0)
	})
}

// restartAhead starts some nodes again, with clocks that are five hours fast.
func (s *stage) restartAhead(numbers ...int) {
	for _, n := range numbers {
		s.kill(n)
	}
	s.runFor(3 * time.Second)
	for _, n := range numbers {
		s.machine(n).skew = 5 * time.Hour
		s.restart(n)
	}
}

func TestMembersThatReachOnlyTheirOwnNodesHoldLedgerTime(t *testing.T) {
	storyOfBothDatings(t, 5, func(s *stage) {
		s.free, s.ownerAlone, s.membersReach = true, true, []int{4, 5}
		for n := 1; n <= 3; n++ {
			s.restartAhead(n)
			s.runFor(2 * time.Second)
		}
		s.expect(s.writesWithin(promisedWait), "a write commits")
		s.expectLedgerTimeAlone(0)
		s.expectNoLapse()
	})
}

func TestALeaderThatHasStayedUpMakesNoLeapWithThoseThatComeBack(t *testing.T) {
	for name, c := range map[string]struct{ before, after []int }{
		"it has heard the members itself":          {before: []int{1}, after: []int{1}},
		"the members only then reach other voters": {after: []int{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, 4, func(s *stage) {
				s.membersReach = c.before
				s.runFor(2 * time.Second)
				s.load(50 * ms)
				s.restartAhead(2, 3, 4)
				s.runFor(700 * ms)
				s.membersReach = c.after
				s.runFor(2 * time.Second)
				s.elect(1)
				if s.held.hasClocks { // A hold may leave ledger time behind by as long as no leader ran.
					s.recover()
				} else {
					s.expectLedgerTime(0)
				}
				s.expectNoLapse()
			})
		})
	}
}

func TestOneNodesWordOfTheMembersTimeStopsNoLeap(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.startAllAhead(20 * time.Hour)
		s.restart(4)
		s.runFor(2 * time.Second)
		s.membersReach = []int{s.leader()%4 + 1}
		s.runFor(2 * time.Second)
		s.expectLedgerTime(20 * time.Hour)
	})
}

func TestOneSlowClockInABareMajorityDoesNotStopLedgerTime(t *testing.T) {
	for _, lost := range []int{1, 2} {
		t.Run(fmt.Sprint("without n", lost), func(t *testing.T) {
			storyOfBothDatings(t, 4, func(s *stage) {
				s.save(1)
				s.machine(4).skew = -2 * time.Minute
				s.runFor(2 * time.Second)
				s.kill(lost)
				s.runFor(10 * time.Second)
				s.expectLedgerTime(0)
			})
		})
	}
}

func TestAReadHasAnIdleLedgerDatedOnlyPastADeadlineThatHasCome(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.save(1)
		s.runFor(5 * time.Second)
		entriesFor := func(deadline time.Duration) uint64 {
			n := s.node(2)
			before := n.status.Size
			n.AskDate(epoch.Add(s.now + deadline))
			n.Read(s.clockOf(n))
			s.runFor(500 * ms)
			return n.status.Size - before
		}
		s.expect(entriesFor(time.Minute) == 0, "a deadline that is to come costs no entry")
		s.expect(entriesFor(-time.Second) == 1, "one that has come costs a root entry")
		s.expect(entriesFor(-time.Second) == 0, "one that the ledger has passed costs none")
	})
}

func TestSmallStepsOfAllClocksAddUp(t *testing.T) {
	for name, told := range map[string]bool{"within the wait for a jump": false, "past it, with members": true} {
		t.Run(name, func(t *testing.T) {
			var weather []func(*weather)
			if told {
				weather = append(weather, longWrong)
			}
			storyOfBothDatings(t, 3, func(s *stage) {
				s.membersTellTime = told
				for step := range 60 {
					s.setClocks(time.Duration(step*20) * time.Second)
					s.runFor(300 * ms)
					s.save(s.leader())
				}
				ahead := time.Duration(s.node(s.leader()).state.Time()-epoch.Add(s.now)) * ms
				s.expect(ahead <= 30*time.Second || told && ahead <= 5*time.Minute, "ledger time is %v ahead", ahead)
			}, weather...)
		})
	}
}

func TestMembersThatAllReachOneFollowerHoldLedgerTime(t *testing.T) {
	lead := func(s *stage, others ...int) time.Duration {
		s.startAllAhead(5 * time.Hour)
		s.restart(others...)
		s.runFor(2 * time.Second)
		s.membersReach = []int{s.leader()%3 + 1}
		s.runFor(2 * time.Second)
		s.expect(s.writesWithin(promisedWait), "a write commits")
		return time.Duration(s.node(s.leader()).state.Time()-epoch.Add(s.now)) * ms
	}
	t.Run("in an odd set", func(t *testing.T) {
		storyAtVersion5(t, 3, func(s *stage) { s.expect(lead(s) <= 0, "ledger time is not ahead") })
	})
	// To the leader this looks the same as the story in which that follower lies after an outage.
	t.Run("in an even set", func(t *testing.T) {
		storyAtVersion5(t, 4, func(s *stage) {
			known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the lead of ledger time", lead(s, 4), 5*time.Minute, 5*time.Hour) })
		})
	})
}

func TestTheLeadersOwnMemberAloneStopsNoLeap(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(2 * time.Hour)
		s.runFor(2 * time.Second)
		s.membersReach, s.ownerAlone = []int{s.leader()}, true
		s.runFor(2 * time.Second)
		s.expectLedgerTime(2 * time.Hour)
	})
}

func TestClocksThatWereMinutesSlowAreBelievedOnceTheyAreSet(t *testing.T) {
	t.Run("they were behind the ledger", func(t *testing.T) {
		storyOfBothDatings(t, 3, func(s *stage) {
			s.save(1)
			s.startAllAhead(-4 * time.Minute)
			s.runFor(40 * time.Second)
			s.setClocks(0)
			s.runFor(2 * time.Second)
			s.expectLedgerTime(0)
		})
	})
	t.Run("the members agree", func(t *testing.T) {
		storyOfBothDatings(t, 3, func(s *stage) {
			s.membersTellTime, s.membersSkew = true, 4*time.Minute
			s.setClocks(4 * time.Minute)
			s.runFor(2 * time.Second)
			s.expectLedgerTime(4 * time.Minute)
		})
	})
}

func TestAStepBackOpensNoStepAhead(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.save(1)
		for _, skew := range []time.Duration{-time.Minute, 4 * time.Minute, 0} {
			s.setClocks(skew)
			s.runFor(2 * time.Second)
			s.save(1)
		}
		s.expectLedgerTime(0)
	})
}

func TestOneSlowClockInABareMajorityBackdatesNothingAfterAPowerCut(t *testing.T) {
	lag := func(s *stage, last int) time.Duration {
		s.startAllAhead(2 * time.Minute)
		s.machine(3).skew = 0
		s.restart(3)
		for n := 4; n <= last; n++ {
			s.kill(n)
		}
		s.runFor(3 * time.Second)
		s.expect(s.writesWithin(promisedWait), "a write commits")
		return time.Duration(epoch.Add(s.now+2*time.Minute)-s.node(s.leader()).state.Time()) * ms
	}
	t.Run("in an even set", func(t *testing.T) {
		storyOfBothDatings(t, 4, func(s *stage) { s.expect(lag(s, 4) < time.Second, "it is dated right") })
	})
	for name, tell := range map[string]func(*stage){
		"every node":      func(s *stage) { s.membersTellTime = true },
		"their own nodes": func(s *stage) { s.ownerAlone, s.membersReach = true, []int{1, 2, 3} },
	} {
		t.Run("in an odd set, with members at "+name, func(t *testing.T) {
			storyAtVersion5(t, 5, func(s *stage) {
				tell(s)
				s.membersSkew = 2 * time.Minute
				known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the lag", lag(s, 5), time.Second, 121*time.Second) })
			})
		})
	}
	// To the voters this looks the same as two fast clocks, which are a minority too.
	t.Run("in an odd set, without members", func(t *testing.T) {
		storyAtVersion5(t, 5, func(s *stage) {
			known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the lag", lag(s, 5), time.Second, 121*time.Second) })
		})
	})
}

func TestAMinoritysFastVotersAndClientsMoveNoLedgerTime(t *testing.T) {
	for name, leads := range map[string]map[string]entry.Time{
		"they are most of the members that speak": {"bank1": rightBesideFast, "bank2": 0, "bank3": 0},
		"no other member speaks":                  {"bank2": 0, "bank3": 0},
		"half of the members are fast":            {"bank1": rightBesideFast, "bank2": 0, "bank3": 0, "bank4": 0, "bank5": rightBesideFast, "shipper1": rightBesideFast},
	} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, 5, func(s *stage) {
				s.free, s.membersTellTime, s.membersSkew, s.memberLeads = true, true, 5*time.Hour, leads
				s.restartAhead(2, 3)
				s.runFor(2 * time.Second)
				s.kill(4, 5)
				s.runFor(3 * time.Second)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expectLedgerTime(0)
				s.expectNoLapse()
			})
		})
	}
}

// rightBesideFast is the lead of a right clock over a median that is five hours fast.
const rightBesideFast = entry.Time(-5 * time.Hour / ms)

// Of two members, the later clock is their median.
func TestOneFastVoterAndTwoFastMembersMoveNoLedgerTime(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.free, s.membersTellTime, s.membersSkew = true, true, 5*time.Hour
		s.memberLeads = map[string]entry.Time{"bank1": rightBesideFast, "shipper1": 0, "shipper2": 0}
		s.restartAhead(2)
		s.runFor(2 * time.Second)
		s.kill(3)
		s.runFor(3 * time.Second)
		s.expect(s.writesWithin(promisedWait), "a write commits")
		s.expectLedgerTime(0)
		s.expectNoLapse()
	})
}

func TestOneMembersFastVoterAndClientMoveNoLedgerTime(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.free, s.membersTellTime, s.membersSkew = true, true, 5*time.Hour
		s.memberLeads = map[string]entry.Time{"bank1": rightBesideFast, "bank2": 0}
		s.restartAhead(2)
		s.runFor(2 * time.Second)
		s.kill(3)
		s.runFor(3 * time.Second)
		s.expect(s.writesWithin(promisedWait), "a write commits")
		s.expectLedgerTime(0)
		s.expectNoLapse()
	})
}
