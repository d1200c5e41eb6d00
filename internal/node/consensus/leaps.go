package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// To the voters, a start with every clock hours ahead looks the same as the end of a long outage. So a leap of ledger time needs
// more than their clocks. A voter's clock counts only as far as the members' clocks agree, and only a write makes ledger time leap.

// crossCheck holds a node's clock to the members', where it would make ledger time leap. Times here are offsets, as from clock.offsetOf.
type crossCheck struct {
	steady entry.Time    // where ledger time would be if it had only kept pace with the monotonic clock
	held   time.Duration // how far the node's clock is ahead of the one that it goes by
}

// read returns the offset to go by. Members whose clocks are slow can stop a leap, but cannot make ledger time stand still.
func (x *crossCheck) read(own, ledger, members entry.Time, heard bool) entry.Time {
	x.steady, x.held = max(x.steady, ledger), 0
	if limit := max(x.steady, members); heard && between(limit, own) > longestStepOfWall {
		x.held = between(limit, own)
		return limit
	}
	return own
}

// hearMembersFor is how long after its start a node makes no leap. Clients that have no leader dial four times a second.
const hearMembersFor = time.Second

// wouldLeap tells whether the leader's next date is far past the time that the ledger has kept.
func (d *dater) wouldLeap() bool {
	k := d.clock
	return between(k.check.steady, k.offsetOf(d.ledgerTime())) > longestStepOfWall && d.log.Time() >= undatedBefore
}

// awaitsMembers tells whether a write must wait, since it would make a leap before the members can have told their clocks.
func (d *dater) awaitsMembers() bool { return d.clock.now < hearMembersFor && d.wouldLeap() }

// rootDate is the date for the leader's next root entry. That makes no leap in the node's first hour, so
// that clocks can be set while no member is connected. A write makes the leap, also one that a rule
// turns down for a date that has passed, and that has asked for this root entry.
func (d *dater) rootDate(asked bool) entry.Time {
	if d.clock.now < d.timing.JumpWait && !asked && d.wouldLeap() {
		return d.log.Time()
	}
	return d.ledgerTime()
}
