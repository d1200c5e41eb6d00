package consensus

import "slices"

// A voter without a link to its leader gets no entries and can forward no writes, and a member may reach no other node.
// If someone waits there, the lead goes to a voter that reaches that one too, and all that the leader does:
//
//	left out ── ping: Stranded ──▶ heir ── ping: Wanted ──▶ leader ── invite ──▶ heir
//
// Each such move leaves fewer voters out, and no move for distance or tenure leaves more out, so the lead settles.

// stranded tells whether a read waits here that no leader answers.
func (c *Core) stranded() bool {
	return c.leading == nil && c.reads.issued > c.reads.answered && c.clock.since(c.reads.movedAt) > c.timing.Silence
}

// leftOutTraits is for a ping.
func (c *Core) leftOutTraits(to string) Traits {
	return Stranded.when(c.stranded()) | Wanted.when(to == c.leader() && c.clock.now < c.wantedUntil)
}

// heardLeftOut takes a ping's traits.
func (c *Core) heardLeftOut(from string, ping *Message) {
	until := c.clock.now + 2*c.timing.Ping
	if ping.Traits.has(Wanted) {
		c.link(from).wantedUntil = until
	}
	if leader := c.leader(); ping.Traits.has(Stranded) && c.leading == nil && leader != "" && leader != from {
		isNews := c.clock.now >= c.wantedUntil
		if c.wantedUntil = until; isNews {
			c.probe()
		}
	}
}

// leavesNoneOut tells whether an heir reaches every voter that this leader does.
func (c *Core) leavesNoneOut(heir *progress) bool {
	return !slices.ContainsFunc(heir.unreached, func(name string) bool { return !slices.Contains(c.unreached(), name) })
}

// bringsIn tells whether an heir is wanted, and reaches a voter that this leader has lost. It waits until the heir's
// next ping would have gone unanswered too, if that voter had died.
func (c *Core) bringsIn(heir *progress) bool {
	l := c.leading
	if c.clock.now >= heir.link.wantedUntil || heir.reach == 0 || heir.span == 0 || !c.leavesNoneOut(heir) {
		return false
	}
	noticed := c.timing.Ping + c.doubtAfter() + c.timing.Heartbeat + heir.span + heir.link.roundTrip
	return slices.ContainsFunc(l.followers, func(p *progress) bool {
		lost := l.roster.Current.Has(p.name) && heir.heardAt > max(p.heardAt, l.beganAt)+noticed
		return lost && slices.Contains(c.unreached(), p.name) && !slices.Contains(heir.unreached, p.name)
	})
}
