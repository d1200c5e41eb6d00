package braid

import (
	"testing"
	"time"
)

const tenMbit = 10e6 / 8

// drive gives a pacer a report of an idle path at each reportTime, as edit changes it, and the load that send makes.
func drive(p *pacer, from, to time.Duration, send func(now time.Duration) int, edit func(now time.Duration, r *report)) {
	for now := from; now < to; now += ms {
		for bytes := send(now); bytes > 0; bytes -= pieceBytes {
			p.sent(now, pieceBytes, false)
		}
		if now%reportTime == 0 {
			r := &report{stamp: now + time.Hour, echo: now, delay: time.Hour, received: p.tally.sent}
			edit(now, r)
			p.observe(now, r)
			p.followRoute(now, r)
		}
	}
}

func noLoad(time.Duration) int { return 0 }

// passing has full packets take the time that a pipe of the given width needs for them.
func passing(width float64) func(time.Duration, *report) {
	return func(_ time.Duration, r *report) {
		r.fullDelay = r.delay + time.Duration(pieceBytes/width*float64(time.Second))
	}
}

// A link that is never held back keeps its first limit, however full the path is.
func TestAQueueEitherWayMakesALightLinkSparePackets(t *testing.T) {
	for name, queue := range map[string]func(*report){
		"there": func(r *report) { r.delay += 20 * ms },
		"back":  func(r *report) { r.stamp -= 20 * ms },
	} {
		p := newPacer(80*ms, always)
		drive(&p, reportTime, time.Second, noLoad, func(time.Duration, *report) {})
		before := p.gathering(time.Second)
		drive(&p, time.Second, 1200*ms, noLoad, func(_ time.Duration, r *report) { queue(r) })
		if got := p.gathering(1200 * ms); before != gatherTime || got < 5*gatherTime || p.gathering(time.Minute) != gatherTime {
			t.Errorf("%s: it gathers for %v, and then for %v", name, before, got)
		}
	}
}

func TestALimitRisesWithCareNearTheWidthThatFullPacketsShow(t *testing.T) {
	cut := func() *pacer {
		p := newPacer(80*ms, always)
		drive(&p, reportTime, time.Second, noLoad, passing(tenMbit))
		p.cut(time.Second, tenMbit/4, 0.8, 2)
		p.tightUntil = time.Minute
		return &p
	}
	backlog := func(p *pacer) func(time.Duration) int {
		return func(now time.Duration) int {
			if p.allowedAt(now) > now {
				return 0
			}
			return int(p.limit / 500)
		}
	}
	quiet, narrow, wide := cut(), cut(), cut()
	if drive(quiet, time.Second, 10*time.Second, noLoad, passing(tenMbit)); quiet.limit > tenMbit {
		t.Errorf("with no load the limit has risen to %.0f", quiet.limit)
	}
	if drive(narrow, time.Second, 2*time.Second, backlog(narrow), passing(tenMbit)); narrow.limit < tenMbit/2 || narrow.limit > tenMbit {
		t.Errorf("a second after the cut the limit is %.0f", narrow.limit)
	}
	if drive(wide, time.Second, 2*time.Second, backlog(wide), passing(100*tenMbit)); wide.limit < 3*tenMbit {
		t.Errorf("on a wide path it is only %.0f", wide.limit)
	}
}

// Other senders' bursts come again and again, and say nothing against the width that a jump went by.
func TestALateCutDoesNotPutOffTheNextJump(t *testing.T) {
	p := newPacer(80*ms, always)
	p.base = time.Hour
	for now := time.Second; now < 20*time.Second; now += 2 * time.Second {
		p.cut(now, leastRate, 1, 2)
		if p.widen(now+200*ms, &report{delay: time.Hour, fullDelay: time.Hour + ms}); p.limit < smallRate {
			t.Fatalf("at %v the limit stays at %.0f", now, p.limit)
		}
	}
}

// In a queue that others keep full, a full packet is now and then as quick as the quickest.
func TestAQueueThatPassesForARouteCausesNoJump(t *testing.T) {
	p := newPacer(80*ms, always)
	drive(&p, reportTime, time.Second, noLoad, func(time.Duration, *report) {})
	p.limit = leastRate
	p.cut(time.Second, leastRate, 1, 2)
	drive(&p, time.Second, 2*time.Second, noLoad, func(_ time.Duration, r *report) {
		r.delay += 40 * ms
		r.fullDelay = r.delay
	})
	if p.base == time.Hour || p.limit > thriftRate {
		t.Errorf("the base is %v longer, and the limit %.0f", p.base-time.Hour, p.limit)
	}
}

func TestALinkThatGivesWayBeginsWithATrickle(t *testing.T) {
	p := newPacer(80*ms, always)
	if p.setManners(Yielding); p.limit > thriftRate {
		t.Errorf("it begins at %.0f", p.limit)
	}
}
