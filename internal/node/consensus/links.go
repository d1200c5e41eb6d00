package consensus

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// LinkUp reports a new connection to a peer. Messages on the last one may have been lost.
func (c *Core) LinkUp(name string) {
	l := c.peers.link(name)
	l.up, l.owesPong, l.campaigned = true, false, false
	c.election.askedAt = 0 // links come back a moment apart, and a campaign may need the last
	if c.pingAt = min(c.pingAt, c.clock.now+c.timing.Heartbeat); !c.standing.confirmed {
		c.pingAt = c.clock.now // the answers may end its wait
	}
	if c.leading != nil {
		if p := c.leading.byName[name]; p != nil {
			c.leading.relinked(p)
		}
	}
	if c.following != nil && c.following.leader == name {
		c.oweAck()
		c.reads.askAgain()
	}
}

// LinkDown reports a closed connection. When a process dies its connections close at once, so this
// starts an election long before silence would.
func (c *Core) LinkDown(now Now, name string) {
	c.clock.advance(now)
	l := c.peers.link(name)
	l.up, l.shakyUntil = false, c.clock.now+c.timing.shakyTime()
	c.loseLeader(name, "the connection closed")
}

// ping measures the links to the present and future voters, and reads their clocks. The leader measures every link.
func (c *Core) ping() {
	roster := c.log.Roster()
	if roster.Target != nil && roster.DecidedAt != c.pingedFor { // a transition waits for the answers
		c.pingAt, c.pingedFor = c.clock.now, roster.DecidedAt
	}
	if traits, heard := c.dater.membersTraits(), len(c.clock.reading.MemberLeads); traits != c.dater.toldMembers || heard != c.dater.toldHeard {
		c.pingAt, c.dater.toldMembers, c.dater.toldHeard = c.clock.now, traits, heard
	}
	if told := len(c.clock.reading.Told); told != c.members.told && roster.Has(governance.VotersClocks) {
		c.pingAt, c.members.told = c.clock.now, told
	}
	if !c.clock.due(c.pingAt) {
		c.timeLeader()
		return
	}
	c.pingedAt, c.pingAt = c.clock.now, c.clock.now+c.timing.Ping
	c.measureReach()
	c.dater.weighMembers()
	if c.standing.key == nil {
		return
	}
	for _, node := range roster.Directory().Nodes {
		if l := c.peers.link(node.Name); node.Name != c.name && l.up && (c.leading != nil || isOrWillBeVoter(roster, node.Name)) {
			c.tellMemberClocks(node.Name)
			c.sendPing(node.Name, c.config.Nonce)
		}
	}
}

// sendPing leaves the nonce out if the answer is not to count for the distance.
func (c *Core) sendPing(name string, nonce entry.Nonce) {
	l := c.peers.link(name)
	if !l.owesPong {
		l.owesPong, l.owesSince = true, c.clock.now
	}
	traits := Late.when(c.findsLeaderLate()) | Receiving.when(c.receiving()) |
		Disputes.when(c.following != nil && c.following.dispute.lasts) | c.dater.membersTraits()
	ping := &Message{
		Kind: KindPing, Near: c.nearToTell(name), Nonce: nonce, SentAt: c.clock.now, Traits: (Said | traits).when(traits != 0),
		Clock: c.clock.reading.Wall, Members: c.clock.reading.Members, Size: c.dating().medianToTell(), Starting: c.starting(),
	}
	if ping.Members != 0 {
		c.dater.nameMembers(ping)
	}
	c.send(name, ping)
}

