package consensus

import (
	"cmp"
	"slices"
	"time"
)

// passing is a leader's attempt to hand its role to an heir. Meanwhile it takes no writes: the log
// must stand still for an heir to hold all of it.
type passing struct {
	cause     passCause
	favourite string // if set, the only heir that will do
	tries     int
	retryAt   time.Duration
	giveUpAt  time.Duration
}

type passCause int

const (
	toImprove passCause = iota // failing that, it leads on
	toUnstick                  // likewise, and it cannot drain its log first
	toStop                     // failing that, it resigns
	toLeave                    // the node set; it keeps trying, since only an heir can write the handover
)

// PassLead prepares a planned stop. A leader lets its log commit, and then hands the lead on or
// resigns; Status shows when it has. The node does not stand again.
func (c *Core) PassLead(now Now) {
	c.clock.advance(now)
	if c.election.stopping {
		return
	}
	c.election.stopping, c.election.votes = true, nil
	c.oweAck()
	if c.leading != nil {
		c.beginPassing(toStop, "", "it is stopping")
	}
}

func (c *Core) beginPassing(cause passCause, favourite, why string) {
	c.eventf("passing the lead on: %s", why)
	c.leading.passing = &passing{cause: cause, favourite: favourite, giveUpAt: c.clock.now + c.timing.ElectionTimeout/2 + 5*c.reach}
}

func (c *Core) passLead() {
	l := c.leading
	pass := l.passing
	if pass == nil {
		return
	}
	if pass.cause == toUnstick && (c.commit == c.log.Size() || c.clock.due(pass.giveUpAt)) {
		l.passing, l.placement.unstickAt = nil, c.clock.now+2*c.timing.ElectionTimeout
		return
	}
	if pass.cause != toLeave && c.clock.due(pass.giveUpAt) {
		c.eventf("no node took the lead")
		l.passing, l.placement = nil, placement{restUntil: c.clock.now + 10*c.timing.ElectionTimeout}
		if pass.cause == toStop {
			c.resign(0)
		}
		return
	}
	// Draining first gives every client that waits here its receipt.
	if c.commit < c.log.Size() && pass.cause != toUnstick || !c.clock.due(pass.retryAt) {
		return
	}
	heirs := c.heirs(pass.cause != toImprove)
	heirs = slices.DeleteFunc(heirs, func(p *progress) bool {
		return p.stored < c.log.Size() || pass.favourite != "" && p.name != pass.favourite
	})
	if len(heirs) > 0 {
		heir := heirs[pass.tries%len(heirs)]
		pass.tries++
		pass.retryAt = c.clock.now + c.timing.Heartbeat + 2*heir.link.roundTrip + heir.reach
		c.send(heir.name, &Message{Kind: KindTakeLead})
	}
}

// heirs returns the voters that could lead, the nearest to a majority first. Those that say they
// are unfit are left out, unless one is needed and there is no other.
func (c *Core) heirs(needed bool) []*progress {
	var fit, unfit []*progress
	staying := lastSet(c.log.Roster())
	for _, p := range c.leading.followers {
		switch {
		case !staying.Has(p.name) || !p.confirmed || !c.up(p) || p.refusal != NotRefused:
		case p.unfit:
			unfit = append(unfit, p)
		default:
			fit = append(fit, p)
		}
	}
	if len(fit) == 0 && needed {
		return unfit
	}
	rank := func(p *progress) time.Duration { return cmp.Or(p.reach, time.Hour) / clearGain } // unknown comes last
	slices.SortStableFunc(fit, func(a, b *progress) int { return cmp.Compare(rank(a), rank(b)) })
	return fit
}

// onTakeLead begins with pre-votes, like any campaign. An heir that cannot reach a majority would
// otherwise end the term for nothing, and the next leader might pick it again.
func (c *Core) onTakeLead(from string) {
	if c.following != nil && c.following.leader == from && c.mayStand() {
		c.election.invitedUntil = c.clock.now + c.timing.ElectionTimeout
		c.askPreVotes(true)
	}
}
