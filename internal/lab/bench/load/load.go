// Package load offers work to a system at a set rate, whether or not the system keeps up, and times
// each item from the moment at which it was scheduled. So a stall counts against every item that it
// delays, the generator's own stalls included. It knows nothing of the system, so two can be compared.
package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// Plan is a run at one rate.
type Plan struct {
	Rate     float64 // items a second
	Group    int     // items that are scheduled for the same moment; at least 1
	Warmup   time.Duration
	Duration time.Duration
	Seed     uint64
	// MaxBacklog, if set, ends the run early once the unfinished items would take this long to schedule.
	MaxBacklog time.Duration
}

// Target starts one group of items without waiting for them, and sees to it that Ticket.Done is called
// once for each. Calls may run at the same time.
type Target func(Ticket)

// One goroutine schedules at most this many groups, and this many items, a second, until there are maxPacers.
const (
	groupsPerPacer = 15_000
	itemsPerPacer  = 150_000
	maxPacers      = 8
)

// Run carries out a plan, and returns once every item has finished.
func Run(ctx context.Context, plan Plan, target Target) *Result {
	groups := plan.Rate / float64(plan.Group)
	pacers := int(min(maxPacers, math.Ceil(max(groups/groupsPerPacer, plan.Rate/itemsPerPacer))))
	r := newRecorder(plan, pacers)
	var all sync.WaitGroup
	for i := range pacers {
		all.Go(func() {
			p := pacer{book: r.books[i], target: target, random: rand.New(rand.NewPCG(plan.Seed, uint64(i))), done: ctx.Done()}
			share := func(d time.Duration) int { return (int(math.Round(groups*d.Seconds())) + i) / pacers }
			_ = p.pace(-plan.Warmup, 0, share(plan.Warmup)) && p.pace(0, plan.Duration, share(plan.Duration))
		})
	}
	all.Wait()
	return r.result()
}

type pacer struct {
	*book
	target Target
	random *rand.Rand
	done   <-chan struct{}
}

// pace starts count groups at independent, evenly random moments of a period: Poisson arrivals, given
// their number. It reports whether it got to the end.
func (p *pacer) pace(from, to time.Duration, count int) bool {
	at := float64(from)
	for ; count > 0; count-- {
		at += (float64(to) - at) * -math.Expm1(-p.random.ExpFloat64()/float64(count))
		scheduled := time.Duration(at)
		now := p.now()
		for ; now < scheduled && !p.cancelled(); now = p.now() {
			sleep(min(scheduled-now, 100*time.Millisecond))
		}
		if p.cancelled() || !p.begin(scheduled, now) {
			return false
		}
		p.target(Ticket{p.book, scheduled})
	}
	return true
}

func (p *pacer) cancelled() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
