package protocol

import (
	"cmp"
	"fmt"
	"strings"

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

// Failure answers a call that has no reply.
type Failure struct {
	Code   Code
	Reason string
	Leader string // with CodeNoLeader: the leader, if the node knows one
}

// Failf returns a Failure.
func Failf(code Code, format string, args ...any) *Failure {
	return &Failure{Code: code, Reason: fmt.Sprintf(format, args...)}
}

func (f *Failure) Error() string { return f.Reason }

// Append appends the failure.
func (f *Failure) Append(b []byte) []byte {
	return entry.AppendBytes(appendText(append(b, byte(f.Code)), f.Reason), f.Leader)
}

// ParseFailure parses the body of a KindFailure frame.
func ParseFailure(b []byte) (*Failure, error) {
	r := entry.NewReader(b)
	f := &Failure{Code: Code(r.Byte()), Reason: r.Text(maxTextLength), Leader: r.Text(entry.MaxNameLength)}
	return f, r.Finish("failure")
}

const acceptedLoss = "the members have accepted the loss of "

// AcceptedLoss is the answer to a call for entries that the node lacks, and whose loss the members have accepted.
func AcceptedLoss(lost fmt.Stringer, end uint64) *Failure {
	return Failf(CodeUnavailable, "%s%v, so go on from position %d", acceptedLoss, lost, end)
}

// NamesAcceptedLoss tells whether a text has the reason of an AcceptedLoss.
func NamesAcceptedLoss(text string) bool { return strings.Contains(text, acceptedLoss) }

// A node that is mending its stores may not know the members' keys, so it turns every client away. A retired one says
// in these words whether it is still needed.
const (
	// Mending is the reason that any other gives.
	Mending = "it is mending its stores from its peers, and takes no other part until that is done"

	mendingRetiree = "it is retired and its stores are damaged; "
	retireeSafe    = "it is safe to switch off"
)

// MendingRetiree is the refusal of a retired node that cannot start from its stores. keep is as in Status.
func MendingRetiree(keep string) *Failure {
	return Failf(CodeUnavailable, "%s%s", mendingRetiree, cmp.Or(keep, retireeSafe))
}

// ReadMendingRetiree returns what MendingRetiree was given, if a text ends with its reason.
func ReadMendingRetiree(text string) (keep string, ok bool) {
	if _, keep, ok = strings.Cut(text, mendingRetiree); keep == retireeSafe {
		return "", true
	}
	return keep, ok
}
