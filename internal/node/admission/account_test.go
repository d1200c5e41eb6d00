package admission

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

// work judges, for a span, whatever the queue lets through of some members' single writes, and returns the time that each got.
func (l *leader) work(span time.Duration, costs map[string]time.Duration) (got map[string]time.Duration, turnedAway int) {
	got = map[string]time.Duration{}
	for end := l.clock + span; l.clock < end; l.clock += 100 * time.Microsecond {
		for member := range costs {
			for line := l.lines[Line{Member: member}]; line == nil || line.waitingWeight < 100; line = l.lines[Line{Member: member}] {
				l.Offer(member, 1, member)
			}
		}
		l.Moved(1, l.size, 0)
		tickets := l.take(1000)
		for _, t := range tickets {
			if t.Overdue || l.Overdrawn(t) {
				turnedAway++
				l.Applied(t, 0)
				continue
			}
			l.clock, got[t.Batch], l.size = l.clock+costs[t.Batch], got[t.Batch]+costs[t.Batch], l.size+1
			l.Settle(t, costs[t.Batch], 1)
			l.Applied(t, l.size)
		}
	}
	return got, turnedAway
}

func TestCostlyBatchesGetOnlyAShareOfTheTime(t *testing.T) {
	effort.Medium(t)
	const span = 10 * time.Second
	got, _ := newLeader().work(span, map[string]time.Duration{"costly": 20 * time.Millisecond, "plain": 2 * time.Microsecond})
	if share := span / shareOfTime; got["costly"] < share*9/10 || got["costly"] > share*11/10 || got["plain"] == 0 {
		t.Errorf("in %v they got %v", span, got)
	}
}

func TestBatchesThatWereTakenTogetherStopAtTheLimit(t *testing.T) {
	l := newLeader()
	for range maxUnapplied {
		l.Offer("costly", 1, "costly")
	}
	tickets := l.take(maxUnapplied)
	began := l.clock
	for _, ticket := range tickets {
		if !l.Overdrawn(ticket) {
			l.clock += 5 * time.Millisecond
			l.Settle(ticket, 5*time.Millisecond, 1)
		}
	}
	if took := l.clock - began; took > 2*maxDebt {
		t.Errorf("%d batches ran for %v", len(tickets), took)
	}
}

// Each write takes 40 microseconds, so at the peak they fill all the time that there is.
func TestAMemberAtThePeakIsNeverHeld(t *testing.T) {
	const span = 10 * time.Second
	got, turnedAway := newLeader().work(span, map[string]time.Duration{"busy": 40 * time.Microsecond})
	if got["busy"] < span*9/10 || turnedAway > 0 {
		t.Errorf("it got %v of %v, and %d batches were turned away", got["busy"], span, turnedAway)
	}
}

func TestOnlySavedWeightPaysForWork(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		saved      int
		work, debt time.Duration
	}{
		"nothing saved":         {0, 40 * ms, 40 * ms},
		"a few saved":           {100, 40 * ms, 37 * ms},
		"all saved, and costly": {3000, 40 * ms, 30 * ms},
		"all saved, and cheap":  {3000, 5 * ms, 0},
	} {
		const earlier = 20 * ms // which no later batch pays for
		l := newLeader()
		l.Offer("member", 3000, "member")
		tickets := l.take(1)
		l.Charge(tickets[0], earlier)
		l.Settle(tickets[0], test.work, test.saved)
		if got := tickets[0].line.account.debt(l.clock) - earlier; got != test.debt {
			t.Errorf("%s: the debt has grown by %v, want %v", name, got, test.debt)
		}
	}
}
