package peer

import "testing"

func TestTheUplinksBudgetHoldsAFloorGrowsAndEnds(t *testing.T) {
	var u uplink
	if got := u.note(false, 1000); got != 0 {
		t.Fatalf("with no overflow the share is %d", got)
	}
	share := u.note(true, 1000)
	if share < 800 || share >= 1000 {
		t.Fatalf("the first share is %d", share)
	}
	for range 100 { // a queue that no cut shortens
		share = u.note(true, float64(share))
	}
	if share != 666 {
		t.Fatalf("the share has fallen to %d", share)
	}
	for range uplinkTicks - 1 {
		next := u.note(false, 0)
		if next <= share {
			t.Fatalf("with no queue the share goes from %d to %d", share, next)
		}
		share = next
	}
	if got := u.note(false, 0); got != 0 {
		t.Fatalf("the budget lasts, at %d", got)
	}
}
