package check

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// Outage is a time in which the needed majorities were not up and connected. It judges nothing.
type Outage struct {
	From record.Instant `json:"from"`
	// Back is when they were again, or 0 if the run ended first.
	Back record.Instant `json:"back,omitempty"`
	// Waiting counts the writes that had no answer then.
	Waiting int `json:"waiting"`
	// WorstWait is the longest wait with the majorities up, from then until the next outage at most. It is
	// of those writes, and of all that were sent before the last of them was answered.
	WorstWait time.Duration `json:"worst_wait_ns"`
	// FirstSaved and Drained run from Back, to the first receipt of a write that was waiting and to the last answer.
	FirstSaved time.Duration `json:"first_saved_ns"`
	Drained    time.Duration `json:"drained_ns"`
	// WorstNew is WorstWait for the writes that were sent after Back.
	WorstNew time.Duration `json:"worst_new_ns"`
}

func (o Outage) String() string {
	if o.Back == 0 {
		return fmt.Sprintf("from %v to the end", o.From)
	}
	const ms = time.Millisecond
	return fmt.Sprintf("from %v for %v: majorities back at %v with %d writes waiting, worst wait from then %v (first saved after %v, last answered after %v; new writes up to %v)",
		o.From, o.Back.Sub(o.From).Round(ms), o.Back, o.Waiting, o.WorstWait.Round(ms), o.FirstSaved.Round(ms), o.Drained.Round(ms), o.WorstNew.Round(ms))
}

// listOutages reports the gaps between the able spans of the whole run.
func (c *run) listOutages(spans []span, whole span) {
	covered := whole.from
	for len(spans) > 0 {
		count := 1
		for count < len(spans) && spans[count].from <= spans[count-1].to {
			count++
		}
		if spans[0].from > covered {
			c.Outages = append(c.Outages, c.outageBefore(spans[:count], covered))
		}
		covered, spans = spans[count-1].to, spans[count:]
	}
	if covered < whole.to {
		c.Outages = append(c.Outages, Outage{From: covered})
	}
}

// outageBefore describes the outage that some able spans, with no gap between them, put an end to.
func (c *run) outageBefore(spans []span, from record.Instant) Outage {
	o := Outage{From: from, Back: spans[0].from}
	drained := o.Back
	for i := range c.record.Writes {
		if w := &c.record.Writes[i]; w.Call <= o.Back && o.Back < w.Return {
			o.Waiting, drained = o.Waiting+1, max(drained, w.Return)
			if after := w.Return.Sub(o.Back); w.Result == record.Saved && (o.FirstSaved == 0 || after < o.FirstSaved) {
				o.FirstSaved = after
			}
		}
	}
	o.Drained = drained.Sub(o.Back)
	for i := range c.record.Writes {
		if w := &c.record.Writes[i]; w.Call < drained && o.Back < w.Return {
			wait := longestOverlap(spans, span{w.Call, w.Return}).length()
			if o.WorstWait = max(o.WorstWait, wait); w.Call > o.Back {
				o.WorstNew = max(o.WorstNew, wait)
			}
		}
	}
	return o
}
