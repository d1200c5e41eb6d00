package consensus

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// Among voters that are about equally near a majority, elections go by name. So that no member leads for ever,
// a leader passes the lead to the next such voter when its tenure is over, or when its operator asks.

// ErrNoHeir says that no other voter is up and fit to lead.
var ErrNoHeir = errors.New("no other voter is fit to lead")

// retreatTime is for how long a node that was asked to give way says that it would rather not lead. Otherwise
// the lead would come straight back, if that node is clearly the nearest to a majority.
const retreatTime = time.Hour

// GiveWay passes the lead to the next voter that is as near to a majority or, if that cannot take it, to the nearest that can.
// One that has itself been asked comes last, but will do: the latest request counts most.
func (c *Core) GiveWay(now Now) error {
	c.clock.advance(now)
	switch {
	case c.leading == nil:
		return ErrNotLeader
	case !slices.ContainsFunc(c.heirs(true), couldRelieve):
		return ErrNoHeir
	}
	c.election.retreatsUntil, c.leading.placement.asked = c.clock.now+retreatTime, true
	if c.leading.passing == nil {
		c.passAsAsked()
	}
	return nil
}

// stillAsked tells whether an earlier request has yet to be met, and could be now.
func (c *Core) stillAsked() bool {
	return c.leading.placement.asked && c.clock.now < c.election.retreatsUntil &&
		slices.ContainsFunc(c.heirs(true), func(p *progress) bool { return couldRelieve(p) && c.keepsPace(p) })
}

func (c *Core) passAsAsked() {
	c.beginPassing(toGiveWay, couldRelieve, "its operator asks for that")
	c.leading.passing.first = c.nextInTurn(c.heirs(false), 0)
}

// couldRelieve tells whether a voter is willing to lead, or names no fault of its own that speaks against it.
func couldRelieve(p *progress) bool {
	return !p.reluctant || p.reach > 0 && p.whole && !p.traits.has(SlowDisk|Failed|Narrow)
}

// offeredReach is none from a node that is stopping, since it will not stand.
func (c *Core) offeredReach() time.Duration {
	if c.election.stopping {
		return 0
	}
	return c.reach
}

// reluctant tells whether a leader should invite this node only if it has no other heir.
func (c *Core) reluctant() bool {
	return c.election.stopping || c.unfit() || c.clock.now < c.election.retreatsUntil
}

// endTenure is for a leader with no other reason to pass the lead.
func (c *Core) endTenure(heirs []*progress) {
	l := c.leading
	if c.clock.since(l.beganAt) < c.timing.Tenure || l.roster.Next != nil {
		return
	}
	if next := c.nextInTurn(heirs, l.placement.turnsOffered); next != nil {
		l.placement.turnsOffered++
		c.beginPassing(toImprove, only(next), "it is the turn of "+next.name)
	}
}

// nextInTurn returns the heir that follows this node by name, among those that are as near to a majority, after
// skipping some.
func (c *Core) nextInTurn(heirs []*progress, skipped int) *progress {
	equals := slices.DeleteFunc(slices.Clone(heirs), func(p *progress) bool { return !c.asNear(p) })
	if len(equals) == 0 {
		return nil
	}
	slices.SortFunc(equals, func(a, b *progress) int { return cmp.Compare(a.name, b.name) })
	after := max(0, slices.IndexFunc(equals, func(p *progress) bool { return p.name > c.name }))
	return equals[(after+skipped)%len(equals)]
}
