package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// SlowWrite is the slowest of some writes whose waits overlap, and so most likely share a cause.
type SlowWrite struct {
	Count    int              `json:"count"` // of those writes
	Call     record.Instant   `json:"call"`
	Wait     time.Duration    `json:"wait_ns"`
	AbleWait time.Duration    `json:"able_wait_ns"` // with the majorities up
	Result   string           `json:"result"`
	Attempts []record.Attempt `json:"attempts"`
}

func (s SlowWrite) String() string {
	var b strings.Builder
	since := func(at record.Instant) time.Duration { return at.Sub(s.Call).Round(time.Millisecond) }
	fmt.Fprintf(&b, "%d writes; the worst, from %v, was %s after %v (%v with majorities up)",
		s.Count, s.Call, s.Result, s.Wait.Round(time.Millisecond), s.AbleWait.Round(time.Millisecond))
	for _, a := range s.Attempts {
		if fmt.Fprintf(&b, "\n        +%v to %s: ", since(a.Sent), a.Node); a.Ended == 0 {
			b.WriteString("no answer")
		} else {
			fmt.Fprintf(&b, "%s at +%v", a.Answer, since(a.Ended))
		}
	}
	return b.String()
}

// listSlow explains the writes that waited long with the majorities up, worst first. It judges nothing.
func (c *run) listSlow(able []span) {
	type wait struct {
		span
		write *record.Write
	}
	var waits []wait
	for i := range c.record.Writes {
		w := &c.record.Writes[i]
		if s := longestOverlap(able, span{w.Call, w.Return}); !w.Flood && s.length() > record.Slow {
			waits = append(waits, wait{s, w})
		}
	}
	for worst, count := range overlapping(waits, func(w wait) span { return w.span }) {
		w := worst.write
		c.Slow = append(c.Slow, SlowWrite{count, w.Call, w.Return.Sub(w.Call), worst.length(), w.Result.String(), w.Attempts})
	}
	slices.SortStableFunc(c.Slow, func(a, b SlowWrite) int { return cmp.Compare(b.AbleWait, a.AbleWait) })
}
