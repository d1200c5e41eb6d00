package consensus

import (
	"fmt"
	"slices"
	"time"
)

// placement is the leader's view of whether another node would lead better.
type placement struct {
	nearest      string // the voter that has been clearly nearer to a majority since nearestSince
	nearestSince time.Duration
	turnsOffered int           // since its tenure ended
	asked        bool          // by its operator to give way, which it tries until it has
	relievedAt   time.Duration // when the state store was last seen to keep up
}

// A move for the sake of distance must save at least clearGain and a quarter of the round trip, for
// steadyPings measurements in a row. Noise never does, so the lead settles.
const (
	clearGain   = 15 * time.Millisecond
	steadyPings = 5
	youngPings  = 20
)

func worthMoving(reach time.Duration) time.Duration { return max(clearGain, reach/4) }

// reconsiderLead passes the lead if this node's storage lags or has holes, if its links have turned slow, if
// another voter is clearly nearer to a majority, or if it is another's turn.
func (c *Core) reconsiderLead() {
	l, now := c.leading, c.clock.now
	place := &l.placement
	if !c.log.Congested() {
		place.relievedAt = now
	}
	c.judgeStorage()
	if c.mayPass(toUnstick) && c.stuckOnSlowDisks() {
		c.beginPassing(toUnstick, anyone, "its majority needs slow disks, and another node may hear voters that it does not")
	}
	if c.mayPass(toUnstick) && c.stuckOnHole() {
		c.beginPassing(toUnstick, couldFeed, "its majority needs a voter that lacks entries which this node lacks too")
	}
	if c.mayPass(toEscape) && c.established() && !c.inCrowd() && c.behindSlowLinks() {
		c.beginPassing(toEscape, c.couldEscapeTo, "its links have turned slow")
	}
	if c.mayPass(toProve) && c.log.AwaitsElection() && c.committedRoster.ProvesElections() && len(c.heirs(true)) > 0 {
		c.beginPassing(toProve, anyone, "the members have voted for proved elections, which protect the ledger from the next one on")
	}
	if c.mayPass(toGiveWay) && c.established() && c.stillAsked() {
		c.passAsAsked()
	}
	if !c.mayPass(toImprove) || !c.established() {
		return
	}
	heirs := slices.DeleteFunc(c.heirs(false), func(p *progress) bool { return !c.keepsPace(p) })
	// In a surge the leader has the most work, so its storage is the first to lag, whichever node it is.
	if len(heirs) > 0 && !c.inSurge() && max(c.disk.trails(now), c.congestedFor()) > c.timing.SlowSync {
		c.beginPassing(toImprove, anyone, "its storage lags behind the others'")
		return
	}
	if len(heirs) > 0 && !c.log.Whole() {
		c.beginPassing(toImprove, anyone, "it lacks a part of the history")
		return
	}
	nearer := slices.DeleteFunc(slices.Clone(heirs), func(p *progress) bool { return !c.betterPlaced(p) })
	kept := slices.IndexFunc(nearer, func(p *progress) bool { return p.name == place.nearest })
	switch {
	case c.inCrowd():
		place.nearest = "" // a queue passes for distance, and would go where the lead goes
	case len(nearer) == 0 || l.roster.Next != nil:
		place.nearest = ""
		c.endTenure(heirs)
	case kept < 0:
		place.nearest, place.nearestSince = nearer[0].name, now
	case now-place.nearestSince >= steadyPings*c.timing.Ping:
		c.beginPassing(toImprove, only(nearer[0]), fmt.Sprintf("%s reaches a majority in %v and all voters in %v, and this node in %v and %v", nearer[0].name,
			nearer[0].reach.Round(time.Millisecond), nearer[0].span.Round(time.Millisecond), c.reach.Round(time.Millisecond), c.span.Round(time.Millisecond)))
	}
}

// betterPlaced tells whether a voter is clearly nearer to a majority, or as near and clearly nearer to the farthest
// voter, beside which every write waits for a round trip to the leader. The latter only corrects a recent
// election, so that turns go round, and jitter gets few tries.
func (c *Core) betterPlaced(p *progress) bool {
	if p.reach > 0 && p.reach+worthMoving(c.reach) <= c.reach {
		return true
	}
	byChance := c.election.inheritedTerm != c.term && c.clock.since(c.leading.beganAt) < youngPings*c.timing.Ping
	elsewhere := c.far(p.name) && p.link.roundTrip > c.reach/2 // jitter alone can make a neighbour seem far
	return byChance && c.reach >= leastFarTrip && elsewhere && c.asNear(p) && p.span > 0 && p.span+clearGain <= c.span
}

