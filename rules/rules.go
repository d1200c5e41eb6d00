// Package rules is what the rules of trade and of governance have in common: the rows that they
// work on, and the ways in which they turn a write down.
package rules

import (
	"fmt"

	"tidewater.example/tidewater/entry"
)

// The first byte of a row's key says whose row it is.
const (
	BillPrefix        = 'b'
	CreditPrefix      = 'c'
	DrawingPrefix     = 'd'
	FilingPrefix      = 'f'
	GovernancePrefix  = 'g'
	HistoryPrefix     = 'h'
	InstructionPrefix = 'i'
	RecordPrefix      = 'k'
	BystandersPrefix  = 'n'
	GuardPrefix       = 'q'
	ReferencePrefix   = 'r'
	// IndexPrefix marks rows that a node derives from the others. They stay out of the state digest
	// and of snapshots, and no rule reads them.
	IndexPrefix = 'x'
)

// Rows is the state that a write meets.
type Rows interface {
	// Get returns a row's value, which must not be changed, or nil if there is no such row.
	Get(key []byte) []byte
}

// Txn is the state as one write sees it. If the rule returns an error, its changes are undone.
type Txn interface {
	Rows
	// Put sets a row to a value that is not empty. It keeps the value, but not the key.
	Put(key, value []byte)
	Delete(key []byte)
}

// Context is who writes, where and when.
type Context struct {
	Ledger   entry.ID
	Position uint64
	Time     entry.Time
	Member   string
	Key      uint32 // the number of the key that signed
	Doubt    Doubt  // of Time
}

// Denial is a rule's reason for not saving a write.
type Denial struct {
	Final  bool   // no later state could allow these signed bytes: "refused" rather than "not now"
	Rule   string // a short name that programs can match, such as "not-holder"
	Reason string // for people: the rule, and the document's present state
	// Deadline is the one on which the clocks disagree, if that is the reason.
	Deadline entry.Time
}

func (d *Denial) Error() string { return d.Reason }

// Refuse returns a final denial.
func Refuse(rule, format string, args ...any) *Denial {
	return &Denial{Final: true, Rule: rule, Reason: fmt.Sprintf(format, args...)}
}

// NotNow returns a denial that a later state may lift.
func NotNow(rule, format string, args ...any) *Denial {
	return &Denial{Rule: rule, Reason: fmt.Sprintf(format, args...)}
}

// Earlier says that the entry at Position has used the version or reference that a write names. The
// write is a duplicate if that entry has the same member and body, and a conflict otherwise.
type Earlier struct {
	Position uint64
	Present  string // the document's present state in words, for the message of a conflict; may be empty
}

func (e Earlier) Error() string {
	return fmt.Sprintf("the entry at position %d has used this version or reference", e.Position)
}
