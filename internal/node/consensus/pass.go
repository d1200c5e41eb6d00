package consensus

import (
	"cmp"
	"slices"
	"time"
)

// A leader hands its role on in two steps, so that writes wait for little more than one vote:
//
//	leader ── invite ──▶ heir ── pre-votes ──▶ the voters      writes go on
//	leader ◀─ can-lead ─ heir
//	leader ─ take-lead ▶ heir ──── votes ────▶ the voters      the log stands still, so the heir can hold all of it

// passing is a leader's attempt to hand its role to an heir.
type passing struct {
	cause  passCause
	suits  func(*progress) bool // whom to invite
	first  *progress            // and whom before the others, or nil
	size   uint64               // of the log when the attempt began
	halted bool                 // it takes no more writes

	tries    int
	heir     *progress // the last that was invited
	able     bool      // the heir has its pre-votes, and has yet to be told to stand
	retryAt  time.Duration
	anyAt    time.Duration // until then the willing heirs have their turn
	giveUpAt time.Duration
	standsBy time.Duration // until then, an heir that was told to stand may still do so
}

// passCause is why the lead is passed, in the terms that shape the attempt.
type passCause struct {
	stuck   bool // the log cannot commit, and the attempt ends if it does
	drains  bool // the log commits first, since this node will not be there to give its clients their receipts
	anyHeir bool // one that is reluctant will do, after the others
	asked   bool // by the operator
	failing fallback
	rest    int // in election timeouts, before the next attempt for the same cause
	abstain int // and before it stands again, if it steps down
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
	toGiveWay = passCause{asked: true, anyHeir: true, failing: leadOn, rest: 10}
	toUnstick = passCause{stuck: true, anyHeir: true, failing: leadOn, rest: 2}
	toEscape  = passCause{anyHeir: true, failing: leadOn, rest: 10}
	toProve   = passCause{anyHeir: true, failing: leadOn, rest: 2}
	toRecover = passCause{anyHeir: true, failing: stepDown, abstain: 2}
	toStop    = passCause{drains: true, anyHeir: true, failing: stepDown}
	toLeave   = passCause{anyHeir: true, failing: keepTrying} // only an heir can write the handover
)

// PassLead prepares a planned stop. A leader lets its log commit, and then hands the lead on or
// resigns; Status shows when it has. The node does not stand again.
func (c *Core) PassLead(now Now) {
	c.clock.advance(now)
	if c.election.stopping {
		return
	}
	c.election.stopping, c.election.ballots = true, nil
	c.oweAck()
	if c.leading != nil {
		c.beginPassing(toStop, anyone, "it is stopping")
	}
}

func anyone(*progress) bool { return true }

func (c *Core) beginPassing(cause passCause, suits func(*progress) bool, why string) {
	c.eventf("passing the lead on: %s", why)
	l, trip := c.leading, c.reach
	for _, p := range c.heirs(cause.anyHeir) {
		if p.link.slowBackSince > 0 {
			trip = max(trip, c.presentTrip(p.link))
		}
	}
	l.passing = &passing{
		cause: cause, suits: suits, size: c.log.Size(), halted: cause.drains || l.halted(),
		anyAt: c.clock.now + 2*c.timing.Heartbeat + 2*trip, giveUpAt: c.clock.now + c.timing.ElectionTimeout/2 + 5*trip,
	}
}

// halted tells whether the leader has stopped taking writes for the sake of an heir.
func (l *leadership) halted() bool { return l.passing != nil && l.passing.halted }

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
		c.resign(time.Duration(cause.abstain) * c.timing.ElectionTimeout)
	}
}

func (c *Core) passLead() {
	l, pass := c.leading, c.leading.passing
	if pass == nil {
		return
	}
	// The heir has died or been cut off. The search for the next may take seconds, and writes need not wait for it.
	if pass.halted && !pass.able && !pass.cause.drains && c.clock.due(pass.standsBy) {
		pass.halted = false
	}
	switch {
	case pass.cause.failing != keepTrying && c.clock.due(pass.giveUpAt), pass.cause.stuck && c.commit >= pass.size:
		// New writes would leave an heir that is about to end this term with too short a log to win the next.
		if pass.cause.failing == stepDown || c.clock.due(pass.standsBy) {
			c.endPassing()
		}
	case pass.able:
		if size := c.log.Size(); l.sealed == size && (c.commit == size || !pass.cause.drains) {
			trip := c.presentTrip(pass.heir.link)
			pass.able, pass.retryAt, pass.standsBy = false, c.clock.now+c.timing.Heartbeat+trip, c.clock.now+c.catchUpTime()+trip
			c.send(pass.heir.name, &Message{Kind: KindTakeLead, Size: size})
		}
	case !c.clock.due(pass.retryAt):
	case pass.heir == nil || pass.heir.match == c.log.Size() || c.clock.due(pass.standsBy): // else two might stand
		c.inviteHeir()
	}
}

