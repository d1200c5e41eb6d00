package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/placement"
)

// electing is a node's part in choosing a leader.
type electing struct {
	heardAt    time.Duration // when the leader was last heard
	lastLeader string
	standAt    time.Duration // when to give the leader up or, without one, to campaign
	loyalUntil time.Duration // until then it refuses pre-votes, so that one bad link deposes nobody
	oustedTill time.Duration // equals standAt while it abstains because its line is narrow
	rivals     []*rival
	stopping   bool          // the node is about to stop, and stands no more
	askedAt    time.Duration // when it last asked for pre-votes
	backed     string        // whom it last gave a pre-vote in this term, other than an heir
	backedAt   time.Duration
	remoteness uint64 // as it has told those that it asked for them: it must rank itself as they do
	preVotes   map[string]bool
	ballots    *ballots // nil unless this start stood in this term

	borrowed *entry.Certificate // see borrowCertificate

	inheritedTerm uint64 // the last in which it stood as an heir

	invited bool          // the pre-votes are for taking over from the leader
	takeAt  uint64        // the size of the log at which to do so; 0 until the leader has said
	takeBy  time.Duration // the leader waits no longer
}

func (c *Core) enterTerm(term uint64) {
	c.term, c.votedFor = term, ""
	c.log.SetVote(c.term, c.votedFor)
	c.role, c.leading, c.following = Follower, nil, nil
	e := &c.election
	e.ballots, e.loyalUntil, e.invited, e.rivals, e.backed = nil, 0, false, nil, ""
}

func (c *Core) onHigherTerm(from string, m *Message) {
	if c.leading != nil {
		c.eventf("no longer leading: %s is in term %d", from, m.Term)
	}
	switch {
	case c.leading != nil && c.leading.passing == nil && m.Kind == KindOutdated:
		// That term may have no leader. The followers should not sit out a timeout to learn it.
		c.resign(0)
	case c.leader() != "":
		c.election.standAt = c.clock.now + c.electionTime()
	case c.role == PreCandidate && m.Kind != KindAskVote:
		c.election.standAt = c.clock.now // its pre-votes are void, but not its reason to ask
	}
	c.enterTerm(m.Term)
}

// sayOutdated ends another node's term. A candidate that still waits for its disk keeps quiet: if that
// disk has stalled, it would depose a leader and put nothing in its place.
func (c *Core) sayOutdated(to string) {
	if !c.disk.holdsMessages() {
		c.send(to, &Message{Kind: KindOutdated})
	}
}

// electionTime is how long to leave a candidate to finish. It is random, to break ties.
func (c *Core) electionTime() time.Duration {
	return c.timing.ElectionTimeout/4 + c.jitter(c.timing.ElectionTimeout/4) + 2*c.ballotTrip()
}

// watchLeader is the election timer.
func (c *Core) watchLeader() {
	c.takeLead()
	if leader := c.leader(); leader != "" {
		c.allowForPause()
		if c.clock.due(c.election.standAt) {
			c.loseLeader(leader, "it is silent")
		}
	} else {
		c.watchCandidate()
	}
	switch {
	case c.disk.holdsMessages():
	case c.role == PreCandidate && c.electable():
		if !c.givesWay() {
			c.stand()
		}
	case c.clock.due(c.election.standAt):
		c.seekPreVotes()
	}
	// The others lose their leader, or come back, a moment apart. One that was not ready when it was first
	// asked should not have to wait out a round trip.
	if c.role == PreCandidate && c.clock.due(c.election.askedAt+c.timing.Heartbeat/2) {
		c.askRest(false)
	}
}

// allowForPause counts the leader's silence anew after this node's own pause, which the leader may have shared,
// as on one starved machine. It does so once, or a node that often pauses would never give a leader up.
func (c *Core) allowForPause() {
	if e := &c.election; e.heardAt < c.clock.pausedAt && e.standAt == e.heardAt+c.timing.Silence {
		c.expectLeader(c.clock.pausedAt)
	}
}

// heardLeader ends any campaign.
func (c *Core) heardLeader(name string) {
	e := &c.election
	e.lastLeader, e.heardAt, e.ballots, e.rivals, e.backed = name, c.clock.now, nil, nil, ""
	c.expectLeader(e.heardAt)
}

func (c *Core) expectLeader(since time.Duration) {
	e := &c.election
	e.standAt = since + c.timing.Silence
	e.loyalUntil = e.standAt - c.timing.Heartbeat // another voter may have heard the leader a beat earlier
}

