package consensus

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// Ledger time cannot be turned back, and credits expire by it. So it goes only where most voters' clocks
// agree, and only once they have kept to that for a while.

const (
	// An idle leader dates a root entry this often, so a longer gap in the log means that it could not commit.
	idleRootAfter = time.Hour
	// A gap that is longer than this is a leap. The network may have been off, or its clocks may be wrong.
	longestGap = 24 * time.Hour
	// The wait for a leap is in seconds, and grows with the square of its length: an outage of a month is
	// plausible, and one of a year is not.
	month             = 30 * 24 * time.Hour
	leapWaitForAMonth = 10
	leastLeapWait     = 5
	// Ledger time begins at 0, and stays near that until a leader knows a majority's clocks. The first real date is no leap.
	undatedBefore = entry.Time(120 * month / time.Millisecond)
)

// leap is a leader's wait before it takes ledger time across a long gap.
type leap struct {
	seen   bool
	seenAt time.Duration
	wait   time.Duration // what is left of it
}

// compareClocks weighs the voters' clocks, so that no minority of them matters. A leader knows a
// majority of them from the votes that elected it; other nodes learn them from pings.
//
// A leader dates by the latest time that a majority of all voters is known to have reached. That is the
// median once it knows every clock; the median of only some could be a minority's. A follower judges by the
// later median of those that it knows, so that it refuses no date which a leader could fairly have chosen.
func (c *Core) compareClocks() {
	k, voters := &c.clock, 1
	offsets := append(make([]entry.Time, 0, 2*entry.MaxVoters), k.offsetOf(k.reading.Wall))
	for name := range c.otherVoters() {
		if voters++; c.knowsClock(name) {
			offsets = append(offsets, c.link(name).clockOffset)
		}
	}
	slices.Sort(offsets)
	early := offsets[max(0, len(offsets)-voters/2-1)]
	if !quorum(c.log.Roster(), c.knowsClock) {
		early = min(early, k.earlyMedian) // so few clocks may slow time down, but not move it on
	}
	k.earlyMedian, k.lateMedian = early, offsets[len(offsets)/2]
	if c.leading != nil {
		c.watchLeap()
	}
}

// knowsClock leaves out a node that is gone or silent: its clock may have been set since.
func (c *Core) knowsClock(name string) bool {
	if name == c.name {
		return true
	}
	l := c.link(name)
	return l.clockKnown && l.up && c.clock.since(l.clockAt) < 2*c.timing.Ping
}

// medianTime is the latest time that a majority is known to have reached.
func (c *Core) medianTime() entry.Time { return c.clock.earlyMedian.Add(c.clock.reading.Elapsed) }

// gap is how far the voters' clocks are past the log.
func (c *Core) gap() time.Duration { return between(c.log.Time(), c.medianTime()) }

func (c *Core) watchLeap() {
	l, gap := &c.leading.leap, c.gap()
	if gap <= longestGap || c.log.Time() < undatedBefore {
		*l = leap{}
		return
	}
	months := float64(gap) / float64(month)
	wait := min(c.timing.JumpWait, time.Duration(max(leastLeapWait, leapWaitForAMonth*months*months))*time.Second)
	if !l.seen {
		l.seen, l.seenAt = true, c.clock.now
		c.eventf("the clocks are %v past the last entry: taking no writes for %v, in case they are wrong", gap.Round(time.Hour), wait)
	}
	l.wait = max(0, wait-c.clock.since(l.seenAt))
}

// Time returns the date that the leader would give the next write. Another node can only guess it from
// its own clock.
func (c *Core) Time(now Now) entry.Time {
	c.clock.advance(now)
	if c.leading == nil {
		return max(c.log.Time(), c.clock.reading.Wall)
	}
	return max(c.log.Time(), c.medianTime())
}

// ledgerTime is the date for the leader's next entry.
func (c *Core) ledgerTime() entry.Time {
	if c.leading.leap.wait > 0 {
		return c.log.Time()
	}
	return max(c.log.Time(), c.medianTime())
}

// checkDate refuses a date that is too late to accept on the leader's word. A date that the log has
// reached already is not. Nor is one that most clocks agree with, when this node's own is slow.
//
// An entry that the leader has inherited from an earlier term may be committed, so it can never drop that.
// Voters that lack the entry are given time to elect one of their own. If they have not, the ledger cannot
// go on without it.
func (c *Core) checkDate(date entry.Time, inherited bool) error {
	k := &c.clock
	now := max(k.reading.Wall, k.lateMedian.Add(k.reading.Elapsed))
	if date <= c.log.Time() || date <= now.Add(c.timing.MaxAhead) {
		return nil
	}
	if c.refusingSince == 0 {
		c.refusingSince = k.now
	}
	if inherited && k.since(c.refusingSince) > 10*c.timing.ElectionTimeout {
		c.eventf("taking an entry that is dated %v, since nothing has committed without it", date)
		return nil
	}
	return fmt.Errorf("it is dated %v, but this node's clock says %v", date, k.reading.Wall)
}

// ClockHealth is what an operator should know of the clocks. Each field is 0 if all is well.
type ClockHealth struct {
	Jump        time.Duration // of this node's clock, which it does not yet believe
	Leap        time.Duration // at the leader, the gap that ledger time has yet to cross
	LeapWait    time.Duration // until it does
	LedgerAhead time.Duration // of this node's clock
}

func (c *Core) clockHealth() ClockHealth {
	h := ClockHealth{Jump: c.clock.wall.doubted()}
	if l := c.leading; l != nil && l.leap.wait > 0 {
		h.Leap, h.LeapWait = c.gap(), l.leap.wait
	}
	if ahead := between(c.clock.reading.Wall, c.log.Time()); ahead > c.timing.MaxAhead {
		h.LedgerAhead = ahead
	}
	return h
}
