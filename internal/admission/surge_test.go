package admission

import (
	"testing"
	"time"
)

// drain serves 100 writes a millisecond, with commits of 80 ms, and returns when each member's line ran out.
func (b *bench) drain(limit time.Duration) (emptyAfter map[string]time.Duration) {
	var flying []*Ticket[string]
	emptyAfter = map[string]time.Duration{}
	for began := b.clock; b.clock.Sub(began) < limit; b.pass(time.Millisecond) {
		for range 100 {
			if t := b.next(b.clock); t != nil {
				b.Applied(t)
				if flying = append(flying, t); t.line.waitingWrites == 0 {
					emptyAfter[t.Request] = b.clock.Sub(began)
				}
			}
		}
		for ; len(flying) > 0 && b.clock.Sub(flying[0].since) >= 80*time.Millisecond; flying = flying[1:] {
			b.Done(flying[0])
		}
	}
	b.Done(flying...)
	return emptyAfter
}

func TestAfterAStallTheLinesEndTogether(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		b := newBench()
		if stalled {
			b.pass(stallAfter + 1)
		}
		b.offer("large", 90_000, 1)
		b.offer("small", 10_000, 1)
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
	if !b.Offer("flood", 1, 100, "flood") || b.Offer("flood", 1, maxBacklogBytes, "flood") {
		t.Fatal("in a surge, want a line to take more until it is full")
	}
	b.offer("flood", 100_000, 1)
	b.drain(longestSurge - time.Second)
	if b.Offer("flood", 1, 100, "flood") {
		t.Fatal("after the surge, an old line took more")
	}
	b.offer("other", 5000, 1)
	if after, served := b.drain(time.Second)["other"]; !served || after > 110*time.Millisecond {
		t.Fatalf("after the surge, a second member needed %v for what takes 100 ms at half of the pace", after)
	}
}
