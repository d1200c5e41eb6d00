package pace

import (
	"testing"
	"time"
)

// How the limit follows a path is tested in internal/lab/lines, with whole links.

func TestUrgentPacketsLeaveTheOthersHalfOfTheLimit(t *testing.T) {
	p, others := New(160*time.Millisecond), 0.0
	p.limit = leastRate
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if p.Sent(now, 200, true); p.AllowedAt(now) <= now {
			p.Sent(now, 1500, false)
			others += 1500
		}
	}
	if share := others / 10 / leastRate; share < 0.45 || share > 0.55 {
		t.Errorf("they got %.2f", share)
	}
}

func TestASenderThatWakesLateStillReachesTheLimit(t *testing.T) {
	p, sent := New(160*time.Millisecond), 0.0
	p.limit = 10e6 / 8
	for now := time.Second; now < 11*time.Second; now += 15 * time.Millisecond {
		for ; p.AllowedAt(now) <= now; sent += 1500 {
			p.Sent(now, 1500, false)
		}
	}
	if share := sent / 10 / p.limit; share < 0.98 || share > 1.02 {
		t.Errorf("it sent %.2f of the limit", share)
	}
}
