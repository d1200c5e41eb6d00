package consensus

import (
	"errors"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/placement"
	"tidewater.example/tidewater/merkle"
)

// Takes returns these. Both are worth a retry.
var (
	ErrNotLeader = errors.New("this node is not the leader")
	ErrBusy      = errors.New("too many writes are waiting to commit")
)

// leadership is the state of one term's leader.
type leadership struct {
	replicator
	began  uint64             // the log's size when the term was won
	roster *governance.Roster // that followers was made from

	sealed      uint64 // the end of the last root entry
	sealedRoot  merkle.Hash
	sealedAt    time.Duration
	sealedBytes uint64        // of all that had been appended by then
	requests    uint64        // that have been appended since
	load        flow          // of requests
	shown       uint64        // the end of what voters get ahead of the next root entry
	seen        uint64        // the log's size at grewAt
	grewAt      time.Duration // when writes last came
	rootAsked   bool
	snapshot    bool          // the next root entry should be a snapshot point
	snapshotAt  time.Duration // the earliest for the next
	grown       []*checkpoint // those with signatures that it has yet to pass on

	roundAt     time.Duration // when the last round for reads began
	heartbeatAt time.Duration
	commits     []commitSample // at the latest heartbeats, the oldest first
	asks        []ask

	gathering  gathering
	electors   *ballots
	passing    *passing
	memory     placement.Memory
	excused    bool          // see Excused
	asked      bool          // by its operator to give way, which it tries until it has
	relievedAt time.Duration // when the state store was last seen to keep up
	gauge      gauge
	waiting    string // what a change of nodes waits for
	grace      grace
}

// becomeLeader takes the election entry with which the term must begin, or nil if the log needs none.
func (c *Core) becomeLeader(proof *entry.Election) {
	electors := c.election.ballots
	c.role, c.election.ballots, c.standing.hadLeader = Leader, nil, true
	c.leading = &leadership{replicator: c.newReplicator(), began: c.log.Size(), electors: electors, relievedAt: c.clock.now}
	c.eventf("leading term %d, from position %d", c.term, c.log.Size())
	c.keeper.wanted = 0
	c.reads.askAgain()
	c.trackFollowers()
	if last := c.leading.byName[c.election.lastLeader]; last != nil {
		last.failedAt = c.clock.now // what cost it the lead would make it a poor relay
	}
	c.compareClocks()
	c.appendRoot(proof) // adopts the unsigned tail
}

// Leads tells whether this node is the leader.
func (c *Core) Leads() bool { return c.leading != nil }

// established tells whether the leader has a certificate of its own term.
func (c *Core) established() bool { return c.commit > c.leading.began }

// Takes returns why this node takes no request now, or nil.
func (c *Core) Takes() error {
	if c.leading == nil || c.leading.halted() {
		return ErrNotLeader
	}
	if c.tail.bytes() > c.limits.UncommittedBytes || c.unsyncedFull() || c.log.Congested() || c.dating().holdsWrites() {
		return ErrBusy
	}
	return nil
}

// unsyncedFull tells whether the log is as far past this node's own sync as it may be.
func (c *Core) unsyncedFull() bool { return c.tail.appended-c.disk.bytes > 4*c.limits.UncommittedBytes }

// Date is the date for the requests of a batch, which one call of Takes has let in. Time sets its clock.
// The owner appends them to the log itself, and reports each unit to Appended.
func (c *Core) Date() entry.Time { return c.dating().date() }

// lead is the leader's part of Ready.
func (c *Core) lead() {
	l := c.leading
	c.signCheckpoints(c.commit)
	c.certify()
	c.trackFollowers()
	if c.clock.due(l.heartbeatAt) {
		if c.heartbeat(); c.leading == nil {
			return
		}
	}
	c.finishTransition()
	c.trackFollowers()
	c.keepTime()
	c.seal()
	c.serveReads()
	l.replicate(c.head())
	c.passSignatures()
	c.passLead()
}

// heartbeat does all that can wait a beat.
func (c *Core) heartbeat() {
	l := c.leading
	l.heartbeatAt = c.clock.now + c.timing.Heartbeat
	if !c.log.Congested() {
		l.relievedAt = c.clock.now
	}
	c.stopIfInvalid()
	l.findRegions(c.near, c.inSurge())
	l.reviewRelays(c.inSurge(), c.inCrowd())
	c.noteCommit()
	for _, p := range l.followers {
		c.chooseSupplier(p)
		c.checkPace(p)
	}
	c.hurryLaggards()
	c.chooseSpares()
	c.compareClocks()
	c.beginTransition()
	if c.reconsiderLead(); c.leading != nil {
		l.beat(Stalled.when(c.stalled()) | Overdue.when(c.commitWait() > c.reach+c.timing.suddenDelay()) | Excused.when(l.excused))
	}
}

// stopIfInvalid stops a leader whose entries most voters cannot apply.
func (c *Core) stopIfInvalid() {
	for _, set := range setsOf(c.leading.roster) {
		if majority(&set, func(name string) bool { return c.firmRefusal(c.leading.byName[name]) == RefusedInvalid }) {
			c.fatalf("a majority of the voters refuses this leader's entries after position %d; their logs say why. "+
				"Its state or its release differs from theirs: move its data folder aside while the other voters commit, and keep that until the node is ready again", c.commit)
		}
	}
}

// answers tells whether a follower is connected, and has lately been heard from while it counted. Those
// who still hear this leader elect no other until it has resigned, so it waits no longer than they would:
// on a long link an election is quicker than a new connection.
func (c *Core) answers(p *progress) bool {
	firstDue := c.leading.beganAt + p.link.roundTrip
	// A link that turns slow leaves two gaps, one for each way. The follower's pings show that during the second.
	patience := c.timing.ElectionTimeout + min(p.link.longerBack(), c.timing.Silence)
	return p.link.up && c.clock.since(max(p.countedAt, firstDue)) < patience
}

// appendOwn appends a unit that this node has made, or has held before.
func (c *Core) appendOwn(entries ...[]byte) {
	unit, err := c.log.AppendOwn(entries...)
	if err != nil {
		c.fatalf("this node's own %v entry fails its checks: %w", entry.KindOf(entries[0]), err)
		return
	}
	c.Appended(unit.Parts())
}
