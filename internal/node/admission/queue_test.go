package admission

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/wake"
)

// leader takes from a queue on a clock of its own, and applies at once.
type leader struct {
	*Queue[string]
	clock time.Duration
	size  uint64
}

func newLeader() *leader {
	l := new(leader)
	l.Queue = NewQueue[string](func() time.Duration { return l.clock }, func() {})
	l.Moved(1, 0, 0)
	return l
}

func (l *leader) Offer(member string, weight int, batch string) bool {
	return l.Queue.Offer(Line{Member: member}, weight, batch)
}

func (l *leader) take(weight int) []*Ticket[string] { return l.Take(nil, weight) }

func (l *leader) flood(member string) {
	for l.Offer(member, 64, member) {
	}
}

// drain takes all that it may, and returns the weight of that for each member.
func (l *leader) drain() map[string]int {
	taken := map[string]int{}
	for tickets := l.take(1); len(tickets) > 0; tickets = l.take(1) {
		t := tickets[0]
		if t.Overdue {
			taken["overdue"] += t.weight
			l.Applied(t, 0)
			continue
		}
		taken[t.Batch] += t.weight
		l.size += uint64(t.weight)
		l.Applied(t, l.size)
	}
	return taken
}

func TestAFloodGetsItsShareAndHoldsUpNobody(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	if got := l.drain()["flooder"]; got != ownShare {
		t.Fatalf("the flooder has %d uncommitted", got)
	}
	if !l.Offer("quiet", 1, "quiet") || l.drain()["quiet"] != 1 {
		t.Fatal("the quiet member waits")
	}
	if l.Moved(1, ownShare-64, 0); l.drain()["flooder"] != floodShare-64 {
		t.Fatal("beside the quiet member's write, the flooder does not get exactly its smaller share")
	}
	if l.Moved(1, ownShare+1, 0); l.drain()["flooder"] != ownShare-(floodShare-64) {
		t.Fatal("alone again, the flooder does not get its whole share")
	}
	if l.Moved(1, ownShare+1+640, 0); l.drain()["flooder"] != 640 {
		t.Fatal("a commit does not make as much room")
	}
}

func TestTheMemberWithTheLeastTakenGoesFirst(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	l.take(128)
	l.Offer("quiet", 1, "quiet")
	if tickets := l.take(1); tickets[0].Batch != "quiet" {
		t.Fatalf("it takes from %s", tickets[0].Batch)
	}
}

func TestAMemberWaitsWhileMuchOfItsOwnIsUnapplied(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	l.take(128)
	if tickets := l.take(1 << 20); len(tickets) != (maxUnapplied-128)/64 {
		t.Fatalf("it takes %d more batches before any is applied", len(tickets))
	}
}

func TestDistanceAndSlowDisksHoldNobodyBackAtThePeak(t *testing.T) {
	const peak = 25_000
	for _, test := range []struct{ reach, commit time.Duration }{{180 * time.Millisecond, 185 * time.Millisecond}, {0, 900 * time.Millisecond}} {
		l := newLeader()
		l.Moved(1, 0, test.reach)
		for ; l.clock < test.commit; l.clock += time.Millisecond {
			if !l.Offer("bank1", peak/1000, "bank1") || l.drain()["bank1"] != peak/1000 {
				t.Fatalf("%+v: held back after %v", test, l.clock)
			}
		}
	}
}

func TestWhatWaitsTooLongIsTurnedAway(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	l.clock += maxWaitingTime + 1
	if got := l.drain(); got["flooder"] != 0 || got["overdue"] < maxWaiting {
		t.Fatalf("it takes %v", got)
	}
}

func TestTheEndOfATermEmptiesThePipeline(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	l.drain()
	if l.Moved(3, 0, 0); l.drain()["flooder"] != ownShare {
		t.Fatal("batches that may never commit still count")
	}
}

// Applied and Moved take no lock, and must wake a taker all the same.
func TestNoTakerSleepsThroughRoom(t *testing.T) {
	const batches = 1000
	var q *Queue[int]
	var takers wake.Crew
	defer takers.Close()
	taken := make(chan *Ticket[int], batches)
	take := takers.Task(func() {
		for tickets := q.Take(nil, 1); tickets != nil; tickets = q.Take(nil, 1) {
			taken <- tickets[0]
		}
	})
	q = NewQueue[int](func() time.Duration { return 0 }, take)
	q.Moved(1, 0, 0)
	for i := range batches {
		q.Offer(Line{Member: "bank1"}, 64, i)
	}
	take()
	for size := uint64(1); size <= batches; size++ {
		select {
		case ticket := <-taken:
			q.Applied(ticket, size)
		case <-time.After(time.Minute):
			t.Fatalf("nobody takes batch %d", size)
		}
		if size%(ownShare/64) == 0 {
			q.Moved(1, size, 0)
		}
	}
}

// The followers save 80,000 writes a second, and twelve members offer far more.
func TestAnOverloadByAllMembersLeavesLittleInTheLog(t *testing.T) {
	const perMillisecond, span = 80, 4 * time.Second
	l := newLeader()
	var commit uint64
	for ; l.clock < span; l.clock += time.Millisecond {
		commit = min(commit+perMillisecond, l.size)
		l.Moved(1, commit, 0)
		for member := range 12 {
			l.Offer(string(rune('a'+member)), 16, "new")
		}
		l.drain()
	}
	if ahead := time.Duration(l.size-commit) * time.Millisecond / perMillisecond; ahead > 800*time.Millisecond || commit < 95*perMillisecond*uint64(span/time.Millisecond)/100 {
		t.Errorf("%d writes were saved, and the log holds %v of work", commit, ahead)
	}
}

func TestBesideBusyMembersMoreMayBeUnapplied(t *testing.T) {
	const others = 16 * maxUnapplied
	l := newLeader()
	for i := range others / 64 {
		l.Offer(string(rune('a'+i)), 64, "other")
	}
	l.drain()
	l.flood("busiest")
	if got := 64 * len(l.take(1<<20)); got != others/unappliedPart {
		t.Errorf("it takes %d writes before any is applied", got)
	}
}
