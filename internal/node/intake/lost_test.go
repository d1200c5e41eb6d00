package intake

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/budget"
)

func TestABatchWhoseVerdictIsLostIsSentAgainInTime(t *testing.T) {
	s := newStage(t)
	s.status.ChosenTrip = budget.Trip
	s.accept("bank1", 1)
	s.expect(1)
	sent := s.now
	s.now = sent + budget.Queue + budget.Commit // it may only have waited at the leader
	s.expect(0)
	s.now = sent + budget.Bound - budget.Commit
	s.expect(1)
}

func TestALargeBatchIsNotSentAgainWhileItCrossesANarrowLink(t *testing.T) {
	const size, bytesPerSecond = 1_000_000, 6_000_000 / 8
	s, b := newStage(t), newBatch("bank1", 16)
	if b.Requests[0] = make([]byte, size); !s.Accept(s.now, b) {
		t.Fatal("the desk turns the batch away")
	}
	s.expect(1)
	sent := s.now
	s.Unsent = func(string) int { return max(0, size-int((s.now-sent).Seconds()*bytesPerSecond)) }
	for ; s.now < sent+size*time.Second/bytesPerSecond+budget.Queue; s.now += budget.Heartbeat {
		s.expect(0)
	}
	s.now += budget.Commit // its verdict has been lost
	s.expect(0, Unknown)
}
