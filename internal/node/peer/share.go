package peer

import "slices"

// Each long link finds its own rate limit, but links share paths, and all of them share the node's uplink.
// At each tick the mesh corrects for that. See journal/between-regions.md.

const (
	// A link is quiet beside one that sends muchBusier times as much.
	muchBusier = 4
	// The uplink's budget holds for this many ticks after it last overflowed, and grows by uplinkStep at each.
	uplinkTicks = 30
	uplinkStep  = 1.015
	// It begins at uplinkShare of the most that was lately sent, which is forgotten by uplinkFall a tick.
	uplinkShare = 0.9
	uplinkFall  = 0.98
)

// uplink is the budget for all of a node's links together. When the uplink overflows, the long links hear of it a round trip
// late and cut their limits far, while a short one takes all that they give up. But only then does a short link see a queue too.
// The busy links all carry the same entries, so each then gets an equal share of what they sent together.
type uplink struct {
	ticks int     // for which the budget still holds
	share float64 // bytes a second
	peak  float64
	least float64 // since the queue may not be of its own making
}

// note takes what the busy links have lately sent on average, and returns each one's limit, or zero.
func (u *uplink) note(overflows bool, mean float64) int {
	u.peak = max(mean, uplinkFall*u.peak) // the news of an overflow comes after the first cuts
	switch {
	case overflows && u.ticks == 0:
		u.ticks, u.share, u.least = uplinkTicks, uplinkShare*u.peak, u.peak*2/3
	case overflows:
		u.ticks, u.share = uplinkTicks, max(uplinkShare*mean, u.share/uplinkStep, u.least)
	case u.ticks > 0:
		u.ticks, u.share = u.ticks-1, u.share*uplinkStep
	}
	if u.ticks == 0 {
		return 0
	}
	return int(u.share)
}

// sharesPath guesses that from the links' lengths.
func (l *link) sharesPath(other *link) bool {
	trip := l.distance.roundTrip()
	return (other.distance.roundTrip() - trip).Abs() < trip/4
}

// shareLimits needs the mesh's lock.
func (m *Mesh) shareLimits() {
	var long, short []*link
	var most uint64
	for _, r := range m.remotes {
		for _, l := range r.links {
			sent := l.braid.SentBytes() + l.plainBytes.Load()
			l.load, l.sentBytes = l.load/2+sent-l.sentBytes, sent
			if most = max(most, l.load); l.braided() {
				long = append(long, l)
			} else if !l.distance.long() {
				l.gauge.Look()
				short = append(short, l)
			}
		}
	}
	// A quiet connection's acknowledgements are put off, which would pass for a queue.
	short = slices.DeleteFunc(short, func(l *link) bool { return muchBusier*l.load < most })
	if share := m.uplink.note(uplinkOverflows(long, short), meanRate(most, long, short)); share > 0 {
		for _, l := range long {
			l.braid.Adopt(share)
		}
		return
	}
	// A quiet link may have to take a busy one's place, and its own traffic is too little to show the path's width. It would
	// keep its first guess on a narrow path, and be cut to next to nothing by others' overflow on a wide one.
	for _, l := range long {
		busiest := l
		for _, other := range long {
			if other.load > busiest.load && !other.yields && l.sharesPath(other) {
				busiest = other
			}
		}
		if busiest.load > muchBusier*l.load && !l.full() {
			l.braid.Adopt(busiest.braid.Limit())
		}
	}
}

// uplinkOverflows tells whether a long link has overflowed, and every busy short one sees a queue.
func uplinkOverflows(long, short []*link) bool {
	return len(short) > 0 && slices.ContainsFunc(long, func(l *link) bool { return l.braid.Crowded() }) &&
		!slices.ContainsFunc(short, func(l *link) bool { return !l.gauge.Queued() })
}

// meanRate returns the bytes a second that the busy links send on average, given the load of the busiest. A full one
// counts however little it gets to send.
func meanRate(most uint64, long, short []*link) float64 {
	var sum, busy float64
	for _, l := range slices.Concat(long, short) {
		if sum += float64(l.load); muchBusier*l.load >= most || l.full() {
			busy++
		}
	}
	return sum / max(busy, 1) / (2 * tick.Seconds())
}
