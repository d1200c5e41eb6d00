package intake

import (
	"testing"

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
