package braid

import "time"

// An overflow cuts the limit far below the path's width, and small steps take seconds to bring it back. But a full packet
// needs 12 ms to pass a pipe of 1 Mbit/s, where a small one needs next to none. So one that is about as quick as the quickest
// shows a path that is wide and empty, at no cost, and the limit jumps. See journal/between-regions.md.

const (
	// A full piece that takes under wideTime longer than the quickest packet has met nothing narrower than 5 Mbit/s.
	// Less than finestTime cannot be told from none.
	wideTime   = 2 * time.Millisecond
	finestTime = wideTime / 4
	// A shaper that lets bursts through looks wide too. So each jump that ends in a cut doubles the wait for the next.
	jumpPause    = 500 * time.Millisecond
	longestPause = time.Minute
)

// jumps is the pacer's record of them.
type jumps struct {
	at, pause time.Duration
	cutAt     time.Duration
	former    float64 // what the path delivered before the latest run of cuts
}

func (j *jumps) noteCut(now time.Duration, peak float64) {
	if j.cutAt < j.at || j.cutAt == 0 || now-j.cutAt > overflowMemory {
		j.former = peak
	}
	j.cutAt = now
}

// widen lifts a limit that is far too low to half of the width that a report shows. Where that is too much to
// measure, what the path has carried before stands for it.
func (p *pacer) widen(now time.Duration, r *report) {
	j, extra := &p.jumps, r.fullDelay-p.base
	if r.fullDelay == 0 || extra > wideTime || p.yields || now < j.at+j.pause {
		return
	}
	shown := pieceBytes / max(extra, finestTime).Seconds()
	width := shown
	if extra <= finestTime {
		width = max(shown, j.former)
	}
	if p.limit >= width/4 {
		return
	}
	if j.at > 0 && j.cutAt > j.at && now-j.at < j.pause+widthMemory {
		j.pause = min(2*j.pause, longestPause)
	} else {
		j.pause = jumpPause
	}
	j.at, p.limit, p.queuedAt = now, max(smallRate, width/2), 0
	p.paidUntil, p.peak = now, max(p.peak, thriftRate) // its debts and its thrift were those of the low limit
	if width > shown {                                 // it has overflowed there before, so it goes on in small steps
		p.width, p.queuedAt = width, now
	}
}
