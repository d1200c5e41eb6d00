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
	since := c.leading.trailTime(p)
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

func (r *replicator) trailTime(p *progress) time.Duration {
	return r.clock.since(max(p.abreastAt, p.backAt, r.beganAt))
}

// Each long link finds its own limit, but all share the leader's uplink. A follower that catches up takes twice what the
// leader appends, just when a backlog fills the uplink anyway. Packets are then lost on every link, those that commit needs
// too. So for the first seconds, while excerpts serve their clients, such followers share one rate. See journal/drain.md.
const (
	// catchUpRate is in bytes a second. It is about what a follower applies, and leaves room on a link of 1 Gbit/s.
	catchUpRate  = 20 << 20
	catchUpBytes = 1 << 20 // at a time
	longestPaced = longestTrail / 2
)

// uplink is the state of that rate.
type uplink struct {
	paidUntil   time.Duration // when all that has been read for paced followers will have left, at that rate
	committedAt time.Duration
}

// paced tells whether a follower is catching up while others keep commit moving, between regions.
func (r *replicator) paced(p *progress) bool {
	return len(r.regions) > 0 && p.next < r.commit && r.clock.since(r.uplink.committedAt) < 2*r.timing.Heartbeat && r.trailTime(p) < longestPaced
}

func (r *replicator) awaitsUplink(p *progress) bool {
	return r.paced(p) && !r.clock.due(r.uplink.paidUntil-catchUpBytes*time.Second/catchUpRate)
}

func (r *replicator) chargeUplink(bytes int) {
	r.uplink.paidUntil = max(r.uplink.paidUntil, r.clock.now) + time.Duration(bytes)*time.Second/catchUpRate
}
