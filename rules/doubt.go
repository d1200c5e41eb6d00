package rules

import "tidewater.example/tidewater/entry"

// RuleClocksDisagree says that a write turns on a deadline which some clocks have passed, and others have not.
const RuleClocksDisagree = "clocks-disagree"

// Doubt is how far the true time may be from a write's date, going by the signer's clock, the voters' and ledger time.
// With the zero Doubt the date alone decides, as it does before version 6.
type Doubt struct {
	Behind, Ahead entry.Time
	// Unborne says that neither ledger time nor the signer's clock bears the date out, or that clock is past it. No deadline may then run from it.
	Unborne bool
	// Leapt says that the date is far past the signer's clock or the voters', though ledger time may bear it out.
	Leapt bool
	// Told is the part of Ahead that rests on the leader's word alone, such as the members' clocks.
	Told entry.Time
	// Floor is the time before which no vote can take ledger time.
	Floor entry.Time
}

// Passed tells whether a deadline is past by every clock, for a write of a date.
func (d Doubt) Passed(date, deadline entry.Time) bool { return date-d.Behind > deadline }

// Undecided returns the denial of a write that turns on a deadline, if that has neither passed nor is still to come. Otherwise it returns nil.
func (d Doubt) Undecided(date, deadline entry.Time) *Denial {
	if d.Passed(date, deadline) || date+d.Ahead <= deadline {
		return nil
	}
	denial := NotNow(RuleClocksDisagree, "the clocks disagree on whether %v has passed: the signer's, the voters', the members' and ledger time range from %v to %v. "+
		"Check this machine's clock; 'tidewater status' names the others", deadline, date-d.Behind, date+d.Ahead)
	denial.Deadline = deadline
	return denial
}

// CheckStart returns the denial of a write whose deadline would run from its date, if that date is in doubt. Otherwise it returns nil.
func (d Doubt) CheckStart(date entry.Time) *Denial {
	if !d.Unborne && !d.Leapt {
		return nil
	}
	return NotNow(RuleClocksDisagree, "a deadline would run from %v, by the voters' clocks, and the signer's clock, or half of the voters', are far from that. "+
		"Check this machine's clock; 'tidewater status' names the others, and a leap of ledger time", date)
}
