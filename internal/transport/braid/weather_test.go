package braid

import (
	"testing"
	"time"
)

func TestOneLossyRoundIsNoBadLine(t *testing.T) {
	var w weather
	lossy := &round{packets: 40, resent: 4}
	for _, step := range []struct {
		at  time.Duration
		bad bool
	}{{10 * time.Second, false}, {12 * time.Second, false}, {12*time.Second + 160*time.Millisecond, true}} {
		if w.note(step.at, lossy); w.badLine(step.at) != step.bad {
			t.Errorf("at %v, a bad line: %v", step.at, !step.bad)
		}
	}
}
