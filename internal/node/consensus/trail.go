package consensus

import "time"

// longestTrail is for how long a follower that trails without a break is helped to answer its clients' writes. It cannot
// be helped with their reads, so they had better find it slow, and move on.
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
	// On a narrow link, anything more that it is sent would make it trail further.
	return p.commit, c.trails(p) && moving && since < longestTrail && p.link.up && !p.width.narrow()
}

// trails tells whether committed entries have yet to leave for a follower, or are late, or wait for a cold link.
func (c *Core) trails(p *progress) bool {
	const firstFlight = 128 << 10
	if p.match >= c.commit || p.spare {
		return false
	}
	f := p.oldestOwed()
	return p.next < c.commit || f != nil && c.clock.since(f.sentAt) > p.link.roundTrip+c.timing.Heartbeat ||
		p.link.roundTrip >= leastFarTrip && p.carried < c.limits.WindowBytes && p.windowBytes > firstFlight+p.carried
}
