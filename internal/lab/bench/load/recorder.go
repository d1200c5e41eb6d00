package load

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Outcome is how an item ended.
type Outcome int

// The outcomes.
const (
	Saved   Outcome = iota // or, for a read, answered
	Refused                // rightly
	Unknown                // or "not now": the system gave no answer in time
	Wrong
	outcomeCount
)

// Ticket stands for one scheduled group.
type Ticket struct {
	book      *book
	scheduled time.Duration // from the end of the warm-up
}

// Result sums up the items scheduled after the warm-up. Percentiles are over those that were answered;
// the maximum is over all.
type Result struct {
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
	Saved     int     `json:"saved"`
	Refused   int     `json:"refused"`
	Unknown   int     `json:"unknown"`
	Wrong     int     `json:"wrong"` // in the warm-up too

	Offered  float64  `json:"offered_per_second"`
	Warmup   float64  `json:"warmup_s"`
	Seconds  float64  `json:"duration_s"`
	LateP99  float64  `json:"generator_late_p99_ms"` // part of every wait above
	Overrun  bool     `json:"overrun,omitempty"`     // it ended early, on Plan.MaxBacklog
	Timeline []Second `json:"timeline,omitempty"`

	AllSaved int `json:"-"` // in the warm-up too
}

// Second sums up the items scheduled in one second.
type Second struct {
	Saved   int     `json:"saved"`
	Unknown int     `json:"unknown"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Max     float64 `json:"max_ms"`
	// Ended is when the last of them did, which can be set beside the nodes' logs.
	Ended time.Time `json:"ended,omitzero"`
}

type tally struct {
	waits   *hdrhistogram.Histogram
	longest time.Duration
	ended   time.Duration // when the last item did
	counts  [outcomeCount]int
}

func newTally(digits int) tally {
	return tally{waits: hdrhistogram.New(1, time.Hour.Microseconds(), digits)}
}

func (t *tally) add(outcome Outcome, scheduled, now time.Duration, items int) {
	wait := now - scheduled
	t.counts[outcome] += items
	t.longest, t.ended = max(t.longest, wait), max(t.ended, now)
	if outcome != Unknown {
		_ = t.waits.RecordValues(min(wait, time.Hour).Microseconds(), int64(items))
	}
}

func (t *tally) percentile(p float64) float64 { return float64(t.waits.ValueAtPercentile(p)) / 1000 }

func (t *tally) max() float64 { return float64(t.longest.Microseconds()) / 1000 }

func (t *tally) merge(other *tally) {
	t.waits.Merge(other.waits)
	t.longest, t.ended = max(t.longest, other.longest), max(t.ended, other.ended)
	for outcome, count := range other.counts {
		t.counts[outcome] += count
	}
}

// recorder keeps a book for each pacer, since one lock for all would limit the rate.
type recorder struct {
	plan    Plan
	zero    time.Time
	books   []*book
	overrun atomic.Bool
}

type book struct {
	*recorder
	index int

	mu       sync.Mutex
	drained  sync.Cond
	open     int
	warm     [outcomeCount]int
	total    tally
	lateness tally
	seconds  []tally
}

func newRecorder(plan Plan, books int) *recorder {
	r := &recorder{plan: plan}
	for i := range books {
		b := &book{recorder: r, index: i, total: newTally(3), lateness: newTally(2)}
		b.drained.L, r.books = &b.mu, append(r.books, b)
	}
	r.zero = time.Now().Add(plan.Warmup + time.Millisecond)
	return r
}

func (r *recorder) now() time.Duration { return time.Since(r.zero) }

// begin opens a group, unless the run has overrun.
func (b *book) begin(scheduled, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if limit := b.plan.MaxBacklog; limit > 0 && float64(b.open*len(b.books))/b.plan.Rate+(now-scheduled).Seconds() > limit.Seconds() {
		b.overrun.Store(true)
	}
	if b.overrun.Load() {
		return false
	}
	if b.open += b.plan.Group; scheduled >= 0 {
		b.lateness.add(Saved, scheduled, now, 1)
	}
	return true
}

// second needs b.mu.
func (b *book) second(number int) *tally {
	for len(b.seconds) <= number {
		b.seconds = append(b.seconds, newTally(2))
	}
	return &b.seconds[number]
}

// Grow adds items to the group, for a target whose groups vary. Call it before Done.
func (t Ticket) Grow(items int) {
	t.book.mu.Lock()
	defer t.book.mu.Unlock()
	t.book.open += items
}

// Done ends some items of the group.
func (t Ticket) Done(outcome Outcome, items int) {
	b := t.book
	now := b.now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open -= items; b.open == 0 {
		b.drained.Signal()
	}
	if t.scheduled < 0 {
		b.warm[outcome] += items
		return
	}
	b.second(int(t.scheduled/time.Second)).add(outcome, t.scheduled, now, items)
	b.total.add(outcome, t.scheduled, now, items)
}

// addTo waits until the book's items have finished, and adds it to another.
func (b *book) addTo(sum *book) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.open > 0 {
		b.drained.Wait()
	}
	sum.total.merge(&b.total)
	sum.lateness.merge(&b.lateness)
	for i := range b.seconds {
		sum.second(i).merge(&b.seconds[i])
	}
	for outcome, count := range b.warm {
		sum.warm[outcome] += count
	}
}

func (r *recorder) result() *Result {
	sum := &book{total: newTally(3), lateness: newTally(2)}
	for _, b := range r.books {
		b.addTo(sum)
	}
	t := &sum.total
	result := &Result{
		PerSecond: float64(int(float64(t.counts[Saved]+t.counts[Refused]) / max(r.plan.Duration, t.ended).Seconds())),
		P50:       t.percentile(50), P99: t.percentile(99), P999: t.percentile(99.9), Max: t.max(),
		Saved: t.counts[Saved], Refused: t.counts[Refused], Unknown: t.counts[Unknown], Wrong: t.counts[Wrong] + sum.warm[Wrong],
		Offered: r.plan.Rate, Warmup: r.plan.Warmup.Seconds(), Seconds: r.plan.Duration.Seconds(),
		LateP99: sum.lateness.percentile(99), Overrun: r.overrun.Load(), AllSaved: t.counts[Saved] + sum.warm[Saved],
	}
	for i := range sum.seconds {
		s := &sum.seconds[i]
		second := Second{Saved: s.counts[Saved], Unknown: s.counts[Unknown], P50: s.percentile(50), P99: s.percentile(99), Max: s.max()}
		if s.ended > 0 {
			second.Ended = r.zero.Add(s.ended)
		}
		result.Timeline = append(result.Timeline, second)
	}
	return result
}

// Waited returns how long ago the group was scheduled.
func (t Ticket) Waited() time.Duration { return t.book.now() - t.scheduled }
