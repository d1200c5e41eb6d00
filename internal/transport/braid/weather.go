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
	// A round with this share of its packets lost is lossy.
	muchLoss = 0.08
	// So many lossy rounds in a row show a bad line, if they lost more than chance would take from a sound one.
	spellRounds  = 3
	chanceLosses = 8
)

// weather tells a path that overflows from a bad line. Both lose packets, but only the first shows a queue.
// Parity and repeats help on a bad line, and are what keeps an overflowing path full.
type weather struct {
	queueUntil, lossUntil, overflowUntil time.Duration
	mendedAt                             time.Duration // by when TCP has sent again what the last overflow dropped
	clear                                int           // rounds in a row with no trace of a queue
	spell                                spell
}

// A spell is the latest lossy rounds in a row.
type spell struct{ rounds, lost int }

func (w *weather) note(now time.Duration, ended *round) {
	if ended.queue > shortQueue {
		w.queueUntil = now + weatherMemory
	}
	if w.clear++; ended.queue > shortQueue/3 {
		w.clear = 0
	} else if w.clear > clearRounds {
		w.overflowUntil = 0
	}
	w.noteLosses(now, ended)
	if ended.queue > shortQueue && (ended.lossy(ended.lost()) || now < w.overflowUntil) {
		w.overflowed(now)
	}
}

// noteLosses looks for a bad line. After a pause of the path or of the other machine, TCP has sent a packet again on
// every strand, and learns only two rounds later that none was lost.
func (w *weather) noteLosses(now time.Duration, ended *round) {
	lost := ended.lost()
	if !ended.lossy(lost) {
		w.spell = spell{}
		return
	}
	w.spell = spell{w.spell.rounds + 1, w.spell.lost + lost}
	if w.spell.rounds >= spellRounds && w.spell.lost > chanceLosses {
		w.lossUntil = now + weatherMemory
	}
}

func (r *round) lossy(lost int) bool { return float64(lost) > muchLoss*float64(r.packets) }

func (w *weather) overflowed(now time.Duration) {
	w.queueUntil, w.overflowUntil, w.mendedAt = now+weatherMemory, now+overflowMemory, now+overflowMemory+weatherMemory
}

func (w *weather) queued(now time.Duration) bool { return now < w.queueUntil }
func (w *weather) badLine(now time.Duration) bool {
	return now < w.lossUntil && !w.queued(now) && now >= w.mendedAt
}

// lossy is badLine, but for losses that came with a longer route. All links may have those, so they are no ground to resign at once.
func (p *pacer) lossy(now time.Duration) bool { return p.badLine(now) && p.ownLoss < overflowLoss }

// thrifty tells whether the first lane must do with as few packets as it can. It never waits for the limit, and
// a handful of links' heartbeats and pings with all their parity would fill a path of 1 Mbit/s by themselves.
func (p *pacer) thrifty(now time.Duration) bool {
	return p.limit < thriftRate || now < p.overflowUntil && p.peak < thriftRate
}