// loseLeader acts on a sign that the named node cannot lead, if it is the leader.
func (c *Core) loseLeader(name, why string) {
	if c.following == nil || c.following.lost || c.following.leader != name {
		return
	}
	c.eventf("lost leader %s: %s", name, why)
	c.following.lost = true
	c.election.loyalUntil = 0
	c.standInTurn(name)
}

// watchCandidate ends the wait for a result once the node that this one voted for is out of touch. Should that
// have won after all, those who hear it refuse their pre-votes.
func (c *Core) watchCandidate() {
	if c.following == nil && c.election.loyalUntil > 0 && c.votedFor != "" && !c.peers.inTouch(c.votedFor) {
		c.election.loyalUntil = 0
		c.standInTurn(c.votedFor)
	}
}

// standInTurn schedules a campaign. Voters notice a dead leader at the same moment, so they go in a
// fixed order. The first waits a little too, for the others to notice. One that is only out of touch
// keeps its place, since the others may hear it. One that is much further from the lost node notices later,
// and needs no place.
func (c *Core) standInTurn(lost string) {
	wait := c.timing.Stagger / 4
	for name := range voters(c.log.Roster()) {
		if name == c.name {
			break
		}
		if l := c.peers.link(name); name != lost && l.up && (lost == "" || l.roundTrip <= 2*c.peers.link(lost).roundTrip+placement.ClearGain) {
			wait += c.timing.Stagger
		}
	}
	if c.unfit() {
		wait += c.timing.ElectionTimeout / 4
	}
	c.election.standAt = c.clock.now + wait
}

func (c *Core) mayStand() bool {
	return c.counts() && !c.election.stopping && isVoter(c.log.Roster(), c.name)
}

// seekPreVotes asks whether an election could be won, without raising anyone's term.
func (c *Core) seekPreVotes() {
	c.election.standAt = c.clock.now + c.timing.Heartbeat + c.jitter(c.timing.Heartbeat) + c.reach
	if !c.mayStand() {
		c.role = Follower
		return
	}
	c.role, c.election.invited = PreCandidate, false
	c.askPreVotes(false)
}

func (c *Core) askPreVotes(invited bool) {
	c.election.preVotes, c.election.remoteness = map[string]bool{c.name: true}, c.remoteness()
	for name := range c.otherVoters() {
		c.peers.link(name).sharedLog = 0
	}
	c.askRest(invited)
}

func (c *Core) askRest(invited bool) {
	if !quorum(c.log.Roster(), c.peers.answersOnTime) {
		return // those who hear it would give way in vain
	}
	c.election.askedAt = c.clock.now
	for name := range c.otherVoters() {
		if !c.election.preVotes[name] {
			ask := c.ownCampaign().ask(KindAskPreVote)
			ask.Invited, ask.Traits = invited, (Said | Proved).when(c.log.Roster().ProvesElections())
			c.send(name, ask)
		}
	}
}

// supports goes by term and log alone. This node's log may not yet list the candidate as a voter, or
// even itself, and its vote may be needed all the same.
func (c *Core) supports(term uint64, other campaign) bool {
	return (c.counts() || c.mayElect(other)) && term >= c.term && other.compareLog(c.ownCampaign()) >= 0
}

func (c *Core) onAskPreVote(from string, m *Message) {
	e := &c.election
	if m.Term < c.term {
		c.sayOutdated(from)
	} else {
		c.loseLeader(from, "it is campaigning") // its resignation may have been lost with a connection
	}
	c.peers.link(from).campaigned = true
	loyal := c.leading != nil || c.clock.now < e.loyalUntil
	asker := campaignOf(from, m)
	refused, judged := loyal || c.shuns(from) || c.awaitsBetter(asker), asker
	if m.Invited {
		// An heir that needs this disk would do no better than the leader. Its log is yet to catch up.
		refused, judged = c.slowWithin(c.timing.SlowSync) || c.leading == nil && c.shuns(from), c.ownCampaign()
	}
	granted := !refused && !c.disowning.accuses(from) && c.supports(m.Term, judged) && !c.disk.holdsMessages()
	if granted {
		answer := &Message{Kind: KindPreVote, AskedTerm: m.Term, Size: c.sharedWith(m)}
		if m.Traits.has(Proved) {
			answer.Traits, answer.Mark, answer.MarkEntry = Said|Proved, c.mark(), c.entryAt(c.mark())
			answer.Certificate = c.certificate
		}
		c.send(from, answer)
		c.holdLogStill()
	}
	if !loyal && m.Term > c.term && (granted || c.role == PreCandidate) { // else a campaign would be spent on learning that
		c.onHigherTerm(from, m)
	}
	if !loyal && m.Term == c.term {
		c.endAbstention(asker)
		if c.meetRival(asker); granted && !m.Invited && (!c.backs() || c.outranksBacked(asker)) {
			e.backed, e.backedAt = from, c.clock.now
		}
	}
}

