package admission

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
)

// drain serves 100 writes a millisecond, with commits of 80 ms, and returns when each member's line ran out.
func (b *bench) drain(limit time.Duration) (emptyAfter map[string]time.Duration) {
	var flying []*Ticket[string]
	credit := 0
	emptyAfter = map[string]time.Duration{}
	for began := b.clock; b.clock.Sub(began) < limit; b.pass(time.Millisecond) {
		for credit += 100; credit > 0; {
			turn := b.turn()
			if credit -= len(turn); len(turn) == 0 {
				credit = 0
				break
			}
			b.Applied(turn...)
			if flying = append(flying, turn...); turn[0].line.waitingWrites == 0 {
				emptyAfter[turn[0].Request] = b.clock.Sub(began)
			}
		}
		for ; len(flying) > 0 && b.clock.Sub(flying[0].since) >= 80*time.Millisecond; flying = flying[1:] {
			b.Done(flying[0])
		}
	}
	b.Done(flying...)
	return emptyAfter
}

// pileUp offers writes that were submitted evenly over 5 s, from a time on.
func (b *bench) pileUp(member string, writes int, from entry.Time) {
	for i := range writes {
		b.expiry = from + entry.Time(5000*i/writes)
		b.offer(member, 1, 1)
	}
}

func TestAfterAStallTheLinesEndTogether(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		b := newBench()
		if stalled {
			b.pass(stallAfter + 1)
		}
		b.pileUp("large", 90_000, 0)
		b.pileUp("small", 10_000, 0)
		b.offer("quiet", 3, 1)
		empty := b.drain(2 * time.Second)
		if together := empty["small"] > empty["large"]*8/10; together != stalled || empty["large"] == 0 {
			t.Errorf("stalled %v: the lines ran out after %v", stalled, empty)
		}
		if after, served := empty["quiet"]; !served || after > 0 {
			t.Errorf("stalled %v: a member with three writes waited %v", stalled, after)
		}
	}
}

func TestASurgeIsBusyOnlyForSizeAndEnds(t *testing.T) {
	b := newBench()
	b.pass(stallAfter + 1)
	b.offer("flood", 160_000, 1)
	b.drain(time.Second)
	if !b.takes("flood", 100) || b.takes("flood", maxBacklogBytes) {
		t.Fatal("in a surge, want a line to take more until it is full")
	}
	for range longestSurge/time.Second - 1 {
		b.offer("flood", 100_000, 1)
		b.drain(time.Second)
	}
	if b.takes("flood", 100) {
		t.Fatal("after the surge, an old line took more")
	}
	b.offer("other", 5000, 1)
	if after, served := b.drain(time.Second)["other"]; !served || after > 110*time.Millisecond {
		t.Fatalf("after the surge, a second member needed %v for what takes 100 ms at half of the pace", after)
	}
}

// A connection's first round trips carry as much for a small member as for a large one.
func TestASurgeTakesBackAHeadStart(t *testing.T) {
	b := newBench()
	b.offer("large", 50_000, 1) // what it had before the stall does not count
	b.drain(time.Second)
	b.pass(stallAfter + 1)
	b.pileUp("small", 10_000, 0)
	b.drain(50 * time.Millisecond)
	b.pileUp("large", 90_000, 0)
	b.drain(400 * time.Millisecond)
	if small, large := b.members["small"].waitingWrites, b.members["large"].waitingWrites; small < 4500 || large > 51_000 {
		t.Errorf("%d of the small member's 10,000 wait, and %d of the large one's 90,000", small, large)
	}
}

func TestOnlyTheBacklogOfASurgeIsTakenInRuns(t *testing.T) {
	for _, c := range []struct {
		idle, waited time.Duration
		want         int
	}{{stallAfter + 1, backlogWait + 1, surgeRun}, {stallAfter + 1, 0, 1}, {0, backlogWait + 1, 1}} {
		b := newBench()
		b.pass(c.idle)
		b.offer("one", 100, 1)
		b.offer("other", 100, 1)
		b.pass(c.waited)
		tickets := b.Take(1)
		if last := tickets[len(tickets)-1]; len(tickets) != c.want || last.Request != "one" || last.backlogged != (c.want > 1) {
			t.Errorf("idle for %v, and after a wait of %v: took %d, up to %+v", c.idle, c.waited, len(tickets), last)
		}
	}
}

func TestARunEndsWhereItsMemberHasNoRoom(t *testing.T) {
	b := newBench()
	b.pass(stallAfter + 1)
	b.offer("flood", 5000, 1)
	b.pass(backlogWait + 1)
	if tickets, _ := b.takeAll(false); len(tickets) != surgeDepth*maxUnapplied {
		t.Errorf("%d writes were taken and not applied", len(tickets))
	}
}

// The small member has more new writes than old, and the large one a new write at the head of its line.
func TestASurgeServesOldWritesBeforeNewOnes(t *testing.T) {
	b := newBench()
	b.pass(stallAfter + 1)
	b.pileUp("large", 20_000, 0)
	b.expiry = 6000
	b.offer("large", 2, 1)
	b.pileUp("large", 20_000, 0)
	b.pileUp("small", 5000, 0)
	b.pileUp("small", 30_000, 5500)
	b.drain(460 * time.Millisecond)
	if large := b.members["large"].waitingWrites; large > 0 {
		t.Errorf("%d old writes wait, when there was time for all", large)
	}
}

func TestEarlyExpiriesPutOffOthersOnlyForALimitedTime(t *testing.T) {
	b := newBench()
	b.pass(stallAfter + 1)
	b.offer("flood", 160_000, 1)
	b.expiry = 30_000
	b.offer("honest", 5000, 1)
	if after, served := b.drain(longestSurge)["honest"]; !served || after > longestPutOff+110*time.Millisecond {
		t.Fatalf("the honest member needed %v; served: %v", after, served)
	}
}

func TestANewWriteAtItsHeadDoesNotHoldALineBack(t *testing.T) {
	b := newBench()
	b.pass(stallAfter + 1)
	for _, offer := range []struct {
		member string
		writes int
		expiry entry.Time
	}{{"mixed", surgeRun, 0}, {"mixed", 1, 9000}, {"mixed", 1000, 0}, {"other", 1000, 5000}} {
		b.expiry = offer.expiry
		b.offer(offer.member, offer.writes, 1)
	}
	b.pass(backlogWait + 1)
	if _, members := b.takeAll(true); members[2*surgeRun] != "mixed" {
		t.Errorf("after one turn each, the next was %s", members[2*surgeRun])
	}
}
