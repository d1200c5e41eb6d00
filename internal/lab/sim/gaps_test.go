package sim

import (
	"testing"
	"time"
)

func TestWithGaps(t *testing.T) {
	playSeeds(t, RunWithGaps, "packs dropped", "losses accepted", "snapshots installed", "handovers", "progress demanded")
}

// n2 and n3 are whole, and neither can feed n4. Nothing commits without n4.
func TestALaggardThatNoWholeVoterCanFeedGetsASnapshot(t *testing.T) {
	for name, makeGap := range map[string]func(s *stage){
		"packs in buckets": func(s *stage) { s.dropPacks(s.node(2)); s.dropPacks(s.node(3)) },
		"an accepted loss": func(s *stage) { s.loseSegment() },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 4, func(s *stage) {
				s.bucket = memoryBucket{}
				s.restart(1, 2, 3)
				s.recover()
				s.kill(4)
				for range 100 {
					s.save(s.leader())
				}
				s.settle()
				makeGap(s)
				for _, n := range []int{2, 3} {
					s.expect(s.node(n).ledger.Whole() && len(s.node(n).ledger.OnDisk().Missing()) > 0, "n%d is whole, with a gap", n)
				}
				term := s.node(2).status.Term
				s.kill(1)
				s.restart(4)
				s.expect(s.writesWithin(promisedWait), "n2, n3 and n4 commit a write, and are in term %d", s.node(2).status.Term)
				s.runFor(time.Second)
				s.expect(s.node(2).status.Term <= term+2, "the lead stays, but there were %d terms", s.node(2).status.Term-term)
			})
		})
	}
}
