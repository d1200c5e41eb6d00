package consensus

import (
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// standing is whether this node's word counts. A node cannot tell from its disk that the disk is old,
// so it starts unconfirmed: it may have promised things that it no longer knows of.
type standing struct {
	confirmed bool
	stamped   bool            // a sync since then has stamped the disk, so the next start can trust it
	hadLeader bool            // since this start
	hasSigned bool            // a checkpoint, since this start
	ledAt     time.Duration   // when it last had a leader
	ownDiskAt time.Duration   // when to stop waiting for the others
	key       *sig.PrivateKey // nil once the node knows that it is retired
	erased    bool            // the owner has been told to erase the key

	comparison comparison
}

// counts tells whether the node may stand, vote, sign, and answer for the leader's quorum. It
// waits for the first stamp: a joiner that was made a voter and then crashed before it could not come
// back from its own disk, and the others might be unable to commit without it.
func (c *Core) counts() bool { return c.standing.stamped && c.standing.key != nil }

// confirmByOthers is for a node whose nonce has committed. A majority signed that entry after this
// start began, and without it. So its log now holds all that it can have signed before, and any
// candidate that it voted for before has either won already or lacks the entry and cannot win.
func (c *Core) confirmByOthers() {
	c.spendVote()
	c.confirm("the other nodes")
}

// spendVote is for a node that may have voted in this term, and forgotten it.
func (c *Core) spendVote() {
	c.votedFor = c.name
	c.log.SetVote(c.term, c.votedFor)
}

// confirmByOwnDisk is the way back when the others cannot commit without this node.
func (c *Core) confirmByOwnDisk() {
	if !c.standing.confirmed && c.config.Trusted && c.clock.due(c.standing.ownDiskAt) {
		c.confirm("its own disk and the platform counter")
	}
}

// starting tells whether another start would wait in vain for this node's help: it has helped to commit
// nothing since it started, or for as long as that wait lasts.
func (c *Core) starting() bool {
	s := &c.standing
	longLeaderless := c.leader() == "" && c.clock.since(s.ledAt) >= c.timing.OwnDiskWait
	return s.key != nil && (!s.confirmed || !s.hadLeader || longLeaderless)
}

func (c *Core) noteLeader() {
	if c.leader() != "" {
		c.standing.ledAt = c.clock.now
	}
}

// heardStarting ends the wait for the others once so many of them are starting too that the rest are no
// quorum, as after a wide loss of power.
func (c *Core) heardStarting(from string, starting bool) {
	l := c.peers.link(from)
	if l.startingUntil = 0; starting {
		l.startingUntil = c.clock.now + c.timing.OwnDiskWait
	}
	if !c.standing.confirmed && !quorum(c.log.Roster(), func(name string) bool {
		return name != c.name && c.clock.now >= c.peers.link(name).startingUntil
	}) {
		c.standing.ownDiskAt = c.clock.now
	}
}

func (c *Core) confirm(by string) {
	c.standing.confirmed = true
	c.disk.dirty = true
	c.eventf("confirmed by %s, in term %d with %d entries", by, c.term, c.log.Size())
}

func (c *Core) firstStampSynced() {
	c.standing.stamped = true
	c.oweAck()
	if c.leader() == "" {
		c.standInTurn("")
	}
}

// retireIfListed takes a committed roster. Until one lists the node as retired, the new set may
// still need its vote.
func (c *Core) retireIfListed(committed *governance.Roster) {
	if c.standing.key != nil && isRetired(committed, c.name) {
		c.standing.key = nil
		c.disk.dirty = true
	}
}

func isRetired(roster *governance.Roster, name string) bool {
	node, ok := roster.Directory().Node(name)
	return ok && node.Role == governance.Retired
}

func (c *Core) eraseKey() {
	if !c.standing.erased {
		c.standing.erased, c.effects.EraseKey = true, true
		c.oweAck()
		c.eventf("retired: it no longer votes or signs")
	}
}
