package braid

import (
	"testing"
	"time"
)

func TestOnlyAQuickFullPacketLiftsALowLimit(t *testing.T) {
	const base = time.Hour
	for _, test := range []struct {
		name  string
		full  time.Duration
		lifts bool
	}{
		{"no full packet", 0, false},
		{"a pipe of 1 Mbit/s", base + 12*time.Millisecond, false},
		{"a wide pipe", base + time.Millisecond, true},
	} {
		p := newPacer(80*time.Millisecond, always)
		p.limit = leastRate
		p.observe(time.Millisecond, &report{stamp: 1, delay: base, fullDelay: test.full})
		if lifted := p.limit >= smallRate; lifted != test.lifts || p.limit > 12e6/8 {
			t.Errorf("%s leaves a limit of %.0f", test.name, p.limit)
		}
	}
}

// A shaper that lets bursts through looks wide, and overflows after each jump.
func TestJumpsThatFailGrowRare(t *testing.T) {
	p, jumps := newPacer(80*time.Millisecond, always), 0
	p.base = time.Hour
	for now := time.Second; now < 2*time.Minute; now += 100 * time.Millisecond {
		if p.limit > leastRate {
			jumps++
			p.cut(now, leastRate, 1, 2)
		}
		p.widen(now, &report{fullDelay: time.Hour})
	}
	if jumps < 2 || jumps > 10 {
		t.Errorf("it jumped %d times", jumps)
	}
}

func TestALimitThatOneOverflowCutDeeplyComesBackToHalf(t *testing.T) {
	const peak = 400e6 / 8
	p := newPacer(160*time.Millisecond, always)
	p.base, p.limit, p.peak = time.Hour, peak, peak
	p.cut(time.Second, peak/4, 0.8, 2)
	p.peak = p.width
	p.cut(1400*time.Millisecond, peak/10, 0.8, 2)
	if p.widen(2*time.Second, &report{fullDelay: time.Hour + 30*time.Millisecond}); p.limit > peak/10 {
		t.Errorf("with a queue, the limit is %.0f", p.limit)
	}
	if p.widen(3*time.Second, &report{fullDelay: time.Hour}); p.limit != peak/2 || p.step(3*time.Second) > 1.1 {
		t.Errorf("with none, the limit is %.0f and rises %.2f times", p.limit, p.step(3*time.Second))
	}
}
