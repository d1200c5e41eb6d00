package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// In these stories version 6 gives a wrong verdict, and version 5 does not.

// The outage is real. Writes then go on with right dates, until the voters' clocks fall back to before it. The members' stay right.
func TestRightMembersKeepADeadlinePassedWhenTheVotersFallBack(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.save(1)
		s.gateways = guests(3, gap)
		s.startAllAhead(gap)
		s.runFor(3 * time.Second)
		s.expect(s.writesWithin(promisedWait), "a write commits")
		s.runFor(10 * time.Second)
		s.setClocks(0)
		s.runFor(3 * time.Second)
		if !s.held.hasClocks {
			s.expect(s.ledgerLead() > gap/2, "a deadline within the outage stays passed")
			return
		}
		known.Bug(t, "held-lapse-reopens", func() error {
			if s.verdictOn(gap/2, 0) == isOpen {
				return known.Symptom("a slow signer can use a deadline that passed hours ago")
			}
			return nil
		})
	})
}

// Version 5 takes no write for 25 minutes, in which the clocks can be set.
func TestNoDeadlinePassesAtOnceWhenVotersAndASignerStartAYearAhead(t *testing.T) {
	storyOfBothDatings(t, 3, func(s *stage) {
		s.save(1)
		s.gateways = append(guests(1, 0), gateway{"signer", year, nil})
		s.startAllAhead(year)
		if s.writesWithin(5 * time.Second); !s.held.hasClocks {
			s.expect(s.ledgerLead() <= 0, "no deadline has passed")
			return
		}
		known.Bug(t, "year-ahead-lapses-at-once", func() error {
			if s.verdictOn(300*day, year) == hasPassed {
				return known.Symptom("a deadline that is 300 days away has passed")
			}
			return nil
		})
	})
}