// offeredSpan keeps a node that has left the lead for its bad links from getting it back by that correction.
func (c *Core) offeredSpan() time.Duration {
	if until := c.election.impairedUntil; until > 0 && c.clock.since(until) < youngPings*c.timing.Ping {
		return 0
	}
	return c.span
}

// asNear tells whether a voter is about as near to a majority as this node. The margin is half of what makes the lead
// move for distance, so noise does not send it back.
func (c *Core) asNear(p *progress) bool {
	return p.reach > 0 && p.reach <= c.reach+worthMoving(c.reach)/2
}

// stuckOnSlowDisks tells whether commit waits for voters with slow disks, while the others
// would be a quorum without this node if the silent ones are up. Only an heir can find that out.
func (c *Core) stuckOnSlowDisks() bool {
	l := c.leading
	patience := c.timing.ElectionTimeout + c.reach
	if c.commitWait() < patience {
		return false
	}
	// One that catches up has much to store, and a new term would only set it back.
	slow := func(p *progress) bool {
		return c.up(p) && p.traits.has(SlowDisk) && p.stored < c.tail.checkpoints[0].Size && (p.match >= c.commit || c.clock.since(p.storedAt) > 2*patience)
	}
	return slices.ContainsFunc(l.followers, slow) &&
		!quorum(l.roster, func(name string) bool { return name == c.name || c.up(l.byName[name]) && !slow(l.byName[name]) }) &&
		quorum(l.roster, func(name string) bool { return name != c.name && !slow(l.byName[name]) })
}

// stuckOnHole tells whether commit waits for a voter that this node cannot feed, while an heir could. That
// is quicker than a snapshot.
func (c *Core) stuckOnHole() bool {
	l := c.leading
	starved := func(p *progress) bool { return p.voter && p.failedLoads > 0 }
	return len(c.tail.checkpoints) > 0 && slices.ContainsFunc(l.followers, starved) && slices.ContainsFunc(c.heirs(true), couldFeed) &&
		!quorum(l.roster, func(name string) bool { return name == c.name || c.maySign(l.byName[name]) && !starved(l.byName[name]) })
}

func couldFeed(p *progress) bool { return p.whole && p.failedLoads == 0 }

// entriesStuck tells whether commit has long waited for voters that answer but take nothing, while the others could
// commit without this node. Heartbeats pass queued entries, so they can get through a link that loses most of the rest.
// No heir could get the whole log, so the lead cannot be passed. On a link that is only slow or narrow, entries do arrive.
func (c *Core) entriesStuck() bool {
	l, patience := c.leading, c.failAfter()
	if c.commitWait() < patience+c.reach {
		return false
	}
	starved := func(p *progress) bool {
		sound := p.unhindered() && p.refusal == NotRefused && p.link.longerBack() < c.suddenDelay()/2
		return sound && p.match < c.tail.checkpoints[0].Size && c.clock.since(p.matchedAt) > patienceWith(p, patience)
	}
	able := func(name string) bool { return name != c.name && c.answers(l.byName[name]) && l.byName[name].reach > 0 }
	return quorum(l.roster, able) && !quorum(l.roster, func(name string) bool { return name == c.name || !starved(l.byName[name]) })
}

// behindSlowLinks tells whether this leader's own links have turned slow, so that every quorum needs one of them.
// A late answer alone does not show that: under overload, or while TCP finds its pace, any leader's messages
// queue behind its entries. But nothing queues on the way back.
func (c *Core) behindSlowLinks() bool {
	l := c.leading
	prompt := func(name string) bool {
		return name == c.name || c.answers(l.byName[name]) && !c.slowBack(l.byName[name])
	}
	return !quorum(l.roster, prompt) && slices.ContainsFunc(c.heirs(true), c.couldEscapeTo)
}

// slowBack asks for more than one such answer, so that one hiccup moves nothing.
func (c *Core) slowBack(p *progress) bool {
	return p.link.slowBackSince > 0 && c.clock.since(p.link.slowBackSince) >= patienceWith(p, c.timing.Ping)+c.timing.Heartbeat
}

func (c *Core) couldEscapeTo(p *progress) bool {
	return c.slowBack(p) && p.reach > 0 && c.able(p) && p.unhindered() && !p.traits.has(Farther)
}

func only(heir *progress) func(*progress) bool { return func(p *progress) bool { return p == heir } }
