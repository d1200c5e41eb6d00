package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// In these stories all voters start with clocks that are this far past the log. Either they are fast, or the ledger was off for so long.
const gap = 5 * time.Hour

// atOwnNodes gives the owners of the first nodes a gateway each, which reaches no other node.
func (s *stage) atOwnNodes(count int, skew time.Duration) (gateways []gateway) {
	for n := 1; n <= count; n++ {
		gateways = append(gateways, gateway{s.ownerOf(s.machine(n).name), skew, []int{n}})
	}
	return gateways
}

// guests returns the gateways of members that own no node.
func guests(count int, skew time.Duration, reaches ...int) (gateways []gateway) {
	for i := range count {
		gateways = append(gateways, gateway{fmt.Sprint("guest", i), skew, reaches})
	}
	return gateways
}

// startPastTheGap ends with the last voter as the leader.
func (s *stage) startPastTheGap(voters int) {
	s.setClocks(gap)
	for n := 1; n <= voters; n++ {
		s.restart(n)
	}
	s.elect(voters)
	s.free = true
}

// stepWith returns how far the first write moves ledger time once these gateways have connected.
func (s *stage) stepWith(gateways []gateway, more ...gateway) time.Duration {
	s.gateways = append(append(s.gateways, gateways...), more...)
	s.runFor(2 * time.Second)
	s.expect(s.writesWithin(promisedWait), "a write commits")
	return (time.Duration(s.node(s.leader()).state.Time()-epoch.Add(s.now)) * ms).Round(time.Minute)
}

func TestFastGatewaysThatReachEveryNodeDoNotOutweighMostOwners(t *testing.T) {
	for _, c := range []struct{ voters, right, fast int }{{3, 2, 1}, {4, 3, 1}, {4, 4, 1}, {7, 6, 1}, {7, 4, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			storyOfBothDatings(t, c.voters, func(s *stage) {
				s.startPastTheGap(c.voters)
				step := s.stepWith(s.atOwnNodes(c.right, 0), guests(c.fast, gap)...)
				s.expect(step == 0, "ledger time leaps by %v", step)
				s.expectNoLapse()
			})
		})
	}
}

func TestSlowOwnersThatAreAMinorityBackdateNothing(t *testing.T) {
	for name, c := range map[string]struct {
		slow  int
		right []gateway
	}{
		"of the owners":  {2, guests(1, gap)},
		"of the members": {3, guests(4, gap)},
		"of the members, though the leader hears no others": {3, guests(4, gap, 1, 2, 3)},
		"or half of the members":                            {3, guests(3, gap, 1, 2, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, 4, func(s *stage) {
				s.startPastTheGap(4)
				lag := gap - s.stepWith(s.atOwnNodes(c.slow, 0), c.right...)
				s.expect(lag == 0 || s.held.hasClocks, "ledger time lags by %v", lag)
				if s.expectLastDate(gap); s.held.hasClocks { // Two slow members hold ledger time back, and gain nothing by it.
					s.expectVerdict(gap/2, 0, isUndecided)
				}
			})
		})
	}
}

func TestOneFastGatewayAgainstAllOwnersAndManyGuestsOfOneNode(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.startPastTheGap(4)
		others := append(guests(7, 0, 1), gateway{"fast", gap, nil})
		known.Bug(t, "clocks-under-version-5", func() error {
			return known.Excess("the leap", s.stepWith(s.atOwnNodes(4, 0), others...), 0, gap)
		})
	})
}

// The nodes get the same messages in both stories, so whatever dates the second right makes the first leap.
func TestTwoGatewaysAtEveryNodeAgainstAllVotersAndTheirOwners(t *testing.T) {
	step := func(s *stage) time.Duration {
		s.startPastTheGap(4)
		return s.stepWith(s.atOwnNodes(4, gap), guests(2, 0)...)
	}
	t.Run("the two are right", func(t *testing.T) {
		storyAtVersion5(t, 4, func(s *stage) { s.expect(step(s) == 0, "ledger time makes no leap") })
	})
	t.Run("the two are slow", func(t *testing.T) {
		storyAtVersion5(t, 4, func(s *stage) {
			known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the lag", gap-step(s), 0, gap) })
		})
	})
}

func TestOneFastGatewayAgainstTwoRightOwnersOfFour(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.startPastTheGap(4)
		known.Bug(t, "clocks-under-version-5", func() error {
			return known.Excess("the leap", s.stepWith(s.atOwnNodes(2, 0), guests(1, gap)...), 0, gap)
		})
	})
}

func TestOneSlowVoterOfABareMajorityBesideAGatewayThatIsSecondsFast(t *testing.T) {
	storyAtVersion5(t, 5, func(s *stage) {
		s.kill(4, 5)
		s.startAllAhead(gap)
		s.machine(3).skew = 0
		s.restart(3)
		s.runFor(time.Second)
		known.Bug(t, "clocks-under-version-5", func() error {
			return known.Excess("the lag", gap-s.stepWith(s.atOwnNodes(3, gap), guests(1, gap+3*time.Second)...), 0, gap)
		})
	})
}

func TestAJumpOfVotersAndMembersMovesNoLedgerTimeInARollingRestart(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.free, s.gateways = true, guests(2, gap)
		s.setClocks(gap)
		s.restart(1)
		s.runFor(3 * time.Second)
		s.kill(3)
		step := s.stepWith(nil)
		s.expect(step == 0, "ledger time leaps by %v", step)
		s.expectNoLapse()
	})
}
