package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// No right clock is in reach, so the voters cannot tell this from a power cut of 20 hours, after which they must go on.
func TestAllNodesStartHoursAheadAndNoMemberKnowsBetter(t *testing.T) {
	const skew = 20 * time.Hour
	for name, tell := range map[string]bool{"no member tells the time": false, "the members share the fault": true} {
		t.Run(name, func(t *testing.T) {
			storyAtVersion5(t, 3, func(s *stage) {
				s.membersTellTime, s.membersSkew = tell, skew
				s.startAllAhead(skew)
				s.recover()
				s.setClocks(0)
				s.membersSkew = 0
				s.settle()
				s.recover()
				lead := time.Duration(s.node(s.leader()).state.Time()-epoch.Add(s.now)) * ms
				s.expect(lead > -time.Second, "ledger time is %v behind", -lead)
				known.Bug(t, "clocks-under-version-5", func() error { return known.Excess("the lead of ledger time", lead, 0, skew) })
			})
		})
	}
}
