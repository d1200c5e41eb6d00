package protocol

import (
	"cmp"
	"fmt"

	"tidewater.example/tidewater/entry"
)

// Code says why a whole call failed. After any code but CodeUnknown, the node has not appended the
// writes of this call and never will.
type Code byte

// The codes. A client tries again by itself after CodeBusy and those that follow it.
const (
	CodeInvalid     Code = 1 + iota // malformed, past a limit or wrongly signed; no node would take it
	CodeForbidden                   // the connection's key is not that of a member or auditor, as far as this node knows
	CodeNotFound                    // the position or size is past this node's commit
	CodeBusy                        // too much backlog
	CodeNoLeader                    // this node cannot get a write to a leader, or cannot confirm a linearizable read
	CodeUnavailable                 // this node is unconfirmed, behind the session, retired or lacks that history
	CodeUnknown                     // the writes were appended, and the node cannot tell whether they will commit
)

// String returns the code's name, which is also the rule that a client reports.
func (c Code) String() string {
	names := [...]string{"invalid", "forbidden", "not-found", "busy", "no-leader", "unavailable", "unknown"}
	if c < CodeInvalid || c > CodeUnknown {
		return fmt.Sprintf("code-%d", byte(c))
	}
	return names[c-CodeInvalid]
}

// Harmless tells whether the code promises that a call's writes were not appended. One that this
// release does not know promises nothing.
func (c Code) Harmless() bool { return c >= CodeInvalid && c < CodeUnknown }

// Detail narrows a Code, for the failures on which a client acts in a way of their own. Most have none.
type Detail string

// The details.
const (
	DetailUnknownCall   Detail = "unknown-call"   // with CodeInvalid: the node's release lacks this kind of call
	DetailAcceptedLoss  Detail = "accepted-loss"  // with CodeUnavailable: the members have accepted the loss of those entries
	DetailMending       Detail = "mending"        // with CodeUnavailable: the node is mending its stores
	DetailRetireeNeeded Detail = "retiree-needed" // the same, and it is retired but must be kept
	DetailRetireeSafe   Detail = "retiree-safe"   // the same, and it is retired and safe to switch off
	DetailStandingBy    Detail = "standing-by"    // with CodeUnavailable: the node leaves its stores closed, for the reason given
)

// Failure answers a call that has no reply.
type Failure struct {
	Code   Code
	Reason string // for people
	Detail Detail
}

// Failf returns a Failure.
func Failf(code Code, format string, args ...any) *Failure {
	return &Failure{Code: code, Reason: fmt.Sprintf(format, args...)}
}

func (f *Failure) Error() string { return f.Reason }

// Append appends the failure.
func (f *Failure) Append(b []byte) []byte {
	return entry.AppendBytes(appendText(append(b, byte(f.Code)), f.Reason), string(f.Detail))
}

// ParseFailure parses the body of a KindFailure frame.
func ParseFailure(b []byte) (*Failure, error) {
	r := entry.NewReader(b)
	f := &Failure{Code: Code(r.Byte()), Reason: r.Text(maxTextLength), Detail: Detail(r.Text(entry.MaxNameLength))}
	return f, r.Finish("failure")
}

// UnknownCall is the answer to a call of a kind that this release lacks.
func UnknownCall(kind Kind) *Failure {
	return &Failure{CodeInvalid, fmt.Sprintf("calls of kind %d are unknown to this release", kind), DetailUnknownCall}
}

// AcceptedLoss is the answer to a call for entries that the node lacks, and whose loss the members have accepted.
func AcceptedLoss(lost fmt.Stringer, end uint64) *Failure {
	reason := fmt.Sprintf("the members have accepted the loss of %v, so go on from position %d", lost, end)
	return &Failure{CodeUnavailable, reason, DetailAcceptedLoss}
}

// Mending is all that a node tells a client while it mends its stores, since it may not know the members' keys. stuck says why it
// gets no further, if it does not.
func Mending(stuck string) *Failure {
	return &Failure{CodeUnavailable, cmp.Or(stuck, "it is mending its stores from its peers, and takes no other part until that is done"), DetailMending}
}

// MendingRetiree is the same from a retired node. keep says why it is still needed, as in Status.
func MendingRetiree(keep string) *Failure {
	const damaged = "it is retired and its stores are damaged; "
	if keep == "" {
		return &Failure{CodeUnavailable, damaged + "it is safe to switch off", DetailRetireeSafe}
	}
	return &Failure{CodeUnavailable, damaged + keep, DetailRetireeNeeded}
}
