package admission

import (
	"testing"
	"time"
)

// One step of the replica can apply any number of batches, and only its end says how much room is left.
func TestAppliedBatchesUseUpTheRoom(t *testing.T) {
	l, applied := newLeader(), 0
	l.Allow(10 * bytesPerWeight)
	for range 100 {
		l.Offer("member", 1, "member")
	}
	for tickets := l.take(1); len(tickets) > 0; tickets = l.take(1) {
		applied++
		l.Applied(tickets[0], uint64(applied))
	}
	if applied != 10 {
		t.Errorf("%d writes went into the room for 10", applied)
	}
}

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

func TestTheDelayThatAFloodCausesInShortLinksLetsNoMoreOfItIn(t *testing.T) {
	l, taken := newLeader(), 0
	l.AllowFloods(2 * floodShare * bytesPerWeight)
	for ; l.clock < 900*time.Millisecond; l.clock += 10 * time.Millisecond {
		l.flood("flooder")
		taken += l.drain()["flooder"]
	}
	if taken != 2*floodShare {
		t.Errorf("%d writes went into links that %d fill", taken, 2*floodShare)
	}
	if l.Offer("quiet", 1, "quiet"); l.drain()["quiet"] != 1 {
		t.Error("the quiet member waits")
	}
	for range 3 {
		l.Queue.Offer(Line{Member: "behind", Old: true}, 64, "old")
	}
	if got := l.drain()["old"]; got != 64 {
		t.Errorf("a backlog gets %d writes in, and should get one batch", got)
	}
	if l.AllowFloods(maxTaken * bytesPerWeight); l.drain()["flooder"] < maxShare {
		t.Error("links that have emptied still hold the flood back")
	}
}
