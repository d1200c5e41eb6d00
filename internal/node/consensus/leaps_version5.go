package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// To the voters, a start with every clock hours ahead looks the same as the end of a long outage. So a leap of ledger time needs
// more than their clocks. A voter's clock and the voters' median count only as far as the members' clocks agree, and only
// a write makes ledger time leap.

// crossCheck holds a node's clock to the members', where it would make ledger time leap. Times here are offsets, as from clock.offsetOf.
type crossCheck struct {
	held time.Duration // how far the node's clock is ahead of the one that it goes by
}

// read returns the offset to go by. Members whose clocks are slow can stop a leap, but cannot make ledger time stand still.
func (x *crossCheck) read(own, pace, members entry.Time, heard bool) entry.Time {
	limit := x.limit(own, pace, members, heard)
	if x.held = between(limit, own); x.held <= clockSlack {
		x.held = 0 // as when only the members' clocks are wrong
	}
	return limit
}

// limit gives slack only past the members' clocks. Slack past the ledger's own pace would move that, and so add up.
func (x *crossCheck) limit(offset, pace, members entry.Time, heard bool) entry.Time {
	if heard && between(members, offset) > clockSlack {
		return min(offset, max(pace, members))
	}
	return offset
}

func (d *dater) noteInformed() {
	if d.clock.now >= d.informedUntil {
		d.informedSince = d.clock.now
	}
	d.informedUntil = d.clock.now + 2*d.timing.Ping
}

// wouldLeap tells whether the leader's next date is far past the time that the ledger has kept.
func (d *dater) wouldLeap() bool {
	k := d.clock
	return between(k.pace, k.offsetOf(d.date())) > clockSlack && d.log.Time() >= undatedBefore
}

// awaitsMembers tells whether a write must wait, since it would make a leap before the members can have told their clocks.
func (d *dater) awaitsMembers() bool {
	return d.clock.since(d.informedSince) < hearMembersFor && d.wouldLeap()
}

// rootDate is the date for the leader's next root entry. That makes no leap in a majority's first hour, so
// that clocks can be set while no member is connected. A write makes the leap, also one that a rule
// turns down for a date that has passed, and that has asked for this root entry.
func (d *dater) rootDate(asked bool) entry.Time {
	if d.awaitsFirstClocks() || d.clock.since(d.informedSince) < d.timing.JumpWait && !asked && d.wouldLeap() {
		return d.log.Time()
	}
	return d.date()
}

// isDue tells whether a deadline has come, and no entry shows that yet. A reader may be an auditor, whose
// clock does not count, so it causes a leap only if the members' clocks are known.
func (d *dater) isDue(deadline entry.Time) bool {
	if deadline < d.log.Time() || deadline >= d.date() || d.awaitsMembers() {
		return false
	}
	return d.membersHeard || !d.wouldLeap()
}
