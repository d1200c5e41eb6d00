package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

// longWrong has the nodes believe a clock as soon as a script sets it, as they would one that has long been wrong.
func longWrong(w *weather) { w.timing.JumpWait = time.Nanosecond }

// clockStory tells a story twice, since the doubt of a clock that has just jumped would hide a fault in weighing the clocks.
func clockStory(t *testing.T, founders int, script func(s *stage)) {
	t.Helper()
	t.Parallel()
	t.Run("just jumped", func(t *testing.T) { storyOfBothDatings(t, founders, script) })
	t.Run("long wrong", func(t *testing.T) { storyOfBothDatings(t, founders, script, longWrong) })
}

func atVersion5(w *weather) { w.version5 = true }

// storyAtVersion5 is for a story of the dating that keeps the voters' clocks out of the log. verdicts_test.go tells it anew.
func storyAtVersion5(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	story(t, founders, script, append(changes, atVersion5)...)
}

func clockStoryAtVersion5(t *testing.T, founders int, script func(s *stage)) {
	t.Helper()
	t.Parallel()
	t.Run("just jumped", func(t *testing.T) { storyAtVersion5(t, founders, script) })
	t.Run("long wrong", func(t *testing.T) { storyAtVersion5(t, founders, script, longWrong) })
}

func storyOfBothDatings(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	t.Parallel()
	t.Run("version 5", func(t *testing.T) { perform(t, founders, ledByN1(script), append(changes, atVersion5)...) })
	t.Run("newest version", func(t *testing.T) { perform(t, founders, ledByN1(script), changes...) })
}

func (s *stage) setClocks(skew time.Duration) {
	for _, m := range s.machines {
		m.skew = skew
	}
}

// expectLedgerTime saves a write, and checks that both ledger time and the write's date are so far from the true time.
func (s *stage) expectLedgerTime(skew time.Duration) {
	s.expectLedgerTimeAlone(skew)
	s.expectLastDate(skew)
}

// expectLedgerTimeAlone is for a story in which half of the voters are fast, so that version 6 dates writes ahead.
func (s *stage) expectLedgerTimeAlone(skew time.Duration) {
	s.recover()
	off := time.Duration(s.node(s.leader()).state.Time()-epoch.Add(s.now+skew)) * ms
	s.expect(-time.Second < off && off <= 0, "ledger time is off by %v", off)
}

// writesWithin tells whether a new write commits in time.
func (s *stage) writesWithin(limit time.Duration) bool {
	before := s.held.writtenAt
	s.load(100 * ms)
	return s.runUntil(limit, func() bool { return s.held.writtenAt > before })
}

func TestAllClocksJumpAheadAndLedgerTimeStays(t *testing.T) {
	for _, jump := range []time.Duration{10 * time.Minute, 12 * time.Hour, year, 200 * year} {
		t.Run(jump.String(), func(t *testing.T) {
			storyOfBothDatings(t, 3, func(s *stage) {
				s.setClocks(jump)
				s.runFor(2 * time.Second)
				s.expectLedgerTime(0)
				s.expect(s.node(2).Health(time.Second).Clock.Jump.Round(time.Minute) == jump, "a follower warns")
				s.kill(1)
				s.expectLedgerTime(0)
				s.setClocks(0)
				s.expectLedgerTime(0)
				s.expect(s.node(2).Health(time.Second).Clock.Jump == 0, "the warning ends")
			})
		})
	}
}

func TestTheWayBackFromAJumpIntoThePastIsNoJump(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.setClocks(-year)
		s.runFor(2 * time.Second)
		s.save(1)
		s.setClocks(0)
		s.settle()
		s.expectLedgerTime(0)
	})
}

func TestAJumpThatLastsIsBelieved(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.setClocks(8 * time.Hour) // as when every machine has been suspended
		s.runFor(9 * time.Second)
		s.expectLedgerTime(0)
		s.runFor(2 * time.Second)
		s.expectLedgerTime(8 * time.Hour)
	}, func(w *weather) { w.timing.JumpWait = 10 * time.Second })
}

