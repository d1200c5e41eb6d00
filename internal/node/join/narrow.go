package join

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/transport/plateau"
	"tidewater.example/tidewater/internal/wake"
)

// TCP speeds up until the narrowest link's queue overflows, and commits then wait in that queue too. So a
// source sends no faster than keeps the queue short. It sees the queue as the part of the round trip
// that is over the least, and so also gives way when commit traffic grows. But a route may get longer, and
// jitter keeps the mean over the least. So a delay that stays put while the rate falls is taken for the path's own.
const (
	// Below this round trip both ends are at one site.
	sameSite = 2 * time.Millisecond

	firstGrowth = 1.5 // in each round trip, until the first queue

	leastPiece = 8 << 10
	pieceTime  = 2 * time.Millisecond
)

// manner is how a connection gives way.
type manner struct {
	allowedQueue time.Duration // and an eighth of the round trip
	// Bytes a second. It never stops, since commit may be waiting for its receiver.
	leastRate, firstRate float64
	laterGrowth, cutback float64
}

var (
	betweenSites = manner{allowedQueue: 5 * time.Millisecond, leastRate: 64 << 10, firstRate: 256 << 10, laterGrowth: 1.04, cutback: 0.75}
	// A site's queues are short. At a lower rate, acknowledgements that are put off until the next piece would pass for one.
	withinSite = manner{allowedQueue: 3 * time.Millisecond, leastRate: 2 << 20, firstRate: 8 << 20, laterGrowth: 1.02, cutback: 0.9}
)

// roundTrips returns a connection's present and least round trip, or zeros if they are not known.
type roundTrips func() (present, least time.Duration)

// giveWay paces one connection.
type giveWay struct {
	trips roundTrips
	// toVoter says that the receiver may vote and serve clients meanwhile. Otherwise a link within a site may be filled.
	toVoter bool

	manner
	rate, growth float64 // the rate is 0 until the first bytes that give way
	free         time.Time
	judgedAt     time.Time
	sent         int // since then

	own      plateau.Plateau // how much of the round trip, over the least, has proved to be no queue
	slowdown slowdown
}

// A slowdown lasts from a cut until the rate has come back, or the cuts have shortened the round trip.
type slowdown struct {
	began        time.Time
	rate, growth float64 // before it; the rate is 0 if there is none
	delays       plateau.Finder
}

// await waits for the turn of some bytes, and returns how many of them may go now.
func (g *giveWay) await(ctx context.Context, bytes int) (int, error) {
	present, least := g.trips()
	if least == 0 || least < sameSite && !g.toVoter {
		return bytes, nil
	}
	now := time.Now()
	if g.rate == 0 {
		if g.manner = betweenSites; least < sameSite {
			g.manner = withinSite
		}
		g.rate, g.growth, g.judgedAt = g.firstRate, firstGrowth, now
	}
	if elapsed := now.Sub(g.judgedAt); elapsed >= max(present, 10*pieceTime) {
		allowed := g.allowedQueue + least/8
		if present-least < g.own.Least-allowed-(g.own.Most-g.own.Least) { // the route has become shorter again
			g.own = plateau.Plateau{}
		}
		queued := present-least > g.own.Most+allowed
		if queued && g.slowdown.rate == 0 {
			g.slowdown = slowdown{began: now, rate: g.rate, growth: g.growth}
		}
		g.judge(float64(g.sent)/elapsed.Seconds(), queued)
		g.judgedAt, g.sent = now, 0
	}
	g.try(now, present, least)
	bytes = min(bytes, max(leastPiece, int(g.rate*pieceTime.Seconds())))
	wait := max(-pieceTime, g.free.Sub(now)) // A sleep that was too long is made up for.
	g.free, g.sent = now.Add(wait+time.Duration(float64(bytes)/g.rate*float64(time.Second))), g.sent+bytes
	if !wake.Sleep(ctx, wait) {
		return 0, ctx.Err()
	}
	return bytes, nil
}

// judge sets the rate after a round trip. A rate that was not used has shown nothing, and does not grow.
func (g *giveWay) judge(used float64, queued bool) {
	if queued {
		g.rate, g.growth = max(g.leastRate, g.cutback*min(g.rate, max(used, g.rate/2))), g.laterGrowth
	} else if used >= g.rate/2 {
		g.rate *= g.growth
	}
}

// try undoes the cuts of a slowdown once the round trip has stayed put though they have halved the rate.
func (g *giveWay) try(now time.Time, present, least time.Duration) {
	t := &g.slowdown
	if t.rate == 0 {
		return
	}
	level, found := t.delays.Add(now.Sub(t.began), least, present-least)
	switch {
	case g.rate >= t.rate && g.rate > g.leastRate, found && level.Least <= g.own.Least+g.allowedQueue:
		*t = slowdown{}
	case found && g.rate <= max(t.rate/2, g.leastRate):
		g.own, g.rate, g.growth = level, t.rate, t.growth
		*t = slowdown{}
	}
}
