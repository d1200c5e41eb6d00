package braid

import "time"

const (
	// A link is thrifty under thriftRate: if that is its limit, or if it sends no more and its path overflows.
	thriftRate = 1.5e6 / 8
	// weatherMemory is for how long a round that showed a queue or much loss counts.
	weatherMemory  = time.Second
	overflowMemory = 3 * time.Second
	// An overflow is over after so many rounds with no queue.
	clearRounds = 6
	// A round with this share of its packets lost, and more than a few, is lossy.
	muchLoss  = 0.08
	fewLosses = 3
	// One such round proves a bad line only with more losses than this. Otherwise it takes a second.
	manyLosses = 12
)

// weather tells a path that overflows from a bad line. Both lose packets, but only the first shows a queue.
// Parity and repeats help on a bad line, and are what keeps an overflowing path full.
type weather struct {
	queueUntil, lossUntil, overflowUntil time.Duration
	suspectUntil                         time.Duration // until when another lossy round would show a bad line
	mendedAt                             time.Duration // by when TCP has sent again what the last overflow dropped
	clear                                int           // rounds in a row with no trace of a queue
}

func (w *weather) note(now time.Duration, ended *round) {
	if ended.queue > shortQueue {
		w.queueUntil = now + weatherMemory
	}
	if w.clear++; ended.queue > shortQueue/3 {
		w.clear = 0
	} else if w.clear > clearRounds {
		w.overflowUntil = 0
	}
	share := float64(ended.resent) / float64(max(1, ended.packets))
	if share > muchLoss && ended.resent > fewLosses {
		// A quiet link has few packets in a round, so on a sound line one round can look so by chance.
		if now < w.suspectUntil || ended.resent > manyLosses {
			w.lossUntil = now + weatherMemory
		}
		w.suspectUntil = now + weatherMemory
	}
	if ended.queue > shortQueue && (share > muchLoss || now < w.overflowUntil) {
		w.overflowed(now)
	}
}

func (w *weather) overflowed(now time.Duration) {
	w.queueUntil, w.overflowUntil, w.mendedAt = now+weatherMemory, now+overflowMemory, now+overflowMemory+weatherMemory
}

func (w *weather) queued(now time.Duration) bool { return now < w.queueUntil }
func (w *weather) badLine(now time.Duration) bool {
	return now < w.lossUntil && !w.queued(now) && now >= w.mendedAt
}

// thrifty tells whether the first lane must do with as few packets as it can. It never waits for the limit, and
// a handful of links' heartbeats and pings with all their parity would fill a path of 1 Mbit/s by themselves.
func (p *pacer) thrifty(now time.Duration) bool {
	return p.limit < thriftRate || now < p.overflowUntil && p.peak < thriftRate
}
