package consensus

import (
	"time"

	"tidewater.example/tidewater/internal/budget"
)

// A short link is one TCP connection with no rate limit, so heartbeats wait behind all the entries that it has been given.
// And a leader's short links share one line, of unknown width. So the leader goes by what each follower has lately received.
// A follower acknowledges entries before it has synced them, so a slow disk does not pass for a narrow line.

// flowPeriod is about how long entries may queue in a short link. It is a third of the silence that costs a leader the lead.
const flowPeriod = 100 * time.Millisecond

// flow counts something, such as the bytes that a follower has received, in this period and in the one before.
type flow struct {
	periodAt      time.Duration
	count, before int
}

func (f *flow) advance(now time.Duration) {
	if age := now - f.periodAt; age >= 2*flowPeriod {
		*f = flow{periodAt: now}
	} else if age >= flowPeriod {
		*f = flow{periodAt: f.periodAt + flowPeriod, before: f.count}
	}
}

func (f *flow) add(now time.Duration, amount int) {
	f.advance(now)
	f.count += amount
}

// lately returns how much has just been seen within one period.
func (f *flow) lately(now time.Duration) int {
	f.advance(now)
	return max(f.count, f.before)
}

// onShortLink also goes by the link's own word, since a line that stays full makes a near follower seem far.
// That word alone would not do: a long link is short until it has measured its path.
func (p *progress) onShortLink() bool { return p.seemsNear() || p.wasNear && p.width.Short }

func (p *progress) seemsNear() bool { return p.link.roundTrip > 0 && p.link.roundTrip < leastFarTrip }

// shortQueue returns how many bytes may be on their way over a short link. On a wide line that doubles with each round of acks.
func (r *replicator) shortQueue(p *progress) int {
	span := min(max(p.link.roundTrip, flowPeriod), budget.Trip) // its path may have grown longer
	return 1 + r.limits.leastWindow() + int(float64(p.flow.lately(r.clock.now))*span.Seconds()/flowPeriod.Seconds())
}

// headroomOf returns how many more bytes may be sealed before they only queue for a follower on a short link.
func (c *Core) headroomOf(p *progress) int {
	const inReserve = 64 << 10 // wait in the log, so that each ack finds more to send
	if !p.onShortLink() {
		return unlimited.Room
	}
	lacked := 0
	if had := c.tail.through(p.match); had < len(c.tail.checkpoints) {
		owed := c.tail.checkpoints[had]
		lacked = int(c.leading.sealedBytes - owed.appended + owed.bytes)
	}
	return max(0, c.leading.shortQueue(p)+inReserve-lacked)
}

// headroom returns how many more bytes of entries fill the short links to a majority.
func (c *Core) headroom() int {
	if l := c.leading; l != nil && l.gauge.fullAt > 0 {
		return int(l.gauge.fullAt - min(l.gauge.fullAt, c.tail.appended))
	}
	return unlimited.Room
}