func TestAClockThatStartsBehindTheLedgerMayBeSetAtOnce(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.setClocks(-20 * year)
		s.restart(1, 2, 3)
		s.recover()
		s.setClocks(0)
		s.settle()
		s.expectLedgerTime(0)
	})
}

func (s *stage) startAllAhead(skew time.Duration) {
	s.free = true
	s.setClocks(skew)
	s.restart(1, 2, 3)
}

func TestAllNodesStartAYearAheadAndLedgerTimeStays(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(year)
		s.expect(!s.writesWithin(time.Minute), "no write is taken")
		s.expect(s.node(s.leader()).Health(time.Second).Clock.Leap > 364*day, "the leader says why")
		s.setClocks(0)
		s.settle()
		s.expectLedgerTime(0)
	})
}

func TestANetworkThatWasOffForAMonthResumes(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(30 * day)
		began := s.now
		s.expect(s.writesWithin(12*time.Second), "a write commits")
		known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("its wait", s.now-began, promisedWait, 12*time.Second) })
		s.expect(s.node(s.leader()).state.Time() > epoch.Add(30*day), "and is not dated a month ago")
	})
}

func TestTheFirstWriteAfterALongOutageIsInTime(t *testing.T) {
	for outage, told := range map[time.Duration]bool{2 * day: false, 13 * day: false, 30 * day: true, 59 * day: true} {
		t.Run(outage.String(), func(t *testing.T) {
			storyAtVersion5(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew = told, outage
				s.startAllAhead(outage)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expectLedgerTime(outage)
			})
		})
	}
}

func TestMembersDoNotEndTheWaitForALeap(t *testing.T) {
	for name, c := range map[string]struct {
		leap  time.Duration
		leads map[string]entry.Time
	}{
		"if only one of two agrees": {30 * day, map[string]entry.Time{"bank1": 0, "bank2": rightBesideFast}},
		"if it is of a year":        {year, map[string]entry.Time{"bank1": 0, "bank2": 0, "bank3": 0}},
	} {
		t.Run(name, func(t *testing.T) {
			storyAtVersion5(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew, s.memberLeads = true, c.leap, c.leads
				s.startAllAhead(c.leap)
				s.expect(!s.writesWithin(9*time.Second), "no write is taken")
			})
		})
	}
}

// Otherwise a quiet month would look like an outage, and the next write would wait.
func TestAnIdleLedgerKeepsTime(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		size := s.held.size
		s.setClocks(2 * time.Hour)
		s.runFor(time.Second)
		s.expect(s.held.size == size+1 && s.node(2).state.Time() > epoch.Add(2*time.Hour), "one root entry dates the log")
	}, longWrong)
}

// dieAhead ends n3 while its clock is wrong, and the leader has read it.
func (s *stage) dieAhead(skew time.Duration) {
	s.free = true
	s.machine(3).skew = skew
	s.runFor(2 * time.Second)
	s.kill(3)
	s.runFor(time.Minute)
}

func TestADeadNodesClockDoesNotCount(t *testing.T) {
	clockStory(t, 3, func(s *stage) {
		s.dieAhead(year)
		s.machine(2).skew = year
		s.runFor(200 * ms)
		s.expectLedgerTime(0)
	})
}

func TestALeaderAloneDatesNothingAhead(t *testing.T) {
	clockStory(t, 3, func(s *stage) {
		s.dieAhead(2 * day)
		s.isolate(1)
		s.machine(1).skew = 2 * day
		s.runFor(120 * ms)
		s.write(1)
		s.runFor(time.Second)
		s.machine(1).skew = 0
		s.heal()
		s.expect(s.writesWithin(promisedWait), "n1 and n2 are up, connected and on time, and commit a write")
		s.expectLedgerTime(0)
	})
}

