package consensus

import (
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// gathering is a leader's round of asking the voters to sign their clocks, for a clock entry.
type gathering struct {
	readings map[string]entry.Reading // nil between rounds
	beganAt  time.Duration
	askAt    time.Duration // when to ask those that have not answered
}

// keepTime appends a clock entry whenever the last is outdated. A term's first commit needs none.
func (c *Core) keepTime() {
	g, t, roster := &c.leading.gathering, &c.keeper, c.log.Roster()
	if !roster.Has(governance.VotersClocks) || !t.informed() || !t.owesClocks() || c.tailFull() || c.leading.halted() {
		g.readings = nil
		return
	}
	if g.readings != nil && c.appendClocks() {
		g.readings = nil
		return
	}
	if !c.clock.due(g.askAt) {
		return
	}
	if g.readings == nil || c.clock.since(g.beganAt) > sameClockWithin {
		g.readings, g.beganAt = map[string]entry.Reading{}, c.clock.now
	}
	g.askAt = c.clock.now + c.timing.Heartbeat + c.reach
	for name := range c.otherVoters() {
		if _, has := g.readings[name]; !has && c.peers.link(name).up && c.peers.link(name).readsClocks() {
			c.send(name, &Message{Kind: KindAskReading})
		}
	}
}

// readsClocks tells whether a peer's release can decode the kinds of message from KindAskReading on.
func (l *link) readsClocks() bool { return governance.VotersClocks.In(l.release.Supports) }

// appendClocks appends a clock entry if the readings are enough. A bare majority's may say less than this node knows of
// the clocks, and it then waits a little for more.
func (c *Core) appendClocks() bool {
	g, t, last := &c.leading.gathering, &c.keeper, c.log.Clocks()
	var e entry.Clocks
	g.readings[c.name] = entry.Reading{Node: c.name, Size: c.log.Size(), Clock: c.clock.reading.Wall}
	usable := func(name string) (entry.Time, bool) {
		r, has := g.readings[name]
		return r.Clock, has && last.IsNew(c.term, r.Size) && r.Size <= c.log.Size()
	}
	low, high, enough := c.log.Roster().ClockRange(usable)
	asKnown := between(low, c.clock.timeOf(t.low)).Abs() <= sameClockWithin && between(high, c.clock.timeOf(t.high)).Abs() <= sameClockWithin
	if !enough || !asKnown && !c.clock.due(g.beganAt+c.timing.ElectionTimeout/2+c.reach) {
		return false
	}
	// These readings put a floor under the dates. If that is past the time which this node has judged, it must not move ledger time.
	e.Held = t.hold || between(c.clock.timeOf(t.low), low) > sameClockWithin
	g.readings[c.name] = c.readClock()
	for name := range voters(c.log.Roster()) {
		if _, ok := usable(name); ok {
			e.Readings = append(e.Readings, g.readings[name])
		}
	}
	slices.SortFunc(e.Readings, func(a, b entry.Reading) int { return strings.Compare(a.Node, b.Node) })
	if c.appendOwn(e.Entry()); e.Held != last.Held {
		c.eventf("ledger time is %v, and the voters' clocks say %v; held back: %v", c.log.Time(), low, e.Held)
	}
	if g.askAt, t.differsUntil = c.clock.now+c.timing.Heartbeat, 0; !asKnown {
		g.askAt, t.differsUntil = c.clock.now+c.timing.Ping, c.clock.now+3*c.timing.Ping
	}
	if t.wanted, c.clock.pace = 0, min(c.clock.pace, t.high); !e.Held {
		c.clock.pace = t.usual()
	}
	return true
}

func (c *Core) readClock() entry.Reading {
	r := entry.Reading{Node: c.name, Size: c.log.Size(), Clock: c.clock.reading.Wall}
	r.Signature = c.standing.key.Sign(r.Message(c.config.Ledger, c.term))
	return r
}

func (c *Core) onAskReading(from string) {
	if c.standing.key != nil {
		c.send(from, &Message{Kind: KindReading, Reading: c.readClock()})
	}
}

func (c *Core) onReading(from string, m *Message) {
	if c.leading == nil || c.leading.gathering.readings == nil {
		return
	}
	r := m.Reading
	voter, listed := c.log.Roster().Voter(from)
	if listed && r.Node == from && c.log.Clocks().IsNew(c.term, r.Size) && r.Size <= c.log.Size() && sig.Verify(voter.Key, r.Message(c.config.Ledger, c.term), r.Signature) {
		c.leading.gathering.readings[from] = r
	}
}
