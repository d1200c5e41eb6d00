package state

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Leader is what the node that builds entries knows, and its followers do not. It can only keep a write out of the
// ledger, so it is no part of apply, and serves under every version.
type Leader interface {
	// Elapsed reads a monotonic clock. Ledger time can stand still while writes commit.
	Elapsed() time.Duration
	// CheckVote returns a *rules.Denial if a vote must not make the roster at the tip into after now.
	CheckVote(after *governance.Roster) error
	// AskRoot asks for a root entry, which brings the ledger's time up to the leader's.
	AskRoot()
	// AskTime asks for a root entry that takes a hold of ledger time past a deadline, for a signer with a clock, which may be 0.
	// It tells whether the write should be sent again.
	AskTime(deadline, signed entry.Time) bool
	// High is like the one of a clock entry, but of this moment, and the members' clocks may have raised it. It may be 0.
	High() entry.Time
	// Entries returns the ledger up to the request that is being built, or nil if it cannot be read back.
	Entries() Entries
}

// alone leads a ledger that has no network, at a ledger time.
type alone entry.Time

func (a alone) Elapsed() time.Duration           { return time.Duration(a) * time.Millisecond }
func (alone) CheckVote(*governance.Roster) error { return nil }
func (alone) AskRoot()                           {}
func (alone) AskTime(_, _ entry.Time) bool       { return false }
func (alone) High() entry.Time                   { return 0 }
func (alone) Entries() Entries                   { return nil }
