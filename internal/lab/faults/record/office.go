package record

import (
	"fmt"

	"tidewater.example/tidewater/merkle"
)

// Denial is a rule's answer to an event of trade, with all that is needed to judge the event again.
type Denial struct {
	Member string
	Body   []byte
	Call   Instant
	Size   uint64 // the answer claims to hold after this many entries
	Reason string
	// Undecided says that the clocks disagreed on a deadline.
	Undecided bool
}

// ControlledEvent is the one event for which a member of a run may demand an approval.
const ControlledEvent = "bill.offer"

// Told is what an answer claims of a write for which it is no receipt and no verdict. An offer that awaits approval has been
// filed, and one that was read as lapsed is never taken.
type Told struct {
	ID    Fingerprint
	Saved bool
	From  uint64 // if not, the position from which on the ledger is said to lack it
	At    Instant
	What  string // for people
}

// Page is what a feed gave for a stretch of the ledger. From is the reader's own count of where it
// had got to, so a gap or a repeat between two pages shows in the second.
type Page struct {
	Source     string // for people
	Member     string // whose feed it is; empty for every entry
	From, Next uint64
	Positions  []uint64
	Leaves     []Fingerprint // of those entries, unless the feed shows only their meaning
	Begun      Instant       // if set, when the reader began; the page must count every succession that had been seen by then
}

// Answer is when a read was made, and the size of the ledger that it speaks of.
type Answer struct {
	Session      int
	Node         string // empty if the client chose
	Linearizable bool
	Call, Return Instant
	Size         uint64
}

// Answer returns that part of a read.
func (r *Read) Answer() Answer {
	return Answer{Session: r.Session, Node: r.Node, Linearizable: r.Linearizable, Call: r.Call, Return: r.Return, Size: r.Size}
}

// List is a page of the bills that a member holds.
type List struct {
	Answer
	Member         string
	After, Through string // the ids that it covers; empty for the start and the end
	Bills          []Held
}

// Held is a bill on a list.
type Held struct {
	ID    string
	State Fingerprint // see BillState
}

// Audit is the outcome of exporting the ledger and auditing that.
type Audit struct {
	Begun    Instant
	Failure  string // what either command said, if it failed
	Size     uint64 // as the audit reports it
	Root     merkle.Hash
	Exported Copy // the export's entries, as hashed by the driver
}

// Flip is one bit that was changed in a node's files.
type Flip struct {
	Node, File string
	Offset     int64
	At         Instant
	Lasting    string // what was still wrong when the driver's patience ended, if anything
}

// CreditState returns what a read of a credit must show.
func CreditState(state string, version, limit, drawn, openDrawings uint64, amending bool) Fingerprint {
	return FingerprintOf(fmt.Sprintln(state, version, limit, drawn, openDrawings, amending))
}

// DrawingState returns what a read of a drawing must show.
func DrawingState(state, payer string, share uint64, late bool) Fingerprint {
	return FingerprintOf(fmt.Sprintln(state, payer, share, late))
}

// BillState returns what a read of a bill that is presented under a credit must show.
func BillState(holder string, version uint64, locked bool) Fingerprint {
	return FingerprintOf(fmt.Sprintln(holder, version, locked))
}

// DrawingKey returns the key of reads of a drawing.
func DrawingKey(credit, number string) Fingerprint { return FingerprintOf(credit + "\x00" + number) }
