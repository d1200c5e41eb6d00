package consensus

import (
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
)

// ErrOwnFault marks an error of Log.Append that says nothing of the unit: this node cannot go on.
var ErrOwnFault = errors.New("this node cannot apply entries")

// Unit is one request's entries, or any other single entry, which the Log is ready to apply.
type Unit interface {
	Parts() Parts
}

// Parts is all that the core knows of a unit.
type Parts struct {
	Entries  [][]byte
	Leaves   []merkle.Hash
	Kind     entry.Kind
	Time     entry.Time      // of writes and root entries; 0 for the rest
	Root     *entry.Root     // of a root entry
	Election *entry.Election // before that, if it begins a term
}

// Preparer does the work on a received message that needs no order. Any goroutine may call it.
type Preparer interface {
	// Roster is that of the log's tip, or a recent one.
	Roster() *governance.Roster
	// Prepare parses entries that begin at a position, and checks their signatures, whatever certificate they come with.
	// An error comes with the units before the entry that caused it.
	Prepare(position uint64, entries [][]byte) ([]Unit, error)
}
