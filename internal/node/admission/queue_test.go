package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
)

// bench is a queue with a clock that the test moves, and a Take that doesn't wait.
type bench struct {
	*Queue[string]
	clock  time.Time
	expiry entry.Time // of the next offers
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
		b.Offer(member, NewTicket(writes, 100, b.expiry, member))
	}
}

// takes offers one write of some size.
func (b *bench) takes(member string, bytes int) bool {
	return len(b.Offer(member, NewTicket(1, bytes, b.expiry, member))) == 0
}

// turn takes one member's turn, if any may have one.
func (b *bench) turn() []*Ticket[string] {
	tickets, _ := b.take(1)
	return tickets
}

// takeAll takes all that it may. If apply is set, it applies each request at once.
func (b *bench) takeAll(apply bool) (tickets []*Ticket[string], members []string) {
	for turn := b.turn(); len(turn) > 0; turn = b.turn() {
		for _, t := range turn {
			tickets, members = append(tickets, t), append(members, t.Request)
		}
		if apply {
			b.Applied(turn...)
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
	fullPipeline(t, false)
	fullPipeline(t, true)
}

func fullPipeline(t *testing.T, stalls bool) {
	atWorkAndInASurge(t, func(t *testing.T, b *bench) {
		b.offer("large", 10, 100)
		large, _ := b.takeAll(true)
		if b.pass(fullAfter + 1); !stalls {
			b.surge.tookAt = b.clock
		}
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
	if b.takes("flood", 100) || !b.takes("quiet", 100) {
		t.Fatal("want busy for the old line alone")
	}
	if b.takes("quiet", maxBacklogBytes) {
		t.Fatal("a line grew past its limit in bytes")
	}
}

func TestRequestsThatAreSetAsideHoldBackOnlyTheirOwnMember(t *testing.T) {
	b := newBench()
	b.offer("repeater", maxUnapplied, 1)
	repeats, _ := b.takeAll(true)
	b.SetAside(repeats...)
	for range 3 {
		b.pass(fullAfter / 2)
		b.surge.tookAt = b.clock
	}
	b.offer("repeater", 1, 1)
	b.offer("other", 10*fewWrites, 1)
	if _, members := b.takeAll(true); len(members) != 10*fewWrites || slices.Contains(members, "repeater") {
		t.Fatalf("it took %v", members)
	}
	b.Applied(repeats[0])
	b.Done(repeats[0])
	if _, members := b.takeAll(true); !slices.Equal(members, []string{"repeater"}) {
		t.Fatalf("after one was answered it took %v", members)
	}
}

func TestOnlyWhatWaitedThroughAStallIsBacklogged(t *testing.T) {
	b := newBench()
	b.offer("bank", 1, 1)
	if b.turn()[0].Backlogged() {
		t.Error("a request that was taken at once is backlogged")
	}
	b.offer("bank", 1, 1)
	b.pass(stallAfter + backlogWait + 1)
	if !b.turn()[0].Backlogged() {
		t.Error("a request that waited through a stall is not backlogged")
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
		turn := b.turn()
		b.Applied(turn...)
		b.Done(turn...)
		if served == 500 && b.takes("burst", 100) {
			t.Error("a line with 500 ms to go took more")
		}
		if served == 800 && !b.takes("burst", 100) {
			t.Error("a line with 200 ms to go is busy")
		}
	}
	if b.pass(10 * maxBacklog); b.takes("burst", 100) {
		t.Error("a line that has stalled took more")
	}
}

func TestThePipelineHoldsOnlySoManyWritesAndBytes(t *testing.T) {
	for _, c := range []struct{ writes, bytes, want int }{{1000, 100, maxWrites / 1000}, {1, 1 << 20, maxBytes >> 20}} {
		atWorkAndInASurge(t, func(t *testing.T, b *bench) {
			for member := range 20 {
				for range 10 {
					b.Offer(strconv.Itoa(member), NewTicket(c.writes, c.bytes, 0, ""))
				}
			}
			first, _ := b.takeAll(true)
			b.Done(first[:3]...)
			if more, _ := b.takeAll(true); len(first) != c.want || len(more) != 3 {
				t.Fatalf("%+v: took %d, and %d more when 3 were done", c, len(first), len(more))
			}
		})
	}
}

func TestOnlyWhatIsDoneLeavesThePipeline(t *testing.T) {
	b := newBench()
	b.offer("large", 4, fewWrites)
	large, _ := b.takeAll(true)
	b.pass(fullAfter + 1)
	b.offer("large", 2, fewWrites)
	b.Done(large[3])
	if _, members := b.takeAll(true); len(members) > 0 {
		t.Fatalf("a full pipeline took %v when its newest request was done", members)
	}
	b.offer("other", 2, fewWrites)
	if b.Done(large[0], large[1]); len(b.turn()) != 1 || len(b.turn()) != 0 {
		t.Fatal("want a full pipeline to take only the other member's first request")
	}
}

func TestOfOneOfferOnlyWhatDoesNotFitIsBusy(t *testing.T) {
	b := newBench()
	busy := b.Offer("member", NewTicket(1, 100, 0, "first"), NewTicket(1, maxBacklogBytes, 0, "large"), NewTicket(1, 100, 0, "last"))
	if _, taken := b.takeAll(true); len(busy) != 1 || busy[0].Request != "large" || !slices.Equal(taken, []string{"first", "last"}) {
		t.Fatalf("%d are busy, and %v were taken", len(busy), taken)
	}
}
