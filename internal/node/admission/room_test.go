package admission

import (
	"testing"
	"time"
)

func TestNothingIsTakenWhileTheLinksHaveNoRoom(t *testing.T) {
	l := newLeader()
	l.Allow(0)
	l.Offer("early", 1, "early")
	if l.clock += maxNarrowTime; len(l.drain()) > 0 {
		t.Fatal("a batch is taken, or turned away too soon")
	}
	l.Offer("late", 1, "late")
	if l.clock += time.Millisecond; l.drain()["overdue"] != 1 {
		t.Fatal("the early batch is not turned away")
	}
	if l.Allow(bytesPerWeight); l.drain()["late"] != 1 {
		t.Fatal("room lets nothing in")
	}
}
