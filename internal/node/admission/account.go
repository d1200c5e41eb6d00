package admission

import (
	"sync/atomic"
	"time"
)

// Lines take turns by weight, which is fair only while a unit of weight costs about the same for all. So each line
// has an account of the work that its batches have caused beyond the weight that they have saved. Other weight pays
// for nothing, since anyone can pad a request.
const (
	// workPerWeight is many times what an ordinary write takes. With it and its share, a member at the peak of
	// 25,000 writes a second may have the whole of the ordered goroutine.
	workPerWeight = 30 * time.Microsecond
	// maxPaidWork is the most that a batch's saved writes pay for. So cheap ones cannot buy long turns, behind which
	// all others wait.
	maxPaidWork = 10 * time.Millisecond
	// A line's debt is paid off at one part in shareOfTime of the time that passes.
	shareOfTime = 4
	// Past holdDebt a line's batches wait. Past maxDebt those that have been taken are turned away too. Between the two is
	// room for the work that is done ahead for one batch.
	holdDebt = 25 * time.Millisecond
	maxDebt  = 75 * time.Millisecond
)

// account is safe for concurrent use, and takes no lock.
type account struct {
	paidAt atomic.Int64 // when the debt will be paid off
}

func (a *account) debt(now time.Duration) time.Duration {
	return max(0, time.Duration(a.paidAt.Load())-now) / shareOfTime
}

// add raises the debt. Only time lowers it, and nothing is saved up.
func (a *account) add(work, now time.Duration) {
	for work > 0 {
		old := a.paidAt.Load()
		if a.paidAt.CompareAndSwap(old, max(old, int64(now))+int64(work*shareOfTime)) {
			return
		}
	}
}

// Charge counts work that was done for a batch against its line.
func (q *Queue[T]) Charge(t *Ticket[T], work time.Duration) { t.line.account.add(work, q.now()) }

// Settle is Charge for the last work on a batch that was judged. The weight that it has saved pays for some of that.
func (q *Queue[T]) Settle(t *Ticket[T], work time.Duration, savedWeight int) {
	q.Charge(t, work-min(time.Duration(savedWeight)*workPerWeight, maxPaidWork))
}

// Overdrawn tells whether a batch must be turned away, since its line has caused too much work of late.
func (q *Queue[T]) Overdrawn(t *Ticket[T]) bool { return t.line.account.debt(q.now()) > maxDebt }
