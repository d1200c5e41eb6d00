package consensus

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// A write's date follows the voters' clocks, and goes back if they do. Ledger time makes lapses final, so it follows a jump of
// those clocks only as far as the members' clocks bear that out. apply holds both to the last clock entry. This file
// has what a leader chooses within those bounds, which any release may change. docs/time.md explains both.

const (
	// hearMembersFor is how long a node decides no deadline past a jump once a majority is back. Clients that have no leader dial four times a second.
	hearMembersFor = time.Second
	// sameClockWithin allows for the time that a reading takes to reach another node.
	sameClockWithin = 2 * time.Second
	// clocksEvery separates clock entries while all is well. It leaves time to gather the next before the dates run out.
	clocksEvery = governance.DateSlack - time.Minute
	// After a jump that is longer than this, one member's clock is enough to hold a lapse back for Timing.JumpWait.
	longJump = 24 * time.Hour
	// Ledger time begins at 0, and stays near that until a leader knows a majority's clocks. The first real date is no jump.
	undatedBefore = entry.Time(3600 * 24 * time.Hour / time.Millisecond)
)

// dating chooses the dates of a leader's entries.
type dating interface {
	// compareClocks takes in what the peers have said of their clocks.
	compareClocks(leads bool)
	// date is for the leader's next write.
	date() entry.Time
	// rootDate is for its next root entry, which someone may have asked for.
	rootDate(asked bool) entry.Time
	// isStale tells whether an idle leader owes a root entry of that date.
	isStale(date entry.Time) bool
	// holdsWrites tells whether the leader must take no write just now.
	holdsWrites() bool
	// isDue takes a reader's deadline, and tells whether a root entry would now bring ledger time past it, or nearer.
	isDue(deadline entry.Time) bool
	// medianToTell is the time that a ping passes on, or 0.
	medianToTell() uint64
	// timeToTell is the time for a follower's clients, given its leader's word, or 0 if it has none.
	timeToTell(leaders entry.Time) entry.Time
	clockHealth(follows bool) ClockHealth
}

// dating goes by the log's tip, so the first clock entry is the switch from the dating of version 5.
func (c *Core) dating() dating {
	if c.log.Clocks().InLog() {
		return &c.keeper
	}
	return &c.dater
}

func (c *Core) compareClocks() {
	if c.dating().compareClocks(c.leading != nil); !c.log.Clocks().InLog() && c.log.Roster().Has(governance.VotersClocks) {
		c.keeper.compareClocks(c.leading != nil) // for the first clock entry
	}
	c.storePeak()
}

// storePeak syncs a peak that is far past the log's dates, so that members can dispute a fall from there after a restart too.
func (c *Core) storePeak() {
	t, clocks := &c.keeper, c.log.Clocks()
	if clocks.InLog() && between(clocks.LatestDate(c.log.Time()), t.peak) > governance.DateSlack && between(t.stored, t.peak) > governance.ClockGrace {
		t.stored, c.disk.dirty = t.peak, true
		c.log.SetHeard(t.peak)
	}
}

// Time returns the date that this node would give the next write if it led. Clients sign expiries by it, so it follows no
// minority's clock. A follower may know too few clocks, and so also goes by its leader's word.
func (c *Core) Time(now Now) entry.Time {
	if c.clock.advance(now); c.leading != nil {
		return c.Date()
	}
	return c.dating().timeToTell(c.leadersTime())
}

// knowsTime tells whether this start has ever heard the voters' clocks, or a leader's word on them. Until then Time is
// the date of its last entry, and requests that were signed by that would expire at once.
func (c *Core) knowsTime() bool {
	if !c.knewTime {
		l := c.peers.links[c.leader()]
		c.knewTime = c.leading != nil || l != nil && l.medianAt > 0 || quorum(c.log.Roster(), c.peers.knowsClock)
	}
	return c.knewTime
}

func (c *Core) leadersTime() entry.Time {
	if l := c.peers.links[c.leader()]; l != nil && l.median != 0 && c.peers.knowsClock(c.leader()) {
		return l.median.Add(c.clock.since(l.medianAt))
	}
	return 0
}

// timekeeper is the dating of a ledger whose log has a clock entry. Its times are offsets, as from clock.offsetOf.
type timekeeper struct {
	log     Log
	clock   *clock
	peers   *peers
	members *memberClocks
	timing  Timing

	low, high                    entry.Time    // the voters' clocks, as in a clock entry, when it last knew a majority's
	informedSince, informedUntil time.Duration // the present stretch in which it has known those
	jumpedAt                     time.Duration // since when low has been far past the pace of ledger time
	differsUntil                 time.Duration // until then, the last clock entry stands although it says other than low and high
	hold                         bool          // the next clock entry should hold ledger time back
	peak                         entry.Time    // no offset: the latest that low has been, which no clock entry may have caught
	stored                       entry.Time    // no offset: what the disk has been given of that
	wanted                       entry.Time    // no offset: the ledger time that deadlines have called for during a hold
	byOne, byTwo                 entry.Time    // what so many members' clocks had reached, which is costly to find for each request
	disputedUntil                time.Duration // until then, those stand
}

