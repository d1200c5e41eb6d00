package sim

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

// These stories go beyond crashes of a minority, and each shows an open bug.

// resumes starts every founder of three, and fails if no write commits.
func (s *stage) resumes() error {
	s.restart(1, 2, 3)
	if s.free = true; !s.writesWithin(patience) {
		return errors.New("all voters are up and n3 holds the whole ledger, but no write commits")
	}
	return nil
}

func TestWritesResumeAfterAMajorityHasLostItsDisks(t *testing.T) {
	for name, restored := range map[string]bool{"emptied": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				disks := []image{emptyImage(), emptyImage()}
				if restored {
					disks = []image{s.machine(1).disk.clone(), s.machine(2).disk.clone()}
				}
				for range 40 { // TestWritesResumeOnCopiesThatAreAFewSyncsOld has the case of one write.
					s.save(1)
					s.settle()
				}
				s.kill(1, 2, 3)
				s.machine(1).disk, s.machine(2).disk = disks[0], disks[1]
				known.Bug(t, "majority-of-disks-lost", s.resumes)
			})
		})
	}
}

func TestOneVoterThatLiesInAnElectionUndoesNoSavedWrite(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.isolate(3)
		s.save(1)
		s.kill(1)
		s.heal()
		s.expect(!s.wins(3), "while n2 is honest, n3 loses for lack of the write")
		s.tamper(func(l letter) { l.Size += 1000 }, sentTo(2), kind(consensus.KindAskVote)) // so n2 votes whatever the log
		known.Bug(t, "lying-voter", func() error {
			violation := catch(func() { s.wins(3) })
			if violation == nil {
				return nil
			}
			s.expect(violation.Property == "leader-complete", "another rule broke: %v", violation)
			return violation
		})
	})
}
