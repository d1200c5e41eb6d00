package server

import (
	"container/list"
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// turnWait is how long a call waits for its turn before it is told "busy". The node cannot see a caller give up on a
// connection that stays open, so this also bounds the work that it does for nobody.
const turnWait = time.Second

var errNoTurn = protocol.Failf(protocol.CodeBusy, "this party's earlier calls have used up its share of the node; try again shortly")

// turns bounds how many calls do one kind of work at once, so that they cannot starve commits. It charges each party
// the time that its turns really take, and the party that has used least goes next. So nothing needs a price.
//
// A turn cannot be cut short. Hence no party gets all the slots, however long its calls take.
type turns struct {
	each, all int // slots

	mu       sync.Mutex
	taken    int
	accounts map[string]*account // by party
	// returning is the calls that have stepped aside, and want a slot again. They go first, in order.
	returning []chan struct{}
	// level is the use of the party that went last. Every party counts as having used that much, so none saves up.
	level time.Duration
}

type account struct {
	used    time.Duration
	taken   int
	waiting list.List // of *waiter, oldest first
}

type waiter struct {
	since   time.Time
	granted chan struct{}
}

func newTurns(each, all int) *turns {
	return &turns{each: each, all: all, accounts: map[string]*account{}}
}

// turn is a slot that a party holds. Until it ends, its holder may wait for nothing but the disk, unless it steps aside.
type turn struct {
	turns   *turns
	account *account
	began   time.Time
}

// take waits for a turn. It fails once ctx ends, or if it would have to wait past the deadline.
func (t *turns) take(ctx context.Context, party string, deadline time.Time) (turn, error) {
	if err := ctx.Err(); err != nil {
		return turn{}, err
	}
	t.mu.Lock()
	a := t.accounts[party]
	if a == nil {
		a = new(account)
		t.accounts[party] = a
	}
	if t.hasSlotFor(a) { // so nobody waits who could use it
		t.occupy(a)
		t.mu.Unlock()
		return turn{t, a, time.Now()}, nil
	}
	w := &waiter{since: time.Now(), granted: make(chan struct{})}
	if !w.since.Before(deadline) {
		t.mu.Unlock()
		return turn{}, errNoTurn
	}
	place := a.waiting.PushBack(w)
	t.mu.Unlock()

	overdue := time.NewTimer(deadline.Sub(w.since))
	defer overdue.Stop()
	var err error
	select {
	case <-w.granted:
		return turn{t, a, time.Now()}, nil
	case <-overdue.C:
		err = errNoTurn
	case <-ctx.Done():
		err = ctx.Err()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-w.granted:
		t.vacate(a)
	default:
		a.waiting.Remove(place)
	}
	return turn{}, err
}

// end charges the turn to its party, and passes the slot on.
func (u turn) end() {
	used := time.Since(u.began)
	u.turns.mu.Lock()
	defer u.turns.mu.Unlock()
	u.account.used += used
	u.turns.vacate(u.account)
}

// aside lets other parties use the slot during a wait. The turn still counts against its own party, which bounds how many calls wait.
func (u turn) aside(wait func()) {
	t := u.turns
	t.mu.Lock()
	t.passOn()
	t.mu.Unlock()
	wait()
	granted := make(chan struct{})
	t.mu.Lock()
	if t.taken < t.all {
		t.taken++
		close(granted)
	} else {
		t.returning = append(t.returning, granted)
	}
	t.mu.Unlock()
	<-granted
}

func (t *turns) hasSlotFor(a *account) bool { return t.taken < t.all && a.taken < t.each }

func (t *turns) occupy(a *account) {
	t.level = max(t.level, a.used)
	t.taken, a.taken, a.used = t.taken+1, a.taken+1, t.level
}

func (t *turns) vacate(a *account) {
	a.taken--
	t.passOn()
}

// passOn gives up one of the slots that all parties share.
func (t *turns) passOn() {
	if len(t.returning) > 0 {
		close(t.returning[0])
		t.returning = t.returning[1:]
		return
	}
	t.taken--
	var next *account
	for _, other := range t.accounts {
		if other.waiting.Len() > 0 && t.hasSlotFor(other) && (next == nil || t.goesBefore(other, next)) {
			next = other
		}
	}
	if next != nil {
		t.occupy(next)
		close(next.waiting.Remove(next.waiting.Front()).(*waiter).granted)
	}
}

func (t *turns) goesBefore(a, b *account) bool {
	if usedA, usedB := max(a.used, t.level), max(b.used, t.level); usedA != usedB {
		return usedA < usedB
	}
	return a.waiting.Front().Value.(*waiter).since.Before(b.waiting.Front().Value.(*waiter).since)
}
