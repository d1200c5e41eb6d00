package sim

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

// These stories go beyond crashes of a minority. Some show a limit.

// resumes starts every founder of three, and fails if no write commits.
func (s *stage) resumes() error {
	s.restart(1, 2, 3)
	if s.free = true; !s.writesWithin(patience) {
		return errors.New("all voters are up and n3 holds the whole ledger, but no write commits")
	}
	return nil
}

// vouch is the operator's word that a stopped machine's counter has not been restored.
func (s *stage) vouch(numbers ...int) {
	for _, n := range numbers {
		counter := s.openCounter(s.machine(n))
		_, err := counter.Begin()
		must(errors.Join(err, counter.VouchForCounter()))
	}
}

func TestWritesResumeAfterAMajorityHasLostItsDisks(t *testing.T) {
	for name, restored := range map[string]bool{"emptied": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				disks := []image{emptyImage(), emptyImage()}
				if restored {
					disks = []image{s.machine(1).disk.clone(), s.machine(2).disk.clone()}
				}
				var saved *entry.Request
				for range 40 { // TestWritesResumeOnCopiesThatAreAFewSyncsOld has the case of one write.
					saved = s.save(1)
					s.settle()
				}
				s.kill(1, 2, 3)
				s.machine(1).disk, s.machine(2).disk = disks[0], disks[1]
				s.expect(s.resumes() != nil, "no write commits until an operator vouches for a counter")
				s.kill(1, 2)
				s.vouch(2)
				s.restart(2)
				s.recover(saved)
			})
		})
	}
}

func TestWritesResumeAfterAMajorityHasLostItsDisksAndCounters(t *testing.T) {
	story(t, 3, func(s *stage) {
		saved := s.save(1)
		s.settle()
		s.kill(1, 2, 3)
		for _, m := range s.machines[:2] {
			m.disk, m.platform = emptyImage(), vfs.NewCrashableMem()
		}
		s.expect(s.resumes() != nil, "no write commits until the members sign a recovery order")
		s.expect(s.orderRecovery(s.all, 3), "the members recover")
		s.expect(s.writesWithin(promisedWait), "writes go on")
		s.expect(copiesIn(s.held, saved) == 1, "the saved write stands")
	}, func(w *weather) { w.machines = 3 })
}

// votesForAnything has a node answer each candidate with a vote that claims that it has signed nothing.
func (s *stage) votesForAnything(n int) {
	s.block(sentTo(n), kind(consensus.KindAskVote), func(l letter) bool {
		s.forge(n, l.from+1, s.blindVote(l))
		return true
	})
}

func TestOneVoterThatLiesInAnElectionUndoesNoSavedWrite(t *testing.T) {
	// The last voter lacks a write that all others have signed. The leader dies, and n2 lies.
	laggardWins := func(s *stage, laggard int) error {
		s.isolate(laggard)
		s.save(1)
		s.kill(1)
		s.heal()
		s.expect(!s.wins(laggard), "while n2 is honest, the laggard loses")
		s.votesForAnything(2)
		violation := catch(func() { s.expect(!s.wins(laggard), "the laggard loses") })
		if violation == nil {
			return nil
		}
		s.expect(violation.Property == "leader-complete", "another rule broke: %v", violation)
		return known.Symptom("%w", violation)
	}
	t.Run("four voters", func(t *testing.T) {
		story(t, 4, func(s *stage) { must(laggardWins(s, 4)) })
	})
	t.Run("three voters", func(t *testing.T) {
		story(t, 3, func(s *stage) { known.Bug(t, "lying-voter", func() error { return laggardWins(s, 3) }) })
	})
}
