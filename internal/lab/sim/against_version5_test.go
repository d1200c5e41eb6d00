package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// In these stories version 5 gives no wrong verdict, so version 6 must give none.

// writeAfterAnOutage leaves right dates in the log, and ledger time held before the outage.
func (s *stage) writeAfterAnOutage(gateways []gateway) {
	s.save(1)
	s.gateways = gateways
	s.startAllAhead(gap)
	s.runFor(3 * time.Second)
	s.expect(s.writesWithin(promisedWait), "a write commits")
	s.runFor(10 * time.Second)
}

// The outage is real. Writes then go on with right dates, until the voters' clocks fall back to before it. The members' stay right.
func TestRightMembersKeepADeadlinePassedWhenTheVotersFallBack(t *testing.T) {
	for name, then := range map[string]func(s *stage){
		"as they run":         func(s *stage) { s.runFor(3 * time.Second) },
		"this very moment":    func(*stage) {},
		"and the leader dies": func(s *stage) { s.runFor(3 * time.Second); s.kill(s.leader()) },
		"and one stays right": func(s *stage) { s.machine(s.leader()).skew = gap; s.runFor(3 * time.Second) },
		"beside two slow ones": func(s *stage) {
			s.gateways = append(s.gateways, gateway{"a", 0, nil}, gateway{"b", 0, nil})
			s.runFor(3 * time.Second)
		},
		"as they start, and the members connect late to one node each": func(s *stage) {
			s.gateways = nil
			s.restart(1, 2, 3)
			s.after(800*ms, func() { s.gateways = []gateway{{"a", gap, []int{1}}, {"b", gap, []int{2}}} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, 3, func(s *stage) {
				s.writeAfterAnOutage(guests(3, gap))
				s.setClocks(0)
				if then(s); !s.held.hasClocks {
					s.recover()
					s.expect(s.ledgerLead() > gap/2, "a deadline within the outage stays passed")
					return
				}
				s.expectVerdict(gap/2, 0, isUndecided)
				s.runFor(2 * time.Second)
				s.expectDate(0)
				s.expectVerdict(gap/2, 0, isUndecided)
				s.expectVerdict(gap+time.Hour, 0, isOpen)
				for n := 1; n <= 3; n++ {
					s.expect(s.node(n) == nil || s.node(n).Disputed() > s.trueTime().Add(gap/2), "n%d warns its readers", n)
				}
			})
		})
	}
}

func TestOneRightMemberKeepsADeadlinePassedWhenTheVotersFallBack(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.writeAfterAnOutage(guests(1, gap))
		s.gateways = append(s.gateways, gateway{"signer", 0, nil})
		s.setClocks(0)
		if s.runFor(3 * time.Second); !s.held.hasClocks {
			s.recover()
			s.expect(s.ledgerLead() > gap/2, "a deadline within the outage stays passed")
			return
		}
		s.expectVerdict(gap/2, 0, isUndecided)
		s.expect(slices.Equal(s.node(2).Health(time.Second).Clock.FastMembers, []string{"guest0"}), "a node names the member")
		s.gateways[0].skew = year
		s.runFor(2 * time.Second)
		s.expectVerdict(gap+time.Hour, 0, isOpen) // alone, it counts no further than the log's dates
	})
}

func TestRightMembersStopASlowSignerWhileLedgerTimeStands(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.save(1)
		s.gateways = guests(2, 10*time.Minute) // so much time goes by after the voters have fallen back
		s.setClocks(-gap)
		s.runFor(3 * time.Second)
		s.expectVerdict(5*time.Minute, -gap, isUndecided)
		s.expectVerdict(time.Hour, -gap, isOpen)
	})
}

func TestFastMembersDelayNoDeadlineUnlessTheVotersHaveFallenBack(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.save(1)
		s.gateways = guests(3, year)
		s.runFor(2 * time.Second)
		s.expectVerdict(time.Minute, 0, isOpen)
		s.writeAfterAnOutage(s.gateways)
		s.expectVerdict(gap+5*time.Minute, gap, isOpen)
	})
}

func TestNothingWaitsOnceFastVotersAndMembersAreSet(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.writeAfterAnOutage(guests(3, gap))
		s.gateways = guests(3, 0)
		s.startAllAhead(0)
		s.expectVerdict(gap/2, 0, isOpen)
		s.expectDate(0)
		s.expect(s.node(2).Disputed() == 0, "no reader is warned")
	})
}

// Version 5 takes no write for a while, which is 25 minutes after a year. The clocks can be set meanwhile.
func TestOneRightMemberHoldsALapseBackWhenVotersAndASignerStartFarAhead(t *testing.T) {
	for _, skew := range []time.Duration{40 * day, year} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			storyOfBothDatings(t, 3, func(s *stage) {
				s.save(1)
				s.gateways = append(guests(1, 0), gateway{"signer", skew, nil})
				s.startAllAhead(skew)
				if wrote := s.writesWithin(5 * time.Second); s.held.hasClocks {
					s.expect(wrote, "a write commits")
					s.expectVerdict(skew-day, skew, isUndecided)
					s.node(2).AskDate(s.trueTime().Add(skew - day))
					s.read(s.node(2))
					s.runFor(500 * ms)
					s.kill(s.leader())
					s.expectVerdict(skew-day, skew, isUndecided)
				}
				s.expect(s.ledgerLead() <= 0, "no deadline has passed")
			})
		})
	}
}

func TestOneSlowMemberHoldsALapseBackOnlyForAWhile(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.gateways = append(guests(1, 0), gateway{"signer", year, nil})
		s.startAllAhead(year)
		s.expectVerdict(300*day, year, isUndecided)
		s.runFor(10 * time.Second)
		s.expectVerdict(300*day, year, hasPassed)
	}, func(w *weather) { w.timing.JumpWait = 10 * time.Second })
}

// n1 is slow, and n3 dies before it has signed a reading, so the log gets no right date. But the others have heard n3's clock.
func TestVotersFallBackFromATimeThatNoClockEntryHas(t *testing.T) {
	storyFromGenesis(t, 3, func(s *stage) {
		hearRightClocksAndSignNone(s)
		s.setClocks(0)
		s.runFor(3 * time.Second)
		s.expectVerdict(gap/2, 0, isUndecided)
	})
}

func TestVotersRestartAsTheyFallBackFromATimeThatNoClockEntryHas(t *testing.T) {
	storyFromGenesis(t, 3, func(s *stage) {
		hearRightClocksAndSignNone(s)
		s.setClocks(0)
		s.restart(1, 2)
		s.runFor(3 * time.Second)
		s.expectVerdict(gap/2, 0, isUndecided)
	})
}

// hearRightClocksAndSignNone leaves the log with slow dates alone, although two right clocks have been heard.
func hearRightClocksAndSignNone(s *stage) {
	s.gateways = guests(2, gap)
	s.machine(2).skew, s.machine(3).skew = gap, gap
	for n := 1; n <= 3; n++ {
		s.restart(n)
	}
	s.runFor(100 * ms)
	s.elect(1)
	s.kill(3)
	s.free = true
	s.expect(s.writesWithin(promisedWait), "a write commits")
	s.runFor(3 * time.Second)
}
