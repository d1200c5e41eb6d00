package consensus

import (
	"cmp"
	"math"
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
	standsBy  time.Duration // when the last heir's request for votes is overdue
}

// passCause is why the lead is passed, in the terms that shape the attempt.
type passCause struct {
	stuck   bool // the log cannot commit, so it is not drained first, and the attempt ends if it does
	anyHeir bool // one that says it is unfit will do, if there is no other
	failing fallback
	rest    int // in election timeouts, before the next attempt for the same cause
}

// fallback is what a leader does when no heir takes over.
type fallback int

const (
	leadOn fallback = iota
	stepDown
	keepTrying
)

var (
	toImprove = passCause{failing: leadOn, rest: 10}
	toUnstick = passCause{stuck: true, anyHeir: true, failing: leadOn, rest: 2}
	toStop    = passCause{anyHeir: true, failing: stepDown}
	toLeave   = passCause{anyHeir: true, failing: keepTrying} // only an heir can write the handover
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

func (c *Core) mayPass(cause passCause) bool {
	return c.leading.passing == nil && c.clock.now >= c.leading.restUntil[cause]
}

func (c *Core) endPassing() {
	l := c.leading
	cause := l.passing.cause
	c.eventf("no node took the lead")
	l.passing, l.placement.nearest = nil, ""
	l.restUntil[cause] = c.clock.now + time.Duration(cause.rest)*c.timing.ElectionTimeout
	if cause.failing == stepDown {
		c.resign(0)
	}
}

func (c *Core) passLead() {
	pass := c.leading.passing
	if pass == nil {
		return
	}
	drained := c.commit == c.log.Size()
	if pass.cause.stuck && drained {
		c.endPassing()
		return
	}
	if pass.cause.failing != keepTrying && c.clock.due(pass.giveUpAt) {
		// New writes would leave an heir that is about to end this term with too short a log to win the next.
		if pass.cause.failing == stepDown || c.clock.due(pass.standsBy) {
			c.endPassing()
		}
		return
	}
	// Draining first gives every client that waits here its receipt.
	if !drained && !pass.cause.stuck || !c.clock.due(pass.retryAt) {
		return
	}
	heirs := c.heirs(pass.cause.anyHeir)
	heirs = slices.DeleteFunc(heirs, func(p *progress) bool {
		return p.stored < c.log.Size() || pass.favourite != "" && p.name != pass.favourite
	})
	if len(heirs) > 0 {
		heir := heirs[pass.tries%len(heirs)]
		pass.tries++
		pass.standsBy = c.clock.now + c.timing.Heartbeat + heir.link.roundTrip + heir.reach
		pass.retryAt = pass.standsBy + heir.link.roundTrip
		c.send(heir.name, &Message{Kind: KindTakeLead})
	}
}

// heirs returns the voters that could lead, the nearest to a majority first. Those that say they
// are unfit are left out, unless one is needed and there is no other.
func (c *Core) heirs(needed bool) []*progress {
	var fit, unfit []*progress
	roster := c.log.Roster()
	staying := lastSet(roster)
	for _, p := range c.leading.followers {
		switch {
		case !staying.Has(p.name) || !p.confirmed || !c.up(p) || p.refusal != NotRefused:
		case roster.Next != nil && !couldLead(p.unreached, &roster.Current, roster.Next):
		case p.unfit:
			unfit = append(unfit, p)
		default:
			fit = append(fit, p)
		}
	}
	if len(fit) == 0 && needed {
		return unfit
	}
	rank := func(p *progress) time.Duration {
		if p.reach == 0 || c.shaky(p.name) {
			return math.MaxInt64
		}
		return p.reach / clearGain
	}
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
