package consensus

import (
	"errors"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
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
	sealedBytes uint64 // of all that had been appended by then
	shown       uint64 // the end of what voters get ahead of the next root entry
	rootAsked   bool
	snapshot    bool          // the next root entry should be a snapshot point
	snapshotAt  time.Duration // the earliest for the next
	grown       []*checkpoint // those with signatures that it has yet to pass on

	roundAt     time.Duration // when the last round for reads began
	heartbeatAt time.Duration
	commits     []commitMark // at the latest heartbeats, the oldest first
	asks        []ask

	electors   *ballots
	passing    *passing
	restUntil  map[passCause]time.Duration // after an attempt to pass the lead has failed
	placement  placement
	lateness   lateness
	gauge      gauge
	soundBeats int    // heartbeats at which its links to a quorum were not lossy
	waiting    string // what a change of nodes waits for
	grace      grace
}

// becomeLeader takes the election entry with which the term must begin, or nil if the log needs none.
func (c *Core) becomeLeader(proof *entry.Election) {
	electors := c.election.ballots
	c.role, c.election.ballots, c.standing.hadLeader = Leader, nil, true
	c.leading = &leadership{replicator: c.newReplicator(), began: c.log.Size(), electors: electors, restUntil: map[passCause]time.Duration{}}
	c.leading.placement.relievedAt = c.clock.now
	c.eventf("leading term %d, from position %d", c.term, c.log.Size())
	c.reads.askAgain()
	c.trackFollowers()
	if last := c.leading.byName[c.election.lastLeader]; last != nil {
		last.failedAt = c.clock.now // what cost it the lead would make it a poor relay
	}
	c.compareClocks()
	c.appendRoot(proof) // adopts the unsigned tail
}

// established tells whether the leader has a certificate of its own term.
func (c *Core) established() bool { return c.commit > c.leading.began }

// Takes returns why this node takes no request now, or nil.
func (c *Core) Takes() error {
	if c.leading == nil || c.leading.halted() {
		return ErrNotLeader
	}
	if c.tail.appended-c.tail.committed > c.limits.UncommittedBytes || c.unsyncedFull() || c.log.Congested() || c.clock.leap.wait > 0 || c.awaitsMembers() {
		return ErrBusy
	}
	return nil
}

// unsyncedFull tells whether the log is as far past this node's own sync as it may be.
func (c *Core) unsyncedFull() bool { return c.tail.appended-c.disk.bytes > 4*c.limits.UncommittedBytes }

// Date is the ledger time for the requests of a batch, which one call of Takes has let in. Time sets its clock.
// The owner appends them to the log itself, and reports each unit to Appended.
func (c *Core) Date() entry.Time { return c.ledgerTime() }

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
	if !c.checkQuorum() {
		return
	}
	l.findRegions(c.near, c.inSurge())
	l.beat(Stalled.when(c.stalled()) | Excused.when(c.excused()))
	c.noteCommit()
	for _, p := range l.followers {
		c.chooseSupplier(p)
		c.checkPace(p)
	}
	c.hurryLaggards()
	c.chooseSpares()
	c.compareClocks()
	c.beginTransition()
	c.reconsiderLead()
}

// checkQuorum ends a leadership that cannot commit in time, so that clients and followers look elsewhere.
// A node that is still in touch with a quorum then abstains, since they would only elect it again.
func (c *Core) checkQuorum() bool {
	l, roster := c.leading, c.log.Roster()
	refusal := func(name string) Refusal {
		p := l.byName[name]
		// A node with a slow clock refuses a date only until it has asked the others for theirs.
		if p == nil || p.match < c.commit || p.refusal == RefusedDate && c.clock.since(p.acceptedAt) < c.timing.ElectionTimeout+2*c.reach {
			return NotRefused
		}
		return p.refusal
	}
	for _, set := range setsOf(roster) {
		if majority(&set, func(name string) bool { return refusal(name) == RefusedInvalid }) {
			c.fatalf("a majority of the voters refuses this leader's entries after position %d; their logs say why. "+
				"Its state or its release differs from theirs: move its data folder aside while the other voters commit, and keep that until the node is ready again", c.commit)
		}
	}
	answers := func(name string) bool {
		return name == c.name || c.answers(l.byName[name]) || c.awaitsElector(l.byName[name])
	}
	switch {
	case !quorum(roster, answers):
		c.eventf("no longer leading: no majority answers")
		c.resign(0)
	case !quorum(roster, func(name string) bool { return answers(name) && refusal(name) == NotRefused }):
		c.eventf("no longer leading: too many voters refuse its entries; their logs say why")
		c.resign(4 * c.timing.ElectionTimeout)
	case c.entriesStuck():
		c.eventf("no longer leading: its heartbeats reach the other voters, but its entries do not")
		c.resignWithSite(c.timing.ElectionTimeout)
	case c.linksTurnedBad():
		c.eventf("no longer leading: its links lose too many packets")
		c.leaveForLinks()
	case c.lineIsNarrow():
		c.leaveNarrowLine()
	}
	return c.leading != nil
}

// leaveForLinks resigns, since no heir could get the whole log in time, and sends this node's clients elsewhere.
func (c *Core) leaveForLinks() {
	c.election.impairedUntil = c.clock.now + 6*c.timing.ElectionTimeout
	c.resignWithSite(c.linksAbstention())
}

// resignWithSite first tells the voters that have had this leader's entries to stay out of the election, if the others are a
// quorum. They hold the longest logs, and would win and lead behind the same line.
func (c *Core) resignWithSite(abstain time.Duration) {
	l := c.leading
	beyond := func(name string) bool {
		p := l.byName[name]
		return p != nil && c.answers(p) && p.reach > 0 && (p.width.Lossy || p.match <= c.commit)
	}
	for name := range c.otherVoters() {
		if !beyond(name) && quorum(l.roster, beyond) {
			c.send(name, &Message{Kind: KindResign, Traits: Said | Beside})
		}
	}
	c.resign(abstain)
}

// linksAbstention is for how long a node behind bad links leaves the election to others.
func (c *Core) linksAbstention() time.Duration { return 4 * c.timing.ElectionTimeout }

// answers tells whether a follower is connected, and has lately been heard from while it counted. Those
// who still hear this leader elect no other until it has resigned, so it waits no longer than they would:
// on a long link an election is quicker than a new connection.
func (c *Core) answers(p *progress) bool {
	firstDue := c.leading.beganAt + p.link.roundTrip
	// A link that turns slow leaves two gaps, one for each way. The follower's pings show that during the second.
	patience := c.timing.ElectionTimeout + min(p.link.longerBack(), c.timing.Silence)
	return p.link.up && c.clock.since(max(p.countedAt, firstDue)) < patience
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

// appendOwn appends a unit that this node has made, or has held before.
func (c *Core) appendOwn(entries ...[]byte) {
	unit, err := c.log.AppendOwn(entries...)
	if err != nil {
		c.fatalf("this node's own %v entry fails its checks: %w", entry.KindOf(entries[0]), err)
		return
	}
	c.Appended(unit.Parts())
}
