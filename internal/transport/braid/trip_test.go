package braid

import (
	"testing"
	"time"
)

func TestReportsThatComeLateMakeNoLaneStuck(t *testing.T) {
	const trip, late = 80 * ms, 300 * ms
	p := newPacer(trip, always)
	drive(&p, reportTime, time.Second, noLoad, func(time.Duration, *report) {})
	if got := p.stuckAfter(time.Second); got != trip+stuckTime {
		t.Errorf("with prompt reports a lane is stuck after %v", got)
	}
	drive(&p, time.Second, 1200*ms, noLoad, func(_ time.Duration, r *report) { r.stamp -= late })
	if got := p.stuckAfter(1200 * ms); got < trip+late+reportTime {
		t.Errorf("with late reports it is stuck after %v", got)
	}
	if p.overflowed(1200 * ms); p.stuckAfter(1200*ms) != trip+stuckTime {
		t.Errorf("on a path that overflows it is stuck after %v", p.stuckAfter(1200*ms))
	}
}
