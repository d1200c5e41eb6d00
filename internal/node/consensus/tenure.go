package consensus

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/node/placement"
)

// A leader is judged by its results. The goroutine that sends its heartbeats does that at each of them, and needs no disk
// for it. So a leader either judges itself, or falls silent and is judged by its followers.

// ErrNoHeir says that no other voter is up and fit to lead.
var ErrNoHeir = errors.New("no other voter is fit to lead")

// reconsiderLead does what placement decides. The node may no longer lead afterwards.
func (c *Core) reconsiderLead() {
	l, facts := c.leading, c.facts()
	var d placement.Decision
	d, l.memory = placement.Decide(facts, l.memory)
	l.excused = l.memory.Excused(facts)
	switch {
	case d.Resign != nil:
		c.resignFor(d.Resign)
	case d.Pass != nil:
		c.beginPassing(d.Pass)
	case d.Trial != nil:
		c.askForTrial(d.Trial)
	}
}

// GiveWay passes the lead at the operator's request. For an hour the node would then rather not lead.
func (c *Core) GiveWay(now Now) error {
	c.clock.advance(now)
	switch {
	case c.leading == nil:
		return ErrNotLeader
	case !c.facts().CanGiveWay():
		return ErrNoHeir
	}
	c.leading.asked, c.leading.memory = true, c.leading.memory.Asked()
	c.blame(placement.ItsOperator)
	c.reconsiderLead()
	return nil
}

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
		c.reconsiderLead()
	}
}

func (c *Core) blame(what placement.Blame) {
	c.record.Note(what, c.clock.now, c.timing.ofPlacement())
}

func (c *Core) resignFor(r *placement.Resignation) {
	c.eventf("no longer leading: %s", r.Why)
	for _, name := range r.Site {
		c.send(name, &Message{Kind: KindResign, Traits: Said | Beside})
	}
	c.blame(r.Blame)
	if c.resign(r.Abstain); r.Blame == placement.ItsLine {
		c.election.oustedTill = c.election.standAt
	}
}

// endAbstention lets an ousted leader stand if a campaign needs its vote, and has too short a log to get that. A narrow line is better than no leader.
func (c *Core) endAbstention(asker campaign) {
	if e := &c.election; e.standAt != e.oustedTill || asker.compareLog(c.ownCampaign()) >= 0 {
		return
	}
	others := func(name string) bool { return name != c.name && c.peers.inTouch(name) }
	withIt := func(name string) bool { return name == c.name || others(name) }
	if roster := c.log.Roster(); quorum(roster, withIt) && !quorum(roster, others) {
		c.standInTurn("")
	}
}

// resign gives up the lead, and stays out of the next election for the given time.
func (c *Core) resign(abstain time.Duration) {
	for name := range c.otherVoters() {
		c.send(name, &Message{Kind: KindResign})
	}
	c.role, c.leading = Follower, nil
	c.election.loyalUntil = 0
	c.standInTurn("")
	c.election.standAt += abstain
}

// statedReach is none from a node that is stopping, since it will not stand.
func (c *Core) statedReach() time.Duration {
	if c.election.stopping {
		return 0
	}
	return c.reach
}

func (c *Core) statedSpan() time.Duration {
	if c.record.HidesSpan(c.clock.now, c.timing.ofPlacement()) {
		return 0
	}
	return c.span
}

// reluctant tells whether a leader should invite this node only if it has no other heir.
func (c *Core) reluctant() bool {
	return c.election.stopping || c.unfit() || c.record.Retreats(c.clock.now)
}
