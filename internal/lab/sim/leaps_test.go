package sim

import (
	"fmt"
	"testing"
	"time"
)

// To the voters this is the same as a power cut of 20 hours, after which they must go on. Only the members' clocks tell the two apart.
func TestAllNodesStartHoursAheadAndLedgerTimeStays(t *testing.T) {
	clockStory(t, 3, func(s *stage) {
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
	story(t, 3, func(s *stage) {
		s.startAllAhead(20 * time.Hour)
		s.load(10 * ms)
		s.runFor(800 * ms)
		s.membersTellTime = true
		s.runFor(time.Second)
		s.expectLedgerTime(0)
	})
}

// Such a write is "not now" until the ledger's own time has passed its deadline.
func TestAWriteThatIsTooLateMakesTheLeapToo(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.startAllAhead(10 * time.Minute)
		s.runFor(3 * time.Second)
		leader := s.node(s.leader())
		leader.AskRoot()
		s.runFor(time.Second)
		s.expect(leader.state.Time() > epoch.Add(10*time.Minute), "ledger time has crossed the gap")
	})
}

func TestAJumpThatLastsMovesNoLedgerTimePastTheMembers(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.membersTellTime = true
		s.setClocks(12 * time.Hour)
		s.runFor(3 * time.Second)
		s.expectLedgerTime(0)
	}, longWrong)
}

func TestClocksThatAreSetBeforeAnyMemberComesDoNoHarm(t *testing.T) {
	story(t, 3, func(s *stage) {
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
			story(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew = told, 20*time.Hour
				s.startAllAhead(20 * time.Hour)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expect(s.node(s.leader()).state.Time() > epoch.Add(20*time.Hour), "and is not dated before the outage")
			})
		})
	}
}

func TestMembersWithSlowClocksDoNotStopLedgerTime(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.membersTellTime, s.membersSkew = true, -time.Hour
		s.runFor(5 * time.Second)
		s.expectLedgerTime(0)
	})
}
