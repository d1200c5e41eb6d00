package join

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/transport/plateau"
	"tidewater.example/tidewater/internal/wake"
)

// TCP speeds up until the narrowest link's queue overflows, and commits then wait in that queue too. So on a
// long link a source sends no faster than keeps the queue short. It sees the queue as the part of the round trip
// that is over the least, and so also gives way when commit traffic grows. But a route may get longer, and
// jitter keeps the mean over the least. So a delay that stays put while the rate falls is taken for the path's own.
const (
	// Below this round trip both ends are at one site. Acknowledgements that are put off would pass for a queue there.
	sameSite = 2 * time.Millisecond
	// The queue may hold this much, and an eighth of the round trip.
	allowedQueue = 5 * time.Millisecond

	// Bytes a second, for one connection. It never stops, since commit may be waiting for its receiver.
	leastRate = 64 << 10
	firstRate = 256 << 10

	firstGrowth = 1.5 // in each round trip, until the first queue
	laterGrowth = 1.04
	cutback     = 0.75

	leastPiece = 8 << 10
	pieceTime  = 2 * time.Millisecond
)

// roundTrips returns a connection's present and least round trip, or zeros if they are not known.
type roundTrips func() (present, least time.Duration)

// giveWay paces one connection.
type giveWay struct {
	trips roundTrips

	rate, growth float64 // the rate is 0 until the link is known to be long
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
	if least < sameSite {
		return bytes, nil
	}
	now := time.Now()
	if g.rate == 0 {
		g.rate, g.growth, g.judgedAt = firstRate, firstGrowth, now
	}
	if elapsed := now.Sub(g.judgedAt); elapsed >= max(present, 10*pieceTime) {
		allowed := allowedQueue + least/8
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
		g.rate, g.growth = max(leastRate, cutback*min(g.rate, max(used, g.rate/2))), laterGrowth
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
	case g.rate >= t.rate && g.rate > leastRate, found && level.Least <= g.own.Least+allowedQueue:
		*t = slowdown{}
	case found && g.rate <= max(t.rate/2, leastRate):
		g.own, g.rate, g.growth = level, t.rate, t.growth
		*t = slowdown{}
	}
}