// catchUpTime is for how long an heir that was told to stand waits for the last of the log.
func (c *Core) catchUpTime() time.Duration { return paceSlack * c.timing.Heartbeat }

func (c *Core) inviteHeir() {
	pass := c.leading.passing
	needed := pass.cause.anyHeir && (c.clock.now >= pass.anyAt || !slices.ContainsFunc(c.heirs(false), pass.suits))
	heirs := slices.DeleteFunc(c.heirs(needed), func(p *progress) bool {
		return !pass.suits(p) || p.stored < pass.size && (pass.cause.stuck || !c.keepsPace(p))
	})
	if i := slices.Index(heirs, pass.first); i > 0 {
		heirs = slices.Insert(slices.Delete(heirs, i, i+1), 0, pass.first)
	}
	if len(heirs) > 0 {
		pass.heir = heirs[pass.tries%len(heirs)]
		pass.tries++
		pass.retryAt = c.clock.now + c.timing.Heartbeat + c.presentTrip(pass.heir.link) + pass.heir.reach
		c.send(pass.heir.name, &Message{Kind: KindInvite})
	}
}

// onCanLead takes the first heir that has its pre-votes, even if the next has been invited meanwhile.
func (c *Core) onCanLead(from string) {
	if c.leading == nil {
		return
	}
	pass, p := c.leading.passing, c.leading.byName[from]
	if pass != nil && p != nil && !pass.able && (p == pass.heir || c.clock.due(pass.standsBy)) {
		pass.heir, pass.able, pass.halted = p, true, true
	}
}

// heirs returns the voters that could lead, the nearest to a majority first. Those that would
// rather not come last, and only if an heir is needed.
func (c *Core) heirs(needed bool) []*progress {
	var fit, reluctant, slow []*progress
	roster := c.log.Roster()
	staying := lastSet(roster)
	for _, p := range c.leading.followers {
		switch {
		case !staying.Has(p.name) || !p.confirmed || !c.up(p) || p.refusal != NotRefused:
		case roster.Next != nil && !couldLead(p.unreached, &roster.Current, roster.Next):
		case p.traits.has(SlowDisk | Failed):
			slow = append(slow, p)
		case p.reluctant:
			reluctant = append(reluctant, p)
		default:
			fit = append(fit, p)
		}
	}
	rank := func(p *progress) time.Duration {
		if p.reach == 0 || c.shaky(p.name) {
			return (c.timing.ElectionTimeout + cmp.Or(p.reach, c.timing.ElectionTimeout)) / clearGain
		}
		return p.reach / clearGain
	}
	// Of two that are as near to a majority, the one that is nearer to this node stands sooner.
	slices.SortStableFunc(fit, func(a, b *progress) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.link.roundTrip/clearGain, b.link.roundTrip/clearGain))
	})
	if needed {
		return slices.Concat(fit, reluctant, slow)
	}
	return fit
}

// onInvite begins with pre-votes, like any campaign. An heir that cannot reach a majority would
// otherwise end the term for nothing, and the next leader might pick it again.
func (c *Core) onInvite(from string) {
	if c.following != nil && c.leader() == from && c.mayStand() {
		c.election.invited, c.election.takeAt = true, 0
		c.askPreVotes(true)
	}
}

func (c *Core) onTakeLead(from string, m *Message) {
	if e := &c.election; e.invited && c.following.leader == from {
		e.takeAt, e.takeBy = m.Size, c.clock.now+c.catchUpTime()
		c.takeLead()
	}
}

// takeLead has an heir stand, once it holds all of its leader's log.
func (c *Core) takeLead() {
	if e := &c.election; e.invited && e.takeAt > 0 && c.match() >= e.takeAt && c.clock.now < e.takeBy {
		c.stand()
		e.inheritedTerm = c.term
	}
}
