package consensus

import (
	"time"

	"tidewater.example/tidewater/internal/node/placement"
)

// A leader hands its role on in two steps, so that writes wait for little more than one vote:
//
//	leader ── invite ──▶ heir ── pre-votes ──▶ the voters      writes go on
//	leader ◀─ can-lead ─ heir
//	leader ─ take-lead ▶ heir ──── votes ────▶ the voters      the log stands still, so the heir can hold all of it

// passing is a leader's attempt to hand its role to an heir.
type passing struct {
	*placement.Pass
	placement.Terms
	size   uint64 // of the log when the attempt began
	halted bool   // it takes no more writes

	tries    int
	heir     *progress // the last that was invited
	able     bool      // the heir has its pre-votes, and has yet to be told to stand
	retryAt  time.Duration
	anyAt    time.Duration // until then the willing heirs have their turn
	giveUpAt time.Duration
	standsBy time.Duration // until then, an heir that was told to stand may still do so
}

func (c *Core) beginPassing(pass *placement.Pass) {
	c.eventf("passing the lead on: %s", pass.Why)
	c.blame(pass.Blame)
	l, terms := c.leading, pass.Cause.Terms()
	l.passing = &passing{
		Pass: pass, Terms: terms, size: c.log.Size(), halted: terms.Drains || l.halted(),
		anyAt: c.clock.now + 2*c.timing.Heartbeat + 2*c.reach, giveUpAt: c.clock.now + c.timing.ElectionTimeout/2 + 5*c.reach,
	}
}

// halted tells whether the leader has stopped taking writes for the sake of an heir.
func (l *leadership) halted() bool { return l.passing != nil && l.passing.halted }

func (c *Core) endPassing() {
	l, pass := c.leading, c.leading.passing
	c.eventf("no node took the lead")
	l.passing, l.memory = nil, l.memory.Failed(pass.Cause, c.clock.now, c.timing.ofPlacement())
	if pass.Failing == placement.StepDown {
		c.resign(time.Duration(pass.Abstain) * c.timing.ElectionTimeout)
	}
}

func (c *Core) passLead() {
	l, pass := c.leading, c.leading.passing
	if pass == nil {
		return
	}
	// The heir has died or been cut off. The search for the next may take seconds, and writes need not wait for it.
	if pass.halted && !pass.able && !pass.Drains && c.clock.due(pass.standsBy) {
		pass.halted = false
	}
	switch {
	case pass.Failing != placement.KeepTrying && c.clock.due(pass.giveUpAt), pass.Stuck && c.commit >= pass.size:
		// New writes would leave an heir that is about to end this term with too short a log to win the next.
		if pass.Failing == placement.StepDown || c.clock.due(pass.standsBy) {
			c.endPassing()
		}
	case pass.able:
		if size := c.log.Size(); l.sealed == size && (c.commit == size || !pass.Drains) {
			trip := pass.heir.link.roundTrip
			pass.able, pass.retryAt, pass.standsBy = false, c.clock.now+c.timing.Heartbeat+trip, c.clock.now+c.timing.catchUpTime()+trip
			c.send(pass.heir.name, &Message{Kind: KindTakeLead, Size: size})
		}
	case !c.clock.due(pass.retryAt):
	case pass.heir == nil || pass.heir.match == c.log.Size() || c.clock.due(pass.standsBy): // else two might stand
		c.inviteHeir()
	}
}

func (c *Core) inviteHeir() {
	pass := c.leading.passing
	if heirs := pass.Heirs(c.facts(), pass.size, c.clock.now >= pass.anyAt); len(heirs) > 0 {
		pass.heir = c.leading.byName[heirs[pass.tries%len(heirs)]]
		pass.tries++
		pass.retryAt = c.clock.now + c.timing.Heartbeat + pass.heir.link.roundTrip + pass.heir.reach
		c.send(pass.heir.name, &Message{Kind: KindInvite})
	}
}

// onCanLead takes the first heir that has its pre-votes, even if the next has been invited meanwhile.
func (c *Core) onCanLead(from string) {
	if c.leading == nil {
		return
	}
	pass, p := c.leading.passing, c.leading.byName[from]
	if pass != nil && p != nil && !pass.able && (p == pass.heir || c.clock.due(pass.standsBy)) {
		pass.heir, pass.able, pass.halted = p, true, true
	}
}

// onInvite begins with pre-votes, like any campaign. An heir that cannot reach a majority would
// otherwise end the term for nothing, and the next leader might pick it again.
func (c *Core) onInvite(from string) {
	if c.following != nil && c.leader() == from && c.mayStand() {
		c.election.invited, c.election.takeAt = true, 0
		c.askPreVotes(true)
	}
}

func (c *Core) onTakeLead(from string, m *Message) {
	if e := &c.election; e.invited && c.following.leader == from {
		e.takeAt, e.takeBy = m.Size, c.clock.now+c.timing.catchUpTime()
		c.takeLead()
	}
}

// takeLead has an heir stand, once it holds all of its leader's log.
func (c *Core) takeLead() {
	if e := &c.election; e.invited && e.takeAt > 0 && c.match() >= e.takeAt && c.clock.now < e.takeBy {
		c.stand()
		e.inheritedTerm = c.term
	}
}
