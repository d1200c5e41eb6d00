package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/placement"
)

// A trial shows whether a voter's links are wider than its leader's. The package placement says when one is made, and what follows.
//
//	leader ── heartbeat ──▶ voter ── ballast ──▶ the other voters
//	leader ◀─── Wider ───── voter ◀─ weighed ───

// The ballast goes in pieces. Each that arrives lets two more leave, so a narrow link is left with no long queue.
const trialPieces, firstPieces = 8, 2

// trial is a follower's attempt to get ballast to a quorum in time.
type trial struct {
	beganAt       time.Duration // by Now.Elapsed, since links carry on through a pause; it also names the trial
	ballast       []byte        // nil once it is over
	sent, weighed map[string]int
	passedUntil   time.Duration
	carried       bool // its ballast has arrived in time
	decisive      bool
}

// askForTrial puts the request into the next heartbeats.
func (c *Core) askForTrial(r *placement.TrialRequest) {
	p, now := c.leading.byName[r.Voter], c.clock.now
	c.eventf("its entries are late in its links, which carry %d bytes a second: asking %s to try its own", r.Measured, p.name)
	p.trialRate, p.triesUntil, p.decisive = uint64(r.Rate), now+c.timing.ElectionTimeout, r.Decisive
	for _, q := range c.leading.followers {
		if q.besideUntil = 0; slices.Contains(r.Site, q.name) {
			q.besideUntil = now + 3*c.timing.failAfter() // the request's way, the trial, and the time for which a pass counts
		}
	}
	c.pingAt = now // which shows the voter how long this node's words wait
}

// beginTrial takes a heartbeat's request. Several heartbeats repeat each.
func (c *Core) beginTrial(rate uint64, decisive bool) {
	f := c.following
	if rate == 0 || c.clock.now < f.deafUntil || f.trial.beganAt > 0 && c.clock.reading.Elapsed-f.trial.beganAt < c.timing.failAfter() {
		return
	}
	c.pingAt = c.clock.now
	c.ping() // ahead of the ballast
	bytes := int(float64(min(rate, placement.MostTrialRate)) * placement.TrialFactor * c.timing.failAfter().Seconds())
	f.trial = trial{
		beganAt: c.clock.reading.Elapsed, decisive: decisive,
		ballast: ballast(min(bytes, trialPieces*maxBallast)), sent: map[string]int{}, weighed: map[string]int{},
	}
	c.spreadBallast()
}

// spreadBallast begins a trial's stream to each voter that may be needed, and has had none.
func (c *Core) spreadBallast() {
	f := c.following
	if f.trial.ballast == nil || c.clock.reading.Elapsed-f.trial.beganAt > c.timing.failAfter() {
		return
	}
	open := func(name string) bool {
		return name == c.name || name != f.leader && c.peers.link(name).up
	}
	// The way to the leader's neighbours is the one that is full.
	elsewhere := func(name string) bool { return open(name) && !slices.Contains(c.near[f.leader], name) }
	// A link that has been slow carries little for seconds afterwards.
	suffice := quorum(c.log.Roster(), func(name string) bool { return elsewhere(name) && c.peers.prompt(name) && !c.peers.latelySlow(name) })
	for name := range c.otherVoters() {
		if f.trial.sent[name] == 0 && (elsewhere(name) || open(name) && !suffice) {
			c.sendBallast(name, firstPieces)
		}
	}
}

// ballast returns bytes that a link cannot compress, or the narrowest would pass its trial.
func ballast(size int) []byte {
	bytes := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(bytes) // it cannot fail
	return bytes
}

func (c *Core) sendBallast(to string, pieces int) {
	t := &c.following.trial
	size := len(t.ballast) / trialPieces
	for ; pieces > 0 && t.sent[to] < trialPieces; pieces-- {
		c.send(to, &Message{Kind: KindBallast, SentAt: t.beganAt, Ballast: t.ballast[t.sent[to]*size:][:size]})
		t.sent[to]++
	}
}

func (c *Core) onWeighed(from string, m *Message) {
	if c.following == nil {
		return
	}
	t := &c.following.trial
	if t.ballast == nil || m.SentAt != t.beganAt {
		return
	}
	switch t.weighed[from]++; {
	case c.clock.reading.Elapsed-t.beganAt > c.timing.failAfter():
		t.ballast = nil
	case quorum(c.log.Roster(), func(name string) bool { return name == c.name || t.weighed[name] >= trialPieces }):
		if t.ballast, t.carried = nil, true; c.farther() { // the leader's links slow down for a moment on a longer route, as this node's would
			return
		}
		t.passedUntil = c.clock.now + c.timing.failAfter()
		c.eventf("its links have passed the leader's trial, in %v", (c.clock.reading.Elapsed - t.beganAt).Round(time.Millisecond))
		c.oweAck()
	default:
		c.sendBallast(from, 2)
	}
}

// onOust has a follower pass over its leader's heartbeats for as long as an election takes. Should that leader
// go on after all, it is followed again.
func (c *Core) onOust() {
	if f := c.following; f != nil {
		f.beside = f.beside || c.clock.now >= f.watch.lateUntil && quorum(c.log.Roster(), c.saysLate)
		f.trial.passedUntil, f.deafUntil = 0, max(f.deafUntil, c.clock.now+c.timing.failAfter())
		c.leaveLeader("its links are too narrow for the load")
	} else if c.leading != nil {
		c.resignFor(placement.Ousted(c.facts()))
	}
}

// leaveLeader acts on a resignation or an ousting. The voters on the leader's side of a narrow line hold the longest logs, and would
// win. They leave the election to the late voters, who are a quorum.
func (c *Core) leaveLeader(why string) {
	f, e := c.following, &c.election
	c.loseLeader(f.leader, why)
	if c.clock.now < f.watch.lateUntil { // its entries will go on coming for longer than a turn
		f.stillness.until = c.clock.now + c.timing.failAfter()
	}
	if f.beside {
		f.beside, e.standAt = false, c.clock.now+c.timing.ofPlacement().LinksAbstention()
		c.blame(placement.ItsSite)
	}
}
