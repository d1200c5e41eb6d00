package consensus

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A leader whose entries are late in its links cannot tell whether its own line is narrow, or all are: the others' links
// carry next to nothing. So it has a voter try them, and gives up the lead only to links that have proved wider.
//
//	leader ── heartbeat ──▶ voter ── ballast ──▶ the other voters
//	leader ◀─── Wider ───── voter ◀─ weighed ───
//
// On a short link all lanes share one connection, so a resignation would wait behind the entries. A voter that has
// passed, and finds the leader's answers late, therefore ousts it.
//
// Links that have been narrow for a while carry little for seconds after their path has widened, while a trial passes at once.
// So only a trial at the onset of the trouble is decisive by itself. Any later one must be passed twice, that long apart.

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
	// recoveryTime is how long links get to find that their path has widened.
	recoveryTime = 3 * time.Second
)

// lateness is the leader's record of the time for which its entries have been late.
type lateness struct {
	since, lastAt time.Duration // since is 0 while they are not
	measuredAt    time.Duration // from when the rate counts: since, or the last request for a trial
	tries         int
	retryAt       time.Duration
	tried         int       // the rate that the last trial had to beat
	asked         *progress // for that trial; nil once it has been passed without deciding

	heldSince, heldAt time.Duration // the first and last heartbeat of the latest spell in which writes were held back, for any reason
	didWell           bool          // it has once gone for a second without that
	passedBy          *progress     // the voter that is to be asked again
}

// trial is a follower's attempt to get ballast to a quorum in time.
type trial struct {
	beganAt        time.Duration // by Now.Elapsed, since links carry on through a pause; it also names the trial
	piece          []byte        // nil once it is over
	sent, weighed  map[string]int
	passedUntil    time.Duration
	decisive       bool
	unasked        bool
	rate, appended uint64 // of the leader's links, and the count of bytes that this node had from them by then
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
	return late && queued && p.voter && p.reach > 0 && c.able(p) && p.traits.has(Idle)
}

// narrowEverywhere tells whether two nodes have lately left the lead for their lines. The trials then prove too little,
// unless the last has brought a leader that did well.
func (c *Core) narrowEverywhere() bool {
	count := c.leading.count(func(p *progress) bool { return c.up(p) && p.traits.has(Narrow) })
	return !c.leading.lateness.didWell && (count >= 2 || count == 1 && c.clock.now < c.election.narrowUntil)
}

func (l *leadership) measureAnew() {
	l.lateness.measuredAt = l.clock.now
	for _, p := range l.followers {
		p.deliveredThen = p.delivered
	}
}

// holdsBack tells whether the links take no more entries, or commit is later than a longer route would explain.
func (c *Core) holdsBack() bool { return c.room() == 0 || c.commitWait() > c.reach+longestQueue }

// blamesNoLine tells whether late entries would have another cause. A few packets fill no link, unless that takes no more.
func (c *Core) blamesNoLine() bool {
	return c.shortOfTime() || c.tail.appended-c.tail.committed < firstPackets && c.room() > 0
}

// lineIsNarrow tells whether this leader's links have held commit back, and another voter's have proved much wider.
// It runs at each heartbeat.
func (c *Core) lineIsNarrow() bool {
	l, now := c.leading, c.clock.now
	n := &l.lateness
	if c.holdsBack() {
		if n.heldAt == 0 || now-n.heldAt > c.failAfter() {
			n.heldSince = now
		}
		n.heldAt = now
	}
	n.didWell = n.didWell || now-max(n.heldAt, l.beganAt) > c.failAfter()
	late := slices.DeleteFunc(slices.Clone(l.followers), func(p *progress) bool { return !c.lateInLink(p) })
	// If those are a quorum, every other quorum needs one of them.
	if !quorum(l.roster, region(late).has) || c.blamesNoLine() {
		if now-n.lastAt > c.timing.ElectionTimeout {
			n.since = 0
		}
		return false
	}
	if n.since == 0 {
		if n.since = now; now-n.lastAt > 2*c.failAfter() {
			n.tries, n.retryAt, n.asked, n.passedBy = 0, 0, nil, nil
		}
		l.measureAnew()
	}
	if n.lastAt = now; now-n.measuredAt < paceSlack*c.timing.Heartbeat {
		return false
	}
	rate, lasted := 0, now-n.since >= c.timing.ElectionTimeout
	for _, p := range late {
		rate = max(rate, int(float64(p.delivered-p.deliveredThen)/(now-n.measuredAt).Seconds()))
	}
	passed := func(p *progress) bool { return p != nil && c.up(p) && p.traits.has(Wider) }
	// A request can wait so long in the full path that the next has been made before its result is known.
	decided := func(p *progress) bool { return passed(p) && p.decisive && now < p.triesUntil+2*c.failAfter() }
	switch {
	case rate == 0 || rate > mostTrialRate || c.narrowEverywhere(): // the first is for entriesStuck
	case slices.ContainsFunc(l.followers, decided):
		return lasted && now-n.heldAt < c.timing.ElectionTimeout && rate <= 2*n.tried // else its links were only cold, or have widened too
	case passed(n.asked):
		n.asked, n.passedBy, n.retryAt = nil, n.asked, now+recoveryTime
	case now >= n.retryAt && (lasted || c.tail.appended-c.tail.committed > uint64(rate)*3/4): // the longer the queue, the later the word gets through
		c.askForTrial(late, rate)
	}
	return false
}