func (c *Core) onPreVote(from string, m *Message) {
	e := &c.election
	// A far voter's vote comes too late to say where its stream should begin. An heir's voters are still being fed.
	if !e.invited && (c.role == PreCandidate && m.AskedTerm == c.term || c.role == Candidate && m.AskedTerm+1 == c.term) {
		c.peers.link(from).sharedLog = max(c.peers.link(from).sharedLog, m.Size)
	}
	if c.role != PreCandidate && !e.invited || m.AskedTerm != c.term {
		return
	}
	c.borrowCertificate(m.Certificate)
	if !e.invited && !c.covers(m.Mark) { // an heir's log is yet to catch up
		c.meetUncovered(m)
		return
	}
	already := c.electable()
	switch e.preVotes[from] = true; {
	case !c.electable():
	case e.invited && !already:
		c.send(c.following.leader, &Message{Kind: KindCanLead})
	case !e.invited && !c.givesWay():
		c.stand()
	}
}

func (c *Core) electable() bool {
	return quorum(c.log.Roster(), func(name string) bool { return c.election.preVotes[name] })
}

func (c *Core) stand() {
	if !c.mayStand() {
		return
	}
	c.enterTerm(c.term + 1)
	c.role, c.votedFor = Candidate, c.name
	c.log.SetVote(c.term, c.votedFor)
	bid := entry.Campaign{Term: c.term, Candidate: c.name, Size: c.log.Size(), Root: c.log.Root()}
	c.election.ballots = newBallots(c.config.Ledger, bid, c.log.Roster())
	c.election.ballots.add(c.voteFor(bid))
	c.eventf("standing for election in term %d with %d entries", c.term, c.log.Size())
	// No vote can come back before the request has left, so none is counted before its own is synced.
	for name := range c.otherVoters() {
		c.peers.link(name).clockKnown = false
		ask := c.ownCampaign().ask(KindAskVote)
		if ask.Nonce = c.config.Nonce; c.log.Roster().ProvesElections() {
			ask.Traits, ask.Tree = Said|Proved, bid.Root
		}
		c.sendAfterSync(name, ask)
	}
}

func (c *Core) onAskVote(from string, m *Message) {
	asker := campaignOf(from, m)
	c.meetCandidate(asker)
	if !c.supports(m.Term, asker) || c.disowning.accuses(from) || c.votedFor != "" && c.votedFor != from {
		return
	}
	c.role, c.votedFor = Follower, from
	c.log.SetVote(c.term, c.votedFor)
	answer := &Message{Kind: KindVote, Nonce: m.Nonce, Size: c.sharedWith(m), Clock: c.clock.reading.Wall}
	if m.Traits.has(Proved) {
		vote := c.voteFor(entry.Campaign{Term: c.term, Candidate: from, Size: m.Size, Root: m.Tree})
		answer.Traits, answer.Mark, answer.Signature = Said|Proved, vote.Mark, vote.Signature
	}
	c.sendAfterSync(from, answer)
}

// sharedWith returns how much of a candidate's log this node is sure to hold. Two logs that end in one term differ only in length.
func (c *Core) sharedWith(ask *Message) uint64 {
	if ask.LastTerm == c.log.Term() {
		return c.log.Size()
	}
	return c.commit
}

// ballotsLeft starts the wait for an election's result. Counting from the sync, not from the
// request, lets an election finish however slow the disks are. A candidate asks for pre-votes again as
// soon as its votes are overdue. That ends no term, and if another has won, the voters refuse.
func (c *Core) ballotsLeft() {
	if c.leader() != "" {
		return
	}
	wait := c.electionTime()
	if c.role == Candidate {
		wait = c.rivalTime()
	}
	c.election.standAt, c.election.loyalUntil = c.clock.now+wait, c.clock.now+c.timing.resultTime(c.ballotTrip())
}

// onVote counts a vote even if the candidate has since gone back to pre-votes.
func (c *Core) onVote(from string, m *Message) {
	b := c.election.ballots
	if b == nil || m.Nonce != c.config.Nonce || !c.covers(m.Mark) {
		return
	}
	if err := b.check(entry.Vote{Node: from, Mark: m.Mark, Signature: m.Signature}); err != nil {
		c.eventf("ignoring a vote: %v", err)
		return
	}
	c.peers.heardClock(from, m)
	if c.peers.link(from).sharedLog = m.Size; !b.won() {
		return
	}
	if proof, err := b.prove(c.provableLog()); err != nil {
		c.eventf("cannot prove its election in term %d: %v", c.term, err)
	} else {
		c.becomeLeader(proof)
	}
}
