package load

import (
	"sync"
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
	recorder  *recorder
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
	ended   time.Time
	counts  [outcomeCount]int
}

func newTally(digits int) tally {
	return tally{waits: hdrhistogram.New(1, time.Hour.Microseconds(), digits)}
}

func (t *tally) add(outcome Outcome, wait time.Duration, items int) {
	t.counts[outcome] += items
	t.longest = max(t.longest, wait)
	if outcome != Unknown {
		_ = t.waits.RecordValues(min(wait, time.Hour).Microseconds(), int64(items))
	}
}

func (t *tally) percentile(p float64) float64 { return float64(t.waits.ValueAtPercentile(p)) / 1000 }

func (t *tally) max() float64 { return float64(t.longest.Microseconds()) / 1000 }

type recorder struct {
	plan Plan
	zero time.Time

	mu       sync.Mutex
	drained  sync.Cond
	open     int
	overrun  bool
	last     time.Duration // when the last item finished
	warm     [outcomeCount]int
	total    tally
	lateness tally
	seconds  []tally
}

func newRecorder(plan Plan) *recorder {
	r := &recorder{plan: plan, total: newTally(3), lateness: newTally(2)}
	r.drained.L, r.zero = &r.mu, time.Now().Add(plan.Warmup+time.Millisecond)
	return r
}

func (r *recorder) now() time.Duration { return time.Since(r.zero) }

// begin opens a group, unless the run has overrun.
func (r *recorder) begin(scheduled, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if limit := r.plan.MaxBacklog; limit > 0 && float64(r.open)/r.plan.Rate+(now-scheduled).Seconds() > limit.Seconds() {
		r.overrun = true
	}
	if r.overrun {
		return false
	}
	if r.open += r.plan.Group; scheduled >= 0 {
		r.lateness.add(Saved, now-scheduled, 1)
	}
	return true
}

// Grow adds items to the group, for a target whose groups vary. Call it before Done.
func (t Ticket) Grow(items int) {
	t.recorder.mu.Lock()
	defer t.recorder.mu.Unlock()
	t.recorder.open += items
}

// Done ends some items of the group.
func (t Ticket) Done(outcome Outcome, items int) {
	r := t.recorder
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open -= items; r.open == 0 {
		r.drained.Signal()
	}
	if t.scheduled < 0 {
		r.warm[outcome] += items
		return
	}
	second := int(t.scheduled / time.Second)
	for len(r.seconds) <= second {
		r.seconds = append(r.seconds, newTally(2))
	}
	r.seconds[second].add(outcome, now-t.scheduled, items)
	r.seconds[second].ended = r.zero.Add(now)
	r.total.add(outcome, now-t.scheduled, items)
	r.last = max(r.last, now)
}

func (r *recorder) result() *Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.open > 0 {
		r.drained.Wait()
	}
	t := &r.total
	result := &Result{
		PerSecond: float64(int(float64(t.counts[Saved]+t.counts[Refused]) / max(r.plan.Duration, r.last).Seconds())),
		P50:       t.percentile(50), P99: t.percentile(99), P999: t.percentile(99.9), Max: t.max(),
		Saved: t.counts[Saved], Refused: t.counts[Refused], Unknown: t.counts[Unknown], Wrong: t.counts[Wrong] + r.warm[Wrong],
		Offered: r.plan.Rate, Warmup: r.plan.Warmup.Seconds(), Seconds: r.plan.Duration.Seconds(),
		LateP99: r.lateness.percentile(99), Overrun: r.overrun, AllSaved: t.counts[Saved] + r.warm[Saved],
	}
	for i := range r.seconds {
		s := &r.seconds[i]
		result.Timeline = append(result.Timeline, Second{s.counts[Saved], s.counts[Unknown], s.percentile(50), s.percentile(99), s.max(), s.ended})
	}
	return result
}

// Waited returns how long ago the group was scheduled.
func (t Ticket) Waited() time.Duration { return t.recorder.now() - t.scheduled }
