package braid

import (
	"cmp"
	"time"
)

// An overflow cuts the limit far below the path's width, and small steps take seconds to bring it back. But a full packet
// needs 12 ms to pass a pipe of 1 Mbit/s, where a small one needs next to none. So one that is about as quick as the quickest
// shows a path that is wide and empty, at no cost, and the limit jumps. See journal/decisions/between-regions.md.

const (
	// A full piece that takes under wideTime longer than the quickest packet has met nothing narrower than 5 Mbit/s.
	// Less than finestTime cannot be told from none.
	wideTime   = 2 * time.Millisecond
	finestTime = wideTime / 4
	// A shaper that lets bursts through looks wide too. So each jump that ends in a cut doubles the wait for the next.
	jumpPause    = 500 * time.Millisecond
	longestPause = time.Minute
	// carefulStep is the most by which the limit rises in a round, once it is near the width that full packets show.
	carefulStep = 1.07
)

// jumps is the pacer's record of them.
type jumps struct {
	at, pause time.Duration
	cutAt     time.Duration
	failed    bool    // a cut has followed the last one at once
	former    float64 // what the path delivered before the latest run of cuts
}

func (j *jumps) noteCut(now, roundTrip time.Duration, peak float64) {
	if j.cutAt < j.at || j.cutAt == 0 || now-j.cutAt > overflowMemory {
		j.former = peak
	}
	j.cutAt, j.failed = now, j.failed || j.at > 0 && now-j.at < 3*roundTrip+jumpPause
}

// A passage is how much longer the quickest full packet has lately taken than the quickest of any size.
type passage struct {
	anySize, full way
	extra         time.Duration // as of the last full packet of a second in which the path was sometimes empty
}

func (p *passage) note(now time.Duration, r *report, base time.Duration) {
	p.anySize.note(now, r.delay)
	if p.full.note(now, cmp.Or(r.fullDelay, noDelay)); r.fullDelay != 0 && p.anySize.least-base < shortQueue/3 {
		p.extra = p.full.least - p.anySize.least
	}
}

// nearWidth tells whether the limit is at least half of the width that full packets show, on a path that has lately had
// a queue. A queue shows two rounds late, by when a limit that rises fast would be at several times that width.
func (p *pacer) nearWidth(now time.Duration) bool {
	extra := p.passage.extra
	return now < p.tightUntil && extra > finestTime && 2*p.limit >= pieceBytes/extra.Seconds()
}

// widen lifts a limit that is far too low to half of the width that a report shows. Where that is too much to
// measure, what the path has carried before stands for it.
func (p *pacer) widen(now time.Duration, r *report) {
	if now < p.rebasedUntil {
		return
	}
	p.passage.note(now, r, p.base)
	j, extra := &p.jumps, r.fullDelay-p.base
	if r.fullDelay == 0 || extra > wideTime || p.yields || j.cutAt > j.at && now < j.at+j.pause {
		return
	}
	shown := pieceBytes / max(extra, finestTime).Seconds()
	width := shown
	if extra <= finestTime {
		width = max(shown, j.former)
	}
	if p.limit >= 0.4*width {
		return
	}
	if j.failed && now-j.at < j.pause+widthMemory {
		j.pause = min(2*j.pause, longestPause)
	} else {
		j.pause = jumpPause
	}
	j.at, j.failed, p.limit, p.queuedAt = now, false, max(smallRate, width/2), 0
	p.paidUntil, p.peak = now, max(p.peak, thriftRate) // its debts and its thrift were those of the low limit
	if width > shown {                                 // it has overflowed there before, so it goes on in small steps
		p.width, p.queuedAt = width, now
	}
}