// Two nodes with wrong clocks have signed a write that n2 lacks. It may be saved, so n2 must come to take it.
func TestATailDatedAheadDoesNotBlockABareMajority(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.isolate(2)
		s.machine(1).skew, s.machine(3).skew = 2*day, 2*day
		s.tamper(withoutCertificate)
		blind := s.tamper(withoutSignatures)
		s.settle()
		write := s.write(1)
		s.settle()
		s.expect(copiesIn(s.node(3).synced, write) == 1 && copiesIn(s.held, write) == 0, "a majority has it, and no node knows that")
		s.kill(3)
		s.setClocks(0)
		blind.lifted = true
		s.recover(write)
		s.expect(s.node(2).Health(time.Second).Clock.LedgerAhead > day, "n2 warns that ledger time is ahead")
	}, longWrong)
}

// Taken together, the voters of both sets have four wrong clocks of seven.
func TestAMinorityOfEachSetDoesNotMoveTime(t *testing.T) {
	clockStory(t, 5, func(s *stage) {
		for _, n := range []int{4, 5, 6, 7} {
			s.machine(n).skew = 20 * time.Hour
		}
		s.restart(6, 7)
		unsigned := s.block(kind(consensus.KindAck, consensus.KindSignatures), func(l letter) bool {
			return len(l.Signatures) > 0 && s.node(1).tip.next != 0
		})
		s.decide(1, 1, 2, 3, 6, 7)
		s.until("the transition begins", func() bool { return s.node(1).tip.next != 0 })
		s.settle()
		s.release(unsigned)
		s.awaitSet(1, 2, 3, 6, 7)
		s.expectLedgerTime(0)
	})
}

// expectToldTime checks the time that a node tells its clients, which they sign expiries by.
func (s *stage) expectToldTime(n int, least, most time.Duration) {
	p := s.node(n)
	off := time.Duration(p.Time(s.clockOf(p))-epoch.Add(s.now)) * ms
	s.expect(least <= off && off <= most, "n%d tells a time that is off by %v", n, off)
}

func TestAFollowerTellsLedgerTimeAndNotItsOwn(t *testing.T) {
	for _, skew := range []time.Duration{2 * time.Minute, 15 * day, -day} {
		t.Run(skew.String(), func(t *testing.T) {
			clockStory(t, 3, func(s *stage) {
				s.machine(2).skew = skew
				s.restart(2)
				s.expectToldTime(2, -time.Minute, time.Second)
				s.runFor(5 * time.Second)
				s.expectToldTime(2, -time.Second, time.Second)
				s.isolate(2)
				s.runFor(5 * time.Second)
				s.expectToldTime(2, -time.Minute, time.Second)
			})
		})
	}
}

func TestNoNodeTellsOfALeapThatMayNotCome(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(year)
		s.runFor(5 * time.Second)
		for n := 1; n <= 3; n++ {
			s.expectToldTime(n, -time.Minute, time.Second)
		}
	})
}

func TestTheWaitForALeapOutlastsItsLeader(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		s.startAllAhead(30 * day) // a wait of 10 s
		s.load(100 * ms)
		before := s.held.writtenAt
		for turn := range 4 {
			s.runFor(4 * time.Second)
			s.expect(turn > 1 || s.held.writtenAt == before, "no write is taken during the wait")
			s.elect(s.leader()%3 + 1)
		}
		s.expect(s.held.writtenAt > before, "a write commits, though no leader lasts for the whole wait")
	})
}

// Two of the three voters that are left have slow clocks when the leader dies.
func TestABareMajorityWithMostlySlowClocksElectsInTime(t *testing.T) {
	storyOfBothDatings(t, 5, func(s *stage) {
		s.free = true
		longestWait := s.load(20 * ms)
		s.runFor(300 * ms)
		s.machine(4).skew, s.machine(5).skew = -time.Hour, -time.Hour
		s.runFor(1200 * ms)
		s.kill(1, 2)
		s.runFor(8 * time.Second)
		s.expect(longestWait() < promisedWait, "no write committed for %v", longestWait())
	})
}

