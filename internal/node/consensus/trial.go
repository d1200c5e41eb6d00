package consensus

import (
	"slices"
	"time"
)

// A leader whose entries are late in its links cannot tell whether its own line is narrow, or all are: the others' links
// carry next to nothing. So it has a voter try them, and gives up the lead only to links that have proved wider.
//
//	leader ── trial ──▶ voter ── ballast ──▶ the other voters
//	leader ◀─ Wider ─── voter ◀─ weighed ───

const (
	// The ballast is what the leader's links carry in this many times the trial's length.
	trialFactor = 4
	// It goes in pieces. Each that arrives lets two more leave, so a narrow link is left with no long queue.
	trialPieces, firstPieces = 16, 4
	// In bytes a second. Links that carry more than the peak load are not narrow, and below the least a trial proves little.
	leastTrialRate, mostTrialRate = 128 << 10, 4 << 20
	// shunsLead is for how long a node that has left the lead for its line would rather not have it back.
	shunsLead = 10 * time.Minute
	// narrowMemory is for how long it says why.
	narrowMemory = time.Minute
)

// lateness is the leader's record of the time for which its entries have been late.
type lateness struct {
	since, lastAt time.Duration // since is 0 while they are not
	tries         int
	retryAt       time.Duration
	tried         int // the rate that the last trial had to beat
}

// trial is a follower's attempt to get ballast to a quorum in time.
type trial struct {
	beganAt       time.Duration // which also names it
	piece         []byte        // nil once it is over
	sent, weighed map[string]int
	passedUntil   time.Duration
}

// lateInLink tells whether entries reach a follower late, though it is ready for them.
func (c *Core) lateInLink(p *progress) bool {
	t := &c.tail
	late := p.match < c.commit && c.clock.since(p.reachedAt) > p.link.roundTrip+3*c.timing.Heartbeat
	if had := t.through(p.match); had < len(t.checkpoints) {
		late = late || c.clock.since(max(t.checkpoints[had].at, c.leading.beganAt)) > p.link.roundTrip+2*c.timing.Heartbeat
	}
	// Otherwise its window is what holds them back, as it would under any leader.
	f := p.oldestOwed()
	queued := p.laneFull() || f != nil && c.clock.since(f.sentAt) > p.link.roundTrip+c.timing.Heartbeat
	return late && queued && p.voter && p.reach > 0 && c.able(p) && p.traits.has(Idle) && p.link.takesTraits()
}

// narrowEverywhere tells whether two nodes have lately left the lead for their lines. The trials then prove too little.
func (c *Core) narrowEverywhere() bool {
	count := c.leading.count(func(p *progress) bool { return c.up(p) && p.traits.has(Narrow) })
	return count >= 2 || count == 1 && c.clock.now < c.election.narrowUntil
}

// lineIsNarrow tells whether this leader's links have held commit back, and another voter's have proved much wider.
// It runs at each heartbeat.
func (c *Core) lineIsNarrow() bool {
	l, now := c.leading, c.clock.now
	n := &l.lateness
	late := slices.DeleteFunc(slices.Clone(l.followers), func(p *progress) bool { return !c.lateInLink(p) })
	// If those are a quorum, every other quorum needs one of them. A few packets fill no link: they are late for another reason.
	if !quorum(l.roster, region(late).has) || c.tail.appended-c.tail.committed < firstPackets {
		if now-n.lastAt > paceSlack*c.timing.Heartbeat {
			n.since = 0
		}
		return false
	}
	if n.since == 0 {
		if n.since = now; now-n.lastAt > 2*c.failAfter() {
			n.tries, n.retryAt = 0, 0
		}
		for _, p := range l.followers {
			p.deliveredThen = p.delivered
		}
	}
	if n.lastAt = now; now-n.since < c.timing.ElectionTimeout {
		return false
	}
	rate := 0
	for _, p := range late {
		rate = max(rate, int(float64(p.delivered-p.deliveredThen)/(now-n.since).Seconds()))
	}
	switch {
	case rate == 0 || rate > mostTrialRate || c.narrowEverywhere(): // the first is for entriesStuck
	case slices.ContainsFunc(late, func(p *progress) bool { return p.traits.has(Wider) }):
		return rate <= 2*n.tried // else its links were only cold
	case now >= n.retryAt:
		n.tried, n.retryAt = max(rate, leastTrialRate), now+c.failAfter()<<min(n.tries, 5)
		p := late[n.tries%len(late)]
		n.tries++
		c.eventf("its entries are late in its links, which carry %d bytes a second: asking %s to try its own", rate, p.name)
		c.send(p.name, &Message{Kind: KindTrial, Size: uint64(n.tried)})
	}
	return false
}

func (c *Core) onTrial(from string, m *Message) {
	if c.following == nil || c.leader() != from {
		return
	}
	bytes := int(float64(min(m.Size, mostTrialRate)) * trialFactor * c.failAfter().Seconds())
	c.following.trial = trial{beganAt: c.clock.now, piece: make([]byte, min(bytes/trialPieces, maxBallast)), sent: map[string]int{}, weighed: map[string]int{}}
	for name := range c.otherVoters() {
		if l := c.link(name); name != from && l.up && l.takesTraits() {
			c.sendBallast(name, firstPieces)
		}
	}
}

func (c *Core) sendBallast(to string, pieces int) {
	t := &c.following.trial
	for ; pieces > 0 && t.sent[to] < trialPieces; pieces-- {
		t.sent[to]++
		c.send(to, &Message{Kind: KindBallast, SentAt: t.beganAt, Ballast: t.piece})
	}
}

func (c *Core) onWeighed(from string, m *Message) {
	if c.following == nil {
		return
	}
	t := &c.following.trial
	if t.piece == nil || m.SentAt != t.beganAt {
		return
	}
	switch t.weighed[from]++; {
	case c.clock.since(t.beganAt) > c.failAfter() || c.clock.pausedAt > t.beganAt:
		t.piece = nil
	case quorum(c.log.Roster(), func(name string) bool { return name == c.name || t.weighed[name] >= trialPieces }):
		t.piece, t.passedUntil = nil, c.clock.now+c.timing.ElectionTimeout
		c.oweAck()
	default:
		c.sendBallast(from, 2)
	}
}
