package admission

import (
	"fmt"
	"slices"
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

// A backlog is all at the leader as its drain begins, and what is sent back comes round too late.
func TestAnOldBatchWaitsOutADrainThatKeepsTheBound(t *testing.T) {
	for wait, overdue := range map[time.Duration]bool{1400 * time.Millisecond: false, 1600 * time.Millisecond: true} {
		l := newLeader()
		l.Queue.Offer(Line{"bank1", true}, 1, "old")
		l.clock += wait
		if tickets := l.Take(nil, 1); len(tickets) != 1 || tickets[0].Overdue != overdue {
			t.Errorf("after %v it is not taken, or overdue is not %v", wait, overdue)
		}
	}
}

// The majority is 80 ms away, and takes another 100 ms to check and sync.
func TestAQuickNetworkIsKeptBusyWithOldWrites(t *testing.T) {
	const perMillisecond, reach, lag, span = 450, 80 * time.Millisecond, 180, 2000
	l := newLeader()
	sizes, commit := make([]uint64, lag, lag+span), uint64(0)
	for step := range span {
		if l.clock += time.Millisecond; step%400 == 0 {
			l.backlogs()
		}
		commit = min(commit+perMillisecond, sizes[step])
		l.Moved(1, commit, reach)
		l.drain()
		sizes = append(sizes, l.size)
	}
	if most := uint64(span-lag) * perMillisecond; commit < most*90/100 {
		t.Errorf("only %d writes were saved, where %d could be", commit, most)
	}
}

func TestOnlyAQuickLeaderPreparesMoreOldWritesAtOnce(t *testing.T) {
	for every, most := range map[time.Duration]int{2500 * time.Microsecond: 10_000, 25 * time.Millisecond: 4000} { // 1,000 writes
		l := newLeader()
		l.backlogs()
		var unapplied []*Ticket[string]
		for range 100 {
			l.clock += every
			unapplied = append(unapplied, slices.DeleteFunc(l.take(maxTaken), func(t *Ticket[string]) bool { return t.Overdue })...)
			if l.clock > time.Second {
				break
			}
			l.size += 1000
			l.Applied(unapplied[0], l.size)
			l.Moved(1, l.size, 0)
			unapplied = unapplied[1:]
		}
		if got := 1000 * len(unapplied); got > most || got < most-2000 {
			t.Errorf("a leader that applies 1,000 writes in %v prepares %d at once", every, got)
		}
	}
}