// The slow ones have just started, so they know of no better clocks than those that dated their logs.
func TestVotersThatStartWithSlowClocksTakeAnInheritedTailInTime(t *testing.T) {
	storyOfBothDatings(t, 5, func(s *stage) {
		s.save(1)
		s.settle()
		s.kill(4, 5)
		s.runFor(time.Second)
		s.block(sentTo(2), hasEntries)
		s.write(1)
		s.settle()
		s.kill(1, 2)
		s.free, s.machine(4).skew, s.machine(5).skew = true, -time.Hour, -time.Hour
		s.restart(4, 5)
		s.expect(s.writesWithin(promisedWait), "a write commits")
	})
}

// startWithSlowClocksAndAnOldLog has n4 and n5 miss so many saved writes, and then a tail that only n3 is left with.
func (s *stage) startWithSlowClocksAndAnOldLog(saved int) {
	s.save(1)
	s.settle()
	s.kill(4, 5)
	s.setClocks(20 * time.Minute) // so long have they been down
	s.runFor(2 * time.Second)
	for range saved {
		s.save(1)
	}
	s.block(sentTo(2), hasEntries)
	s.write(1)
	s.settle()
	s.kill(1, 2)
	s.free, s.machine(4).skew, s.machine(5).skew = true, -time.Hour, -time.Hour
	s.restart(4, 5)
}

func TestVotersThatStartWithSlowClocksAndAnOldLogTakeAnInheritedTailInTime(t *testing.T) {
	storyOfBothDatings(t, 5, func(s *stage) {
		s.startWithSlowClocksAndAnOldLog(1)
		s.expect(s.writesWithin(promisedWait), "a write commits")
	}, longWrong)
}

func TestSuchVotersTakeATailThatFollowsAQuietSpellInTime(t *testing.T) {
	storyOfBothDatings(t, 5, func(s *stage) {
		s.startWithSlowClocksAndAnOldLog(0)
		s.expect(s.writesWithin(promisedWait), "a write commits")
	}, longWrong)
}

// loseTheFirstWriteAfterAnOutage leaves that write with one voter, and starts two others with slow clocks.
func (s *stage) loseTheFirstWriteAfterAnOutage() {
	s.save(1)
	s.settle()
	s.kill(4, 5)
	s.startAllAhead(20 * time.Minute)
	s.runFor(3 * time.Second)
	leader := s.leader()
	other := leader%3 + 1
	s.block(sentTo(other), hasEntries)
	s.write(leader)
	s.runFor(100 * ms)
	s.kill(leader, other)
	s.machine(4).skew, s.machine(5).skew = -time.Hour, -time.Hour
	s.restart(4, 5)
}

// No certified entry bears out the date of the write that ends an outage.
func TestSuchVotersTakeTheFirstWriteAfterAnOutageInTime(t *testing.T) {
	storyAtVersion5(t, 5, func(s *stage) {
		s.loseTheFirstWriteAfterAnOutage()
		began := s.now
		s.expect(s.writesWithin(4*promisedWait), "a write commits in the end")
		known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the first write's wait", s.now-began, promisedWait, 6*time.Second) })
	})
}

func TestAFollowerThatHearsOnlyTheLeaderTellsThePresentTime(t *testing.T) {
	for _, skew := range []time.Duration{0, -day, day} {
		t.Run(skew.String(), func(t *testing.T) {
			storyOfBothDatings(t, 5, func(s *stage) {
				s.sever(nodes(5), nodes(2, 3, 4))
				s.machine(5).skew = skew
				s.restart(5)
				s.runFor(20 * time.Second)
				s.expect(s.leader() == 1, "n1 still leads")
				s.expectToldTime(5, -time.Second, time.Second)
			})
		})
	}
}
