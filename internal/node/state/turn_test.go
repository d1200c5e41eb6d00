package state

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

func TestOnePauseDoesNotEndATurn(t *testing.T) {
	var now time.Duration
	turn := BeginTurn(func() time.Duration { return now })
	for _, over := range []bool{false, true} {
		now += time.Second
		if turn.step(0); turn.isOver() != over {
			t.Fatalf("after %v it has counted %v", now, turn.Work())
		}
	}
}

// A leader of 0.2.0 saved all of a request, whatever that changed.
func TestAUnitThatRewritesItsRowsOverAndOverIsAppliedInLittleMemory(t *testing.T) {
	leader, follower := newChain(t, nil), newChain(t, nil)
	var writes []entry.Write
	for i := range 20 {
		writes = append(writes, issue(i, "bank1"))
	}
	leader.save("shipper1", writes...)
	writes = nil
	for i := range entry.MaxWrites {
		id := fmt.Sprintf("shipper1/B%d", i%20)
		writes = append(writes, trade.Transfer(id, uint64(1+i/20), trade.Party{Member: "bank1"}))
	}
	leader.save("bank1", writes...)
	leader.root(false)

	follower.gatherFrom = 10 << 10
	check(t, follower.follow(leader.entries[1:21]...))
	size, digest := follower.Size(), follower.Digest()
	check(t, follower.follow(leader.entries[21:len(leader.entries)-2]...))
	if got, all := follower.Backlog(), leader.Backlog(); got > all/5 {
		t.Errorf("it keeps %d bytes of the %d that were written", got, all)
	}
	if follower.Rollback(size); follower.Digest() != digest {
		t.Fatal("the unit is not undone")
	}
	follower.cut(size)
	check(t, follower.follow(leader.entries[21:]...))
	check(t, follower.Advance())
	follower.checkAgainstTwin()
}

// A unit is undone as a whole, so a node keeps each of its rows as it was and as it is.
func TestAUnitThatChangesManyLargeRowsIsAppliedInLittleMemory(t *testing.T) {
	const turnBytes = int64(MaxTurnWork / changedByteWork)
	leader, follower := newChain(t, nil), newChain(t, nil)
	var writes []entry.Write
	for i := range 200 {
		leader.save("bank1", trade.PutRecord(fmt.Sprint(i), 0, make([]byte, trade.MaxValueSize), false))
		writes = append(writes, trade.PutRecord(fmt.Sprint(i), 1, nil, false))
	}
	check(t, follower.follow(leader.entries[1:]...))
	size, before := len(leader.entries), follower.Backlog()
	leader.save("bank1", writes...)
	check(t, follower.follow(leader.entries[size:]...))
	known.Bug(t, "old-request-needs-memory", func() error {
		return known.Excess("the bytes kept for one request", follower.Backlog()-before, 2*turnBytes, int64(2*len(writes)*trade.MaxValueSize))
	})
}
