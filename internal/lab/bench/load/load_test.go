package load

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestStallCountsAgainstAllThatItDelays(t *testing.T) {
	const stall = 200 * time.Millisecond
	var calls atomic.Int64
	// The target itself blocks, once. A closed loop would see one slow item.
	result := Run(t.Context(), Plan{Rate: 2000, Group: 2, Warmup: 10 * time.Millisecond, Duration: stall}, func(ticket Ticket) {
		if calls.Add(1) == 11 {
			time.Sleep(stall)
		}
		ticket.Done(Saved, 2)
	})
	if result.Saved != 400 || result.AllSaved != 420 || result.Max < 200 || result.P50 < 50 || result.LateP99 < 150 || len(result.Timeline) != 1 {
		t.Errorf("%+v", result)
	}
}

func TestOverrunEndsARunAndDoesNotHold(t *testing.T) {
	release := make(chan struct{})
	time.AfterFunc(300*time.Millisecond, func() { close(release) })
	target, stop := Blocking(4, func(ticket Ticket) {
		<-release
		ticket.Done(Saved, 1)
	})
	defer stop()
	result := Run(t.Context(), Plan{Rate: 1000, Group: 1, Duration: time.Minute, MaxBacklog: 50 * time.Millisecond}, target)
	if !result.Overrun || result.Held() || result.Saved > 100 {
		t.Errorf("%+v", result)
	}
}

func TestSearchReportsOnlyARateThatHeldAtFullLength(t *testing.T) {
	for _, capacity := range []float64{900, 30_000, 700_000} {
		// Short trials flatter this system.
		result := Search(t.Context(), Plan{Rate: 25_000, Duration: time.Minute}, func(plan Plan) *Result {
			r := &Result{Saved: 1, Offered: plan.Rate, Seconds: plan.Duration.Seconds()}
			if plan.Rate > capacity*1.2 || plan.Rate > capacity && plan.Duration == time.Minute {
				r.P99 = MaxP99
			}
			return r
		})
		if !result.Held() || result.Seconds != 60 || result.Offered < 0.85*capacity {
			t.Errorf("capacity %v: %+v", capacity, result)
		}
	}
	if result := Search(t.Context(), Plan{Rate: 25_000}, func(Plan) *Result { return &Result{Unknown: 1} }); result.Held() {
		t.Error("a dead system held a rate")
	}
}
