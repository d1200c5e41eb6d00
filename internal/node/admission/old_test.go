package admission

import (
	"fmt"
	"testing"
	"time"
)

// backlogs fills twelve members' lines of old writes.
func (l *leader) backlogs() {
	for member := range 12 {
		for range 20 {
			l.Queue.Offer(Line{fmt.Sprint("bank", member), true}, 1000, "old")
		}
	}
}

// The followers save a tenth of what the leader could, and a member sends a new write every 10 ms.
func TestANewWriteWaitsLittleBehindEverybodysBacklog(t *testing.T) {
	const perMillisecond, span = 20, 8 * time.Second
	l := newLeader()
	var commit uint64
	for ; l.clock < span; l.clock += time.Millisecond {
		if l.clock%time.Second == 0 {
			l.backlogs()
		}
		commit = min(commit+perMillisecond, l.size)
		if l.Moved(1, commit, 0); l.clock%(10*time.Millisecond) != 0 {
			continue
		}
		l.Offer("bank1", 1, "new")
		tickets := l.take(1)
		if ahead := time.Duration(l.size-commit) * time.Millisecond / perMillisecond; len(tickets) == 0 || tickets[0].Batch != "new" || ahead > time.Second {
			t.Fatalf("at %v a new write is not taken first, or has %v of work ahead of it", l.clock, ahead)
		}
		l.size++
		l.Applied(tickets[0], l.size)
		l.drain()
	}
	if most := uint64(span/time.Millisecond) * perMillisecond; commit < most*95/100 {
		t.Errorf("only %d writes were saved, where %d could be", commit, most)
	}
}

func TestAnOldBatchThatANewOneAwaitsLeavesTheBacklog(t *testing.T) {
	l := newLeader()
	l.backlogs()
	l.drain()
	for _, name := range []string{"awaited", "old", "awaited"} {
		l.Queue.Offer(Line{"bank1", true}, 1, name)
	}
	l.Hurry("bank1", func(name *string) bool { return *name == "awaited" })
	l.Offer("bank1", 1, "new")
	l.Queue.Offer(Line{"bank1", true}, 1, "old")
	if got := l.take(100); len(got) != 3 || got[0].Batch != "awaited" || got[1].Batch != "awaited" || got[2].IsFirst() {
		t.Errorf("%d batches are taken, or in the wrong order", len(got))
	}
}

func TestOldWritesFillOnlyWhatNewOnesLeaveOfTheRoundTrip(t *testing.T) {
	l := newLeader()
	l.Moved(1, 0, 100*time.Millisecond)
	for range 40 {
		l.Offer("bank1", 1000, "new")
	}
	l.drain()
	l.backlogs()
	if l.drain(); l.old.weight > maxOldTaken+1000 {
		t.Errorf("%d old writes are uncommitted beside %d new ones", l.old.weight, l.fresh.weight)
	}
}

func TestOldWritesStopWhileOneIsLate(t *testing.T) {
	l := newLeader()
	l.backlogs()
	tickets := l.take(1)
	l.Applied(tickets[0], 1000)
	if l.clock += maxDelay; l.drain()["old"] > 0 {
		t.Error("more are taken behind one that is late")
	}
	if l.Moved(1, 1000, 0); l.drain()["old"] == 0 {
		t.Error("none is taken once it has committed")
	}
}

func TestAFloodOfNewWritesStarvesNoBacklog(t *testing.T) {
	l, old := newLeader(), 0
	l.Queue.Offer(Line{"bank2", true}, 1000, "old")
	for ; l.clock <= starvedAfter; l.clock += time.Millisecond {
		l.Offer("flooder", 1, "flooder")
		l.Allow(bytesPerWeight)
		old += l.drain()["old"]
	}
	if old == 0 {
		t.Error("the flood has had the whole link")
	}
}

func TestAMembersTwoLinesShareOneAccount(t *testing.T) {
	l := newLeader()
	l.Offer("bank1", 1, "new")
	tickets := l.take(1)
	l.Charge(tickets[0], maxDebt)
	if l.Queue.Offer(Line{"bank1", true}, 1, "old"); l.drain()["old"] > 0 {
		t.Error("a member in debt gets more time by calling its writes old")
	}
}