func (c *Core) onPong(from string, m *Message) {
	l, sample := c.peers.link(from), c.clock.since(m.SentAt)
	// A new leader would resign before so late an answer came, however steadily they come.
	if sample < c.timing.ElectionTimeout+l.roundTrip {
		l.owesPong = false
	}
	l.logTime, l.settled, l.overdueUntil = m.LogTime, m.Traits.has(Settled), c.wordUntil(m, HeardOverdue)
	c.peers.heardDisk(from, m.Sound)
	c.heardLog(from, m)
	c.considerForaging(from, m)
	c.peers.heardClock(from, m)
	c.peers.noteDelay(from, sample)
	c.compareClocks()
	// An answer that sat out a partition or a pause says nothing of the distance, and would stretch
	// every timer that allows for it.
	if sample -= c.clock.waited(m); sample < 0 || sample > c.timing.ElectionTimeout || m.Nonce == (entry.Nonce{}) {
		return
	}
	// The clock leaves out most of this node's own pause, so an answer that came during one seems too quick.
	// The peer may have moved SentAt past the pause.
	if c.clock.pausedAt > 0 && m.SentAt < c.clock.pausedAt+c.timing.ElectionTimeout {
		sample = max(sample, l.roundTrip)
	}
	if c.inSurge() && l.sampled > 0 {
		sample = min(sample, l.roundTrip)
	}
	l.samples[l.sampled%len(l.samples)] = max(sample, time.Microsecond)
	if l.sampled++; l.sampled == 1 {
		c.pingAt = min(c.pingAt, c.clock.now+c.timing.Heartbeat) // until the others hear who is near this node, it has no relay
	}
	l.roundTrip, l.answeredAt = slices.Min(l.samples[:min(l.sampled, len(l.samples))]), c.clock.now
	c.measureReach()
	c.heardStarting(from, m.Starting)
}

func (c *Core) onPing(from string, m *Message) {
	sentAt := m.SentAt
	if c.leading != nil && c.clock.waited(m) > c.timing.doubtAfter() { // its followers must not blame its links for that
		c.clock.lateAt = c.clock.now
	}
	if m.Nonce != (entry.Nonce{}) { // it measures the distance, to which this node's queue does not belong
		sentAt = max(sentAt, min(sentAt+c.clock.waited(m), math.MaxInt64-1)) // the peer chooses SentAt, so the sum may overflow
	}
	traits := Proved.when(c.log.Roster().ProvesElections()) | Doubts.when(c.doubts()) | Settled.when(c.settled()) | HeardOverdue.when(c.findsCommitOverdue())
	c.send(from, &Message{
		Kind: KindPong, Nonce: m.Nonce, SentAt: sentAt, Clock: c.clock.reading.Wall, Starting: c.starting(),
		LastTerm: c.log.Term(), Size: c.log.Size(), Sound: c.soundDisk(),
		Traits: (Said | traits).when(traits != 0), LogTime: c.log.Time(),
	})
	if m.SentAt < c.timing.ElectionTimeout {
		c.peers.link(from).shakyUntil = 0 // it has only just started, so the connection was not at fault
	}
	c.peers.heardClock(from, m)
	c.dater.heardMembers(from, m)
	c.peers.link(from).lateUntil, c.peers.link(from).receivingUntil = c.wordUntil(m, Late), c.wordUntil(m, Receiving)
	if f := c.following; f != nil && m.Term == c.term {
		f.dispute.heard(from, m.Traits.has(Disputes), c.clock.now+2*c.timing.Ping)
	}
	c.peers.link(from).median, c.peers.link(from).medianAt = entry.Time(m.Size), c.clock.now
	c.compareClocks()
	if m.Starting { // that spares a start the round trip of its own ping
		c.heardStarting(from, true)
	}
	if from == c.leader() {
		c.probe()
	}
}

// measureReach works out the round trip to the nearest majority, which is what a commit would cost
// if this node led. It is 0 while no majority answers.
func (c *Core) measureReach() {
	set := lastSet(c.log.Roster())
	trips := make([]time.Duration, 0, entry.MaxVoters)
	for _, voter := range set.Voters {
		if voter.Name == c.name {
			trips = append(trips, 0)
		} else if l := c.peers.link(voter.Name); c.peers.hasAnswered(l) {
			trips = append(trips, l.roundTrip)
		}
	}
	if c.reach = 0; len(trips) >= set.Majority() {
		slices.Sort(trips)
		c.reach = trips[set.Majority()-1]
	}
	c.span = 0
	for _, voter := range set.Voters {
		l := c.peers.link(voter.Name)
		if c.span = max(c.span, l.roundTrip); l.sampled == 0 && voter.Name != c.name {
			c.span = 0
			return
		}
	}
}
