package load

import (
	"context"
	"math"
	"time"
)

// MaxP99 is the wait, in milliseconds, within which a rate counts as held.
const MaxP99 = 100

const (
	trialWarmup   = 500 * time.Millisecond
	trialDuration = 2 * time.Second
	precision     = 1.08 // the ratio between a rate that held and one that did not at which the search ends
	lowestRate    = 100
)

// Held tells whether the system kept up.
func (r *Result) Held() bool {
	return !r.Overrun && r.Unknown == 0 && r.Wrong == 0 && r.Saved > 0 && r.P99 < MaxP99
}

// Search finds the highest rate that holds. It brackets it with short trials from plan.Rate, and then
// steps down until a run of the plan's full length holds too. It returns that run, or the first with a
// wrong answer, or the last if none held.
func Search(ctx context.Context, plan Plan, run func(Plan) *Result) *Result {
	plan.MaxBacklog = 5 * MaxP99 * time.Millisecond
	trial := plan
	trial.Warmup, trial.Duration = min(plan.Warmup, trialWarmup), min(plan.Duration, trialDuration)
	good, bad := 0.0, math.Inf(1)
	for bad > good*precision && bad > lowestRate {
		result := run(trial)
		if !result.Held() && !result.Overrun && result.Wrong == 0 {
			result = run(trial) // one stall can spoil so short a trial, and would cap the whole search
		}
		if result.Wrong > 0 || ctx.Err() != nil {
			return result
		}
		if result.Held() {
			good = trial.Rate
		} else {
			bad = trial.Rate
		}
		switch {
		case math.IsInf(bad, 1):
			trial.Rate = 2 * good
		case good == 0:
			trial.Rate = math.Round(bad / 2)
		default:
			trial.Rate = math.Round(math.Sqrt(good * bad))
		}
	}
	plan.Rate = max(good, lowestRate)
	for step := precision; ; step *= 1.02 {
		result := run(plan)
		if result.Held() || result.Wrong > 0 || ctx.Err() != nil || plan.Rate <= lowestRate {
			return result
		}
		plan.Rate = math.Round(plan.Rate / step)
	}
}