func (t *timekeeper) compareClocks(bool) {
	k := t.clock
	low, high, informed := t.log.Roster().ClockRange(t.peers.offsetOf)
	if !informed {
		return
	}
	if k.now >= t.informedUntil {
		t.informedSince = k.now
	}
	if between(k.pace, low) <= clockSlack || between(t.low, low) > clockSlack {
		t.jumpedAt = k.now
	}
	t.low, t.high, t.informedUntil = low, high, k.now+2*t.timing.Ping
	k.pace, t.peak = min(k.pace, high), max(t.peak, k.timeOf(low))
	t.hold = t.shouldHold()
}

func (t *timekeeper) informed() bool { return t.clock.now < t.informedUntil }

// shouldHold tells whether ledger time should only keep its pace. To the voters, a start with fast clocks looks the same as the
// end of an outage. So a jump is held for an hour, in which operators can set clocks. Any step is held while members contradict it.
func (t *timekeeper) shouldHold() bool {
	k := t.clock
	ahead := between(max(k.pace, k.offsetOf(t.log.Time())), t.low)
	if ahead <= sameClockWithin || t.log.Time() < undatedBefore {
		return false
	}
	latest, unopposed := t.members.bearOut(2)
	if ahead <= clockSlack {
		return between(unopposed, t.low) > clockSlack
	}
	return k.since(t.jumpedAt) < t.timing.JumpWait || between(min(latest, unopposed), t.low) > clockSlack
}

// usual keeps the pace of ledger time as far as the voters' clocks allow, since one wrong clock can be low or high.
func (t *timekeeper) usual() entry.Time {
	return max(t.low, min(t.clock.pace, cmp.Or(t.high, t.clock.pace)))
}

func (t *timekeeper) estimate() entry.Time {
	return max(t.log.Time(), t.clock.timeOf(t.usual()))
}

func (t *timekeeper) date() entry.Time {
	earliest, latest := t.log.Clocks().Dates(t.log.Time())
	return min(max(earliest, t.estimate()), latest)
}

func (t *timekeeper) holding() bool { return t.hold || t.log.Clocks().Held }

func (t *timekeeper) rootDate(bool) entry.Time {
	if t.holding() {
		return max(t.log.Time(), min(t.date(), max(t.clock.timeOf(t.clock.pace), t.wanted)))
	}
	return t.date()
}

// isStale is never so, since each clock entry brings a root entry.
func (t *timekeeper) isStale(entry.Time) bool { return false }

// holdsWrites is so for a round trip after an outage, or after half of the clocks have been set. A voter that is heard
// and cannot hear signs no reading, so a clock entry that differs from this node's view must do.
func (t *timekeeper) holdsWrites() bool {
	c, now := t.log.Clocks(), t.estimate()
	earliest, latest := c.Dates(t.log.Time())
	outOfRange := between(now, earliest) > longestStepOfWall || t.clock.timeOf(t.low) > latest
	return !t.informed() || t.hold && !c.Held || outOfRange && t.clock.now >= t.differsUntil
}

// owesClocks tells whether the last clock entry is outdated.
func (t *timekeeper) owesClocks() bool {
	c, low, high := t.log.Clocks(), t.clock.timeOf(t.low), t.clock.timeOf(t.high)
	wentBack := between(low, c.Low) > sameClockWithin || between(high, c.High) > sameClockWithin
	return !c.InLog() || between(c.Low, low) > clocksEvery || wentBack || c.Held != t.hold || c.Resets != t.log.Roster().TimeResets
}

// hearsMembers tells whether the members may not have told their clocks yet.
func (t *timekeeper) hearsMembers() bool {
	return !t.informed() || t.clock.since(t.informedSince) < hearMembersFor
}

// reach returns the latest time that the members bear out, beside a signer's clock or 0, and whether a hold may pass a deadline.
func (t *timekeeper) reach(deadline, signed entry.Time) (borneOut entry.Time, passes bool) {
	opponents := 2
	if between(t.clock.pace, t.low) > longJump && t.clock.since(t.jumpedAt) < t.timing.JumpWait {
		opponents = 1
	}
	latest, unopposed := t.members.bearOut(opponents)
	latest, unopposed = max(t.clock.timeOf(latest), signed), t.clock.timeOf(unopposed)
	return min(t.date(), latest, unopposed), min(t.date(), latest.Add(governance.ClockGrace), unopposed.Add(sameClockWithin)) > deadline
}

func (t *timekeeper) isDue(deadline entry.Time) bool {
	if deadline < t.log.Time() || deadline >= t.date() {
		return false
	}
	if !t.holding() {
		return true
	}
	wanted, passes := t.reach(deadline, 0)
	if passes {
		wanted = deadline + 1
	}
	if t.hearsMembers() || !passes && between(t.log.Time(), wanted) < governance.ClockGrace {
		return false
	}
	t.wanted = max(t.wanted, wanted)
	return true
}

