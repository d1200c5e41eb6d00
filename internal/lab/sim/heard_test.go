package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
)

// A node stores a time that half of the voters have reached and no clock entry has. It keeps that for good.

func TestOneFastVoterLeavesNoTimeOnAnyDisk(t *testing.T) {
	for _, v := range []struct{ voters, up int }{{3, 2}, {3, 3}, {4, 3}} {
		t.Run(fmt.Sprint(v.up, " of ", v.voters), func(t *testing.T) {
			story(t, v.voters, func(s *stage) {
				if v.up < v.voters {
					s.kill(v.voters)
				}
				s.free, s.gateways, s.machine(2).skew = true, guests(2, year), year
				s.restart(2)
				s.runFor(5 * time.Second)
				s.machine(2).skew = 0
				s.restart(1, 2)
				s.runFor(3 * time.Second)
				for n := 1; n <= v.up; n++ {
					s.expect(s.node(n).ledger.Heard() <= s.trueTime(), "n%d has stored %v", n, s.node(n).ledger.Heard())
				}
				s.expectVerdict(time.Hour, 0, isOpen)
			})
		})
	}
}

func TestAHoldOrAnIdleLedgerStoresNoFurtherTime(t *testing.T) {
	for _, outage := range []time.Duration{0, gap} {
		t.Run(outage.String(), func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.startAllAhead(outage)
				s.runFor(3 * time.Second)
				stored := func() [3]entry.Time {
					return [3]entry.Time{s.node(1).ledger.Heard(), s.node(2).ledger.Heard(), s.node(3).ledger.Heard()}
				}
				first := stored()
				s.runFor(6 * time.Minute)
				s.expect(s.writesWithin(promisedWait), "a write commits")
				s.expect(s.node(1).state.Clocks().Held == (outage > 0), "only an outage brings a hold")
				s.expect(stored() == first && (first[0] > 0) == (outage > 0), "the nodes stored %v, and then %v", first, stored())
			})
		})
	}
}
