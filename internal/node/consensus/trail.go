package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// longestTrail is for how long a follower that trails without a break is helped to answer its clients' writes. It cannot
// be helped with their reads, so they had better find it slow, and move on. That does not hold behind a full path:
// they would move across that path, where their receipts take several times the room of an excerpt.
const longestTrail = 5 * time.Second

// Trails returns the commit point that a follower has last reported, and whether it is catching up, so that it will
// reach the leader's well after the distance explains. It is false unless this node leads.
func (c *Core) Trails(name string) (commit uint64, trails bool) {
	if c.leading == nil || c.leading.byName[name] == nil {
		return 0, false
	}
	p := c.leading.byName[name]
	since := c.clock.since(max(p.abreastAt, p.backAt, c.leading.beganAt))
	moving := min(since, c.clock.since(p.matchedAt)) < 2*c.timing.ElectionTimeout+p.link.roundTrip
	return p.commit, c.trails(p) && moving && (since < longestTrail || p.width.heldDown()) && p.link.up
}

// trails tells whether committed entries have yet to leave for a follower, or are late, or wait for a cold link.
func (c *Core) trails(p *progress) bool {
	const firstBurst = 128 << 10
	if p.match >= c.commit || p.spare {
		return false
	}
	f := p.oldestOwed()
	return p.next < c.commit || f != nil && c.clock.since(f.sentAt) > p.link.roundTrip+c.timing.Heartbeat ||
		p.link.roundTrip >= leastFarTrip && p.carried < c.limits.WindowBytes && p.windowBytes > firstBurst+p.carried
}

// hurryLaggards opens the windows of voters that are far behind, if the others are no quorum. Nothing commits until
// they have caught up, and a window that only doubled in each round trip would leave their links mostly idle.
func (c *Core) hurryLaggards() {
	l := c.leading
	present := func(p *progress) bool { return c.up(p) || p.heardAt == 0 && l.electors.has(p.name) }
	lags := func(p *progress) bool { return p.next+c.limits.longLag() < c.commit }
	if quorum(l.roster, func(name string) bool { return name == c.name || present(l.byName[name]) && !lags(l.byName[name]) }) {
		return
	}
	for _, p := range l.followers {
		if p.voter && present(p) && lags(p) && !p.width.heldDown() {
			p.carried = c.limits.WindowBytes
		}
	}
}

// longestGrace is enough to catch up on ten seconds of a load that takes three quarters of the link.
const longestGrace = 30 * time.Second

// A grace is the time for which the transition to a set waits for voters that trail.
type grace struct {
	set   uint64
	until time.Duration
}

// awaitTrailers says which voter a transition that could begin should wait for, or "". A node has no use for an excerpt of
// a set that it does not know, so its clients would wait while it catches up, which behind a narrow link takes seconds.
func (c *Core) awaitTrailers(next *entry.NodeSet) string {
	l := c.leading
	if l.grace.set != next.Number {
		l.grace = grace{next.Number, c.clock.now + longestGrace}
	}
	for _, p := range l.followers {
		// A link that has just grown long passes for a short one for some seconds, and its width is not asked for.
		unknown := p.link.roundTrip < leastFarTrip && p.link.latestTrip >= leastFarTrip
		if (p.width.heldDown() || unknown) && c.up(p) && !c.keepsPace(p) && next.Has(p.name) && c.clock.now < l.grace.until {
			return p.name + " to catch up behind a narrow link"
		}
	}
	return ""
}