// AskTime is for a write whose deadline is for the members' clocks to decide. If they agree with the date and the signer's
// clock that it has passed, a root entry takes ledger time past it. The result tells whether the write should be sent again.
func (c *Core) AskTime(deadline, signed entry.Time) bool {
	t := &c.keeper
	if _, passes := t.reach(deadline, signed); passes && !t.hearsMembers() {
		t.wanted = max(t.wanted, deadline+1)
		c.AskRoot()
		return true
	}
	return t.hearsMembers()
}

// High returns the time before which no deadline is open, or 0. Half of the voters' clocks have not passed it, by newer
// word than that in the log. Members that may yet connect count as if they disputed every deadline that they can.
func (c *Core) High() entry.Time {
	t := &c.keeper
	if !c.log.Clocks().InLog() {
		return 0
	}
	if t.hearsMembers() {
		return max(c.clock.timeOf(t.high), t.disputable())
	}
	return max(c.clock.timeOf(t.high), c.Disputed())
}

// Disputed returns the time before which members' clocks keep deadlines from being open, against the voters'. It is normally 0.
// One member is enough where the voters have clearly fallen back, but only as far as the log's dates may have come, and until a vote.
func (c *Core) Disputed() (disputed entry.Time) {
	t, k := &c.keeper, &c.clock
	limit := t.disputable()
	if limit == 0 || !t.informed() {
		return 0
	}
	if k.now >= t.disputedUntil || t.disputedUntil-t.timing.Heartbeat < t.informedSince+hearMembersFor {
		t.byOne, t.byTwo = t.members.reached()
		t.disputedUntil = k.now + t.timing.Heartbeat
	}
	if between(t.high, t.byTwo) > governance.ClockGrace {
		disputed = min(limit, k.timeOf(t.byTwo))
	}
	dated := t.log.Clocks().LatestStandingDate(t.log.Time())
	if between(t.high, t.byOne) > governance.ClockGrace && between(k.timeOf(t.high), dated) > governance.DateSlack+governance.ClockGrace {
		disputed = max(disputed, min(dated, k.timeOf(t.byOne)))
	}
	return disputed
}

// disputable returns how far the members' clocks count against slower voters, or 0. They count as far as the log's dates may have
// come, and without bound once the voters have clearly fallen back from there. So fast members alone stop no deadline.
func (t *timekeeper) disputable() entry.Time {
	dated := max(t.log.Clocks().LatestDate(t.log.Time()), t.peak)
	switch behind := between(t.clock.timeOf(t.high), dated); {
	case !t.log.Clocks().InLog() || behind <= governance.ClockGrace:
		return 0
	case behind <= governance.DateSlack+governance.ClockGrace:
		return dated
	}
	return entry.MaxClock
}

func (t *timekeeper) medianToTell() uint64 {
	if !t.informed() {
		return 0
	}
	return uint64(t.estimate())
}

// timeToTell believes the leader as far as this node's own clock or the log bears it out.
func (t *timekeeper) timeToTell(leaders entry.Time) entry.Time {
	_, latest := t.log.Clocks().Dates(t.log.Time())
	leaders = min(leaders, max(t.clock.reading.Wall, latest).Add(t.timing.MaxAhead))
	if leaders != 0 && !t.informed() {
		return max(t.log.Time(), leaders)
	}
	return max(t.estimate(), leaders)
}

// ClockHealth is what an operator should know of the clocks. Each field is zero if all is well.
type ClockHealth struct {
	Jump        time.Duration // of this node's clock, which it does not yet believe
	Off         time.Duration // how far its clock is ahead of most voters' or, if negative, behind them
	Held        time.Duration // how far ledger time is held behind the voters' clocks
	SlowMembers []string      // during a hold, those whose clocks are far behind the voters'
	FastMembers []string      // those whose clocks dispute deadlines
	LedgerAhead time.Duration // how far ledger time is ahead of its clock

	// Under version 5.
	PastMembers time.Duration // how far its clock is ahead of the members', which it goes by meanwhile
	Leap        time.Duration // unless it follows a leader, the pause that ledger time has yet to cross
	LeapWait    time.Duration // until it does
}

func (t *timekeeper) clockHealth(bool) (h ClockHealth) {
	if !t.informed() {
		return h
	}
	if off := between(t.clock.timeOf(t.usual()), t.clock.reading.Wall); off.Abs() > governance.ClockGrace {
		h.Off = off
	}
	if held := between(t.clock.pace, t.low); t.hold && t.log.Clocks().Held && held > sameClockWithin {
		h.Held, h.SlowMembers = held, t.members.behind(t.low.Add(-clockSlack))
	}
	return h
}

func (c *Core) clockHealth() ClockHealth {
	h := c.dating().clockHealth(c.leading == nil && c.leader() != "")
	h.Jump = c.clock.wall.pendingJump()
	if c.Disputed() != 0 {
		h.FastMembers = c.members.past(c.keeper.high.Add(governance.ClockGrace))
	}
	if ahead := between(c.clock.reading.Wall, c.log.Time()); ahead > c.timing.MaxAhead {
		h.LedgerAhead = ahead
	}
	return h
}