// askForTrial has the next of the late voters try its links against the rate of this leader's.
func (c *Core) askForTrial(late []*progress, rate int) {
	n, now := &c.leading.lateness, c.clock.now
	p := late[n.tries%len(late)]
	again := slices.Contains(late, n.passedBy) && rate <= 2*n.tried
	if again {
		p = n.passedBy
	}
	onset := n.tries == 0 && c.atOnset()
	n.tried, n.retryAt = max(rate, leastTrialRate), now+c.failAfter()<<min(n.tries, 5)
	n.tries, n.asked, n.passedBy = n.tries+1, p, nil
	c.leading.measureAnew()
	c.eventf("its entries are late in its links, which carry %d bytes a second: asking %s to try its own", rate, p.name)
	p.trialRate, p.triesUntil, p.decisive = uint64(n.tried), now+c.timing.ElectionTimeout, onset || again
	for _, q := range c.leading.followers {
		if q.besideUntil = 0; q.match > c.commit && !slices.Contains(late, q) {
			q.besideUntil = now + 3*c.failAfter() // the request's way, the trial, and the time for which a pass counts
		}
	}
	c.pingAt = now // which shows the voter how long this node's words wait
}

// beginTrial takes a heartbeat's request. Several heartbeats repeat each.
func (c *Core) beginTrial(rate uint64, decisive bool) {
	f := c.following
	if rate == 0 || f.lost || f.trial.rate > 0 && c.clock.reading.Elapsed-f.trial.beganAt < c.failAfter() {
		return
	}
	c.pingAt = c.clock.now
	c.ping() // ahead of the ballast
	bytes := int(float64(min(rate, mostTrialRate)) * trialFactor * c.failAfter().Seconds())
	f.trial = trial{
		beganAt: c.clock.reading.Elapsed, decisive: decisive, rate: rate, appended: c.tail.appended,
		piece: ballast(min(bytes/trialPieces, maxBallast)), sent: map[string]int{}, weighed: map[string]int{},
	}
	open := func(name string) bool {
		return name == c.name || name != f.leader && c.link(name).up
	}
	// The way to the leader's neighbours is the one that is full.
	elsewhere := func(name string) bool { return open(name) && !slices.Contains(c.near[f.leader], name) }
	suffice := quorum(c.log.Roster(), elsewhere)
	for name := range c.otherVoters() {
		if elsewhere(name) || open(name) && !suffice {
			c.sendBallast(name, firstPieces)
		}
	}
}

// ballast returns bytes that a link cannot compress, or the narrowest would pass its trial. One piece can be sent again
// and again, since it is longer than what a link compresses at a time.
func ballast(size int) []byte {
	piece := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece) // it cannot fail
	return piece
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
	case c.clock.reading.Elapsed-t.beganAt > c.failAfter():
		t.piece = nil
	case quorum(c.log.Roster(), func(name string) bool { return name == c.name || t.weighed[name] >= trialPieces }):
		if t.piece = nil; c.farther() { // the leader's links slow down for a moment on a longer route, as this node's would
			return
		}
		t.passedUntil = c.clock.now + c.failAfter()
		c.eventf("its links have passed the leader's trial, in %v", (c.clock.reading.Elapsed - t.beganAt).Round(time.Millisecond))
		c.oweAck()
	default:
		c.sendBallast(from, 2)
	}
}

// watchTrial ousts the leader, if this node's links have passed a trial and the leader's are too full for it to say so in time.
func (c *Core) watchTrial() {
	f := c.following
	if f == nil || f.lost || c.clock.now >= f.trial.passedUntil || !f.trial.decisive || !c.idle() || !c.answersLate(f.leader) {
		return
	}
	// A leader that is paused or busy answers late too. But it falls silent, or what it does say arrives promptly.
	if c.clock.since(c.election.heardAt) > c.timing.Heartbeat || c.link(f.leader).longerBack() < c.suddenDelay() {
		return
	}
	t := &f.trial
	onlyCold := float64(c.tail.appended-t.appended) > 2*float64(t.rate)*(c.clock.reading.Elapsed-t.beganAt).Seconds()
	if !quorum(c.log.Roster(), c.saysLate) && (t.unasked || onlyCold) {
		return
	}
	for name := range c.otherVoters() {
		c.send(name, &Message{Kind: KindOust})
	}
	c.onOust()
}

// onOust has a follower pass over its leader's heartbeats for as long as an election takes. Should that leader
// go on after all, it is followed again.
func (c *Core) onOust() {
	if f := c.following; f != nil {
		f.beside = f.beside || !c.answersLate(f.leader) && quorum(c.log.Roster(), c.saysLate)
		f.trial.passedUntil, f.deafUntil = 0, max(f.deafUntil, c.clock.now+c.failAfter())
		c.leaveLeader("its links are too narrow for the load")
	} else if c.leading != nil {
		c.leaveNarrowLine()
	}
}

// leaveLeader acts on a resignation or an ousting. The voters on the leader's side of a narrow line hold the longest logs, and would
// win. They leave the election to the late voters, who are a quorum.
func (c *Core) leaveLeader(why string) {
	f, e := c.following, &c.election
	c.loseLeader(f.leader, why)
	if c.answersLate(f.leader) { // its entries will go on coming for longer than a turn
		f.stillness.until = c.clock.now + c.failAfter()
	}
	if f.beside {
		f.beside, e.standAt = false, c.clock.now+c.linksAbstention()
		e.retreatsUntil = max(e.retreatsUntil, c.clock.now+shunsLead)
	}
}

func (c *Core) leaveNarrowLine() {
	c.eventf("no longer leading: its links are too narrow for the load, and another voter's are not")
	e := &c.election
	e.retreatsUntil, e.narrowUntil = max(e.retreatsUntil, c.clock.now+shunsLead), c.clock.now+narrowMemory
	c.leaveForLinks()
}
