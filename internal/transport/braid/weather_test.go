package braid

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

func TestOnlyLastingLossIsABadLine(t *testing.T) {
	type counts struct{ packets, resent, needless int }
	for name, test := range map[string]struct {
		rounds []counts
		bad    bool // after the last round, and no sooner
	}{
		"chance on a quiet link": {[]counts{{40, 4, 0}, {11, 1, 0}, {12, 2, 0}, {11, 1, 0}}, false},
		"lossy rounds apart":     {[]counts{{40, 9, 0}, {40, 9, 0}, {40, 0, 0}, {40, 9, 0}}, false},
		// These two were recorded while the path stood still for 300 ms.
		"a pause":              {[]counts{{82, 21, 0}, {41, 18, 7}, {53, 7, 36}, {48, 0, 1}}, false},
		"a pause, told slowly": {[]counts{{117, 16, 0}, {31, 4, 0}, {51, 15, 28}, {51, 0, 5}}, false},
		"a busy bad line":      {[]counts{{900, 200, 0}, {300, 90, 10}, {200, 70, 20}}, true},
		"a quiet bad line":     {[]counts{{11, 2, 0}, {11, 3, 0}, {10, 3, 1}, {11, 4, 0}}, true},
	} {
		var w weather
		for i, c := range test.rounds {
			now := time.Minute + time.Duration(i)*160*time.Millisecond
			w.note(now, &round{packets: c.packets, resent: c.resent, needless: c.needless})
			if want := test.bad && i == len(test.rounds)-1; w.badLine(now) != want {
				t.Errorf("%s, round %d: a bad line is %v", name, i, !want)
			}
		}
	}
}

// A leader resigns if every majority needs a bad line, though the next would meet the same policer.
func TestAPolicerIsNotTakenForABadLine(t *testing.T) {
	const width = 2e6 / 8
	known.Bug(t, "policer-costs-election", func() (err error) {
		p, passed, tokens := newPacer(80*ms, always), uint64(0), 0.0
		for now := ms; now < 5*time.Second && err == nil; now += ms {
			if tokens = min(tokens+width/1000, 10*pieceBytes); p.allowedAt(now) <= now {
				if p.sent(now, pieceBytes, false); tokens < pieceBytes {
					p.resent(now, 1, 0)
				} else {
					tokens, passed = tokens-pieceBytes, passed+pieceBytes
				}
			}
			if now%reportTime == 0 {
				p.observe(now, &report{stamp: now, echo: now, delay: time.Hour, received: passed})
			}
			if p.badLine(now) {
				err = fmt.Errorf("the line passes for bad after %v", now)
			}
		}
		return err
	})
}
