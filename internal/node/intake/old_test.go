package intake

import (
	"slices"
	"testing"
	"time"
)

func (s *stage) offerOld(line string, batches int) {
	s.t.Helper()
	for range batches {
		b := newBatch(line, 1024)
		if b.Old = true; !s.Offer(s.now, b) {
			s.t.Fatalf("the desk turns away an old batch of %s", line)
		}
	}
}

func TestANewWritePassesItsMembersOldOnes(t *testing.T) {
	s := newStage(t)
	s.offerOld("bank1", 8)
	s.offer("bank1", 1)
	if s.room = 1; s.expect(1).Send[0].Old {
		t.Fatal("on a narrow link the old writes go first")
	}
	s.room = 1 << 20
	s.expect(leastWindow / 1024)
	s.now += time.Second
	s.offer("bank1", 1)
	s.expect(1)
}

func TestTheWindowForOldWritesFollowsTheirVerdicts(t *testing.T) {
	s := newStage(t)
	s.status.ChosenTrip = 100 * time.Millisecond
	judge := func(after time.Duration, sent []Forward) {
		s.now += after
		for _, f := range slices.Clone(sent) {
			s.answer(f.ID, Judged, Point{Term: 1, Size: 90})
		}
	}
	s.offerOld("bank1", 14)
	judge(s.status.ChosenTrip, s.expect(2).Send)
	judge(s.status.ChosenTrip+lateOldVerdict, s.expect(6).Send)
	s.expect(2)
}
