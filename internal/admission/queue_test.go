package admission

import (
	"slices"
	"testing"
	"time"
)

// bench is a queue with a clock that the test moves, and a Take that doesn't wait.
type bench struct {
	*Queue[string]
	clock time.Time
}

func newBench() *bench {
	b := &bench{clock: time.Unix(1, 0)}
	b.Queue = NewQueue[string](func() time.Time { return b.clock })
	b.surge.tookAt = b.clock // it has been at work
	return b
}

// atWorkAndInASurge runs a test on a queue in each state.
func atWorkAndInASurge(t *testing.T, test func(t *testing.T, b *bench)) {
	t.Run("at work", func(t *testing.T) { test(t, newBench()) })
	t.Run("in a surge", func(t *testing.T) {
		b := newBench()
		b.pass(stallAfter + 1)
		test(t, b)
	})
}

func (b *bench) pass(d time.Duration) { b.clock = b.clock.Add(d) }

func (b *bench) offer(member string, requests, writes int) {
	for range requests {
		b.Offer(member, writes, 100, member)
	}
}

// takeAll takes all that it may. If apply is set, it applies each request at once.
func (b *bench) takeAll(apply bool) (tickets []*Ticket[string], members []string) {
	for t := b.next(b.clock); t != nil; t = b.next(b.clock) {
		tickets, members = append(tickets, t), append(members, t.Request)
		if apply {
			b.Applied(t)
		}
	}
	return tickets, members
}

func TestAQuietMemberGoesAheadOfAFlood(t *testing.T) {
	atWorkAndInASurge(t, func(t *testing.T, b *bench) {
		b.offer("flood", 1000, 10)
		b.offer("quiet", 2, 1)
		if _, members := b.takeAll(true); !slices.Equal(members[:4], []string{"flood", "quiet", "quiet", "flood"}) {
			t.Fatalf("the order begins %v", members[:4])
		}
	})
}

func TestAFloodWaitsForItsOwnWritesToBeApplied(t *testing.T) {
	atWorkAndInASurge(t, func(t *testing.T, b *bench) {
		b.offer("flood", 10, maxUnapplied/2)
		flood, _ := b.takeAll(false)
		b.offer("other", 2, 100)
		if _, members := b.takeAll(false); len(flood) != 2 || !slices.Equal(members, []string{"other", "other"}) {
			t.Fatalf("took %d of the flood, and then %v", len(flood), members)
		}
		b.Applied(flood[0])
		if _, members := b.takeAll(false); !slices.Equal(members, []string{"flood"}) {
			t.Fatalf("once one request was applied, the queue gave %v", members)
		}
	})
}

func TestAFullPipelineTakesOnlyFromMembersWithLittleInIt(t *testing.T) {
	atWorkAndInASurge(t, func(t *testing.T, b *bench) {
		b.offer("large", 10, 100)
		large, _ := b.takeAll(true)
		b.pass(fullAfter + 1)
		b.surge.tookAt = b.clock // or that would be a stall
		b.offer("large", 1, 100)
		b.offer("small", 1, 1)
		if _, members := b.takeAll(true); !slices.Equal(members, []string{"small"}) {
			t.Fatalf("a full pipeline took %v", members)
		}
		b.Done(large...)
		if _, members := b.takeAll(true); !slices.Equal(members, []string{"large"}) {
			t.Fatalf("once it had drained, the pipeline took %v", members)
		}
	})
}

// A queue once took a sudden long round trip for backlog, and starved the busiest members for seconds.
func TestASuddenlyLongerCommitStarvesNobody(t *testing.T) {
	for _, commit := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		for _, perMillisecond := range []int{2, 25} {
			atWorkAndInASurge(t, func(t *testing.T, b *bench) {
				b.offer("large", 1, 1)
				quick, _ := b.takeAll(true)
				b.pass(3 * time.Millisecond)
				b.Done(quick...)
				var flying []*Ticket[string]
				for range 6000 {
					b.offer("large", perMillisecond-perMillisecond/3, 1)
					b.offer("small", perMillisecond/3, 1)
					tickets, _ := b.takeAll(true)
					for flying = append(flying, tickets...); len(flying) > 0 && b.clock.Sub(flying[0].since) >= commit; flying = flying[1:] {
						b.Done(flying[0])
					}
					allowed := time.Duration(0)
					if commit > fullAfter {
						allowed = commit // the pipeline drains in between
					}
					for _, l := range b.active {
						if waited := b.clock.Sub(l.waiting.first.since); waited >= allowed {
							t.Fatalf("with commits of %v at %d writes/ms, a member was held back for %v", commit, perMillisecond, waited)
						}
					}
					b.pass(time.Millisecond)
				}
			})
		}
	}
}

func TestBusyIsForTheMemberWithTheBacklog(t *testing.T) {
	b := newBench()
	b.offer("flood", 1, 1)
	b.pass(maxBacklog + 1)
	if b.Offer("flood", 1, 100, "") || !b.Offer("quiet", 1, 100, "") {
		t.Fatal("want busy for the old line alone")
	}
	if b.Offer("quiet", 1, maxBacklogBytes, "") {
		t.Fatal("a line grew past its limit in bytes")
	}
}

func TestCloseEndsTake(t *testing.T) {
	b := newBench()
	go b.Close()
	if tickets := b.Take(1); len(tickets) != 0 {
		t.Fatalf("took %d tickets from an empty queue", len(tickets))
	}
}

func TestAnOldLineThatIsNearlyServedTakesMore(t *testing.T) {
	b := newBench()
	b.offer("burst", 1000, 1) // served at one a millisecond
	for served := 1; served < 1000; served++ {
		b.pass(time.Millisecond)
		ticket := b.next(b.clock)
		b.Applied(ticket)
		b.Done(ticket)
		if served == 500 && b.Offer("burst", 1, 100, "burst") {
			t.Error("a line with 500 ms to go took more")
		}
		if served == 800 && !b.Offer("burst", 1, 100, "burst") {
			t.Error("a line with 200 ms to go is busy")
		}
	}
	if b.pass(10 * maxBacklog); b.Offer("burst", 1, 100, "burst") {
		t.Error("a line that has stalled took more")
	}
}
