package peer

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/budget"
)

// A firewall that restarts drops the open connections without a word, and lets new ones through at once. So a link that
// falls silent is doubted long before it is dropped, and another is dialled beside it. That one takes over only if the
// first is still silent when the other side has answered. A pause or a short loss thus costs no link its warm strands.
// The same goes for a link with a lane that stands still. A handshake that passes meanwhile shows that the path is not to blame.

// doubtTicks of silence are more than a ping's turn. A link with strands has reports too, and needs one less.
const doubtTicks = int(budget.QuietLink / tick)

// doubt is guarded by the mesh's lock.
type doubt struct {
	raised bool
	// quiet counts silent ticks. Bytes on the strands only halve it, since one strand that was dialled after the
	// others died would otherwise speak for them all.
	quiet      int
	stirred    bool // something came in the last tick
	own, woven uint64
}

// signs counts what has come on the first connection, and on the strands.
func (l *link) signs() (own, woven uint64) {
	return l.frames.Load() + l.conn.Pieces(), l.deliveredBytes()
}

// weighDoubt is called at each tick.
func (l *link) weighDoubt() {
	d, limit := &l.doubt, doubtTicks
	own, woven := l.signs()
	if woven > 0 && l.braid.Mails() { // a firewall lets those through again by itself, and handshakes would add to a crowd
		limit = silentTicks
	} else if woven > 0 {
		limit--
	}
	switch d.stirred = true; {
	case own != d.own || l.silence.Load() < 0 || woven != d.woven && l.braid.Mails():
		d.quiet = 0
	case woven != d.woven:
		d.quiet /= 2
	default:
		d.quiet, d.stirred = min(d.quiet+1, max(limit, doubtTicks)), false
	}
	// The successor of a young link would pass for a dial that had crossed it. That of one which never worked would fare no better.
	established := own > 0 && time.Since(l.began) > crossingTime
	d.raised = established && (d.quiet >= limit || d.raised && d.quiet > 1 || l.stuck())
	d.own, d.woven = own, woven
}

func (l *link) stuckTicks() int { return int(budget.StuckLane(l.distance.roundTrip()) / tick) }

// stuck tells whether a lane has stood still for stuckTicks in which the other side was heard, and still does. A side that
// was paused has yet to read what was sent to it.
func (l *link) stuck() bool {
	for lane, s := range l.lanes {
		if arrived, _ := l.braid.Progress(lane); s.heardTicks >= l.stuckTicks() && arrived == s.arrived {
			return true
		}
	}
	return false
}

// wantsLink tells whether a node is to be dialled. It needs the mesh's lock.
func (r *remote) wantsLink() bool { return r.outOfTouch() || r.links[len(r.links)-1].misjudged() }

func (r *remote) outOfTouch() bool { return len(r.links) == 0 || r.links[len(r.links)-1].doubt.raised }

// awaitVerdict waits while a doubted link shows signs of life. If the doubt is lifted, that ends the dial's ctx.
func (m *Mesh) awaitVerdict(ctx context.Context, name string) {
	for stirs := true; stirs && ctx.Err() == nil; {
		m.withRemote(name, func(r *remote) { stirs = len(r.links) > 0 && r.links[len(r.links)-1].stirs() || !r.wantsLink() })
		if stirs {
			time.Sleep(tick / 4)
		}
	}
}

func (l *link) stirs() bool {
	own, woven := l.signs()
	return l.doubt.raised && !l.stuck() && (l.doubt.stirred || own != l.doubt.own || woven != l.doubt.woven)
}
