package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// Result is how a call failed.
type Result int

// The results besides success.
const (
	// Refused means that the write is not saved and never will be.
	Refused Result = 1 + iota
	// NotNow means that the write is not saved as of Error.Position. Sending it again later may work.
	NotNow
	// Unknown means that the write may or may not be saved. Sending the same write again is safe, and tells.
	Unknown
	// WrongCall means that the call could mean several writes, or that this client cannot sign it. This call
	// saved nothing, and says nothing of other calls. Sending it again does not help.
	WrongCall
)

func (r Result) String() string {
	switch r {
	case Refused:
		return "refused"
	case NotNow:
		return "not now"
	case WrongCall:
		return "wrong call"
	}
	return "unknown"
}

// The rules of failures that are no rule's answer. Packages trade and governance name the others.
const (
	RuleBusy        = "busy"                   // the leader, or this client, has too much waiting
	RuleNoLeader    = "no-leader"              // none is in reach
	RuleNoAnswer    = "no-answer"              // the node that was asked gave none
	RuleBadAnswer   = "bad-answer"             // the last answer did not verify
	RuleUnconfirmed = "unconfirmed"            // a node that the profile does not trust has answered, and no other member's node has agreed
	RuleNoNode      = "no-node"                // the directory lists no node of that name
	RuleForbidden   = "forbidden"              // the node that was asked does not know this client's key, or knows it as revoked
	RuleWouldHalt   = governance.RuleWouldHalt // the proposal voted for would shut out a majority of the nodes
	RuleClosed      = "closed"                 // the client was closed
	RuleCannotSign  = "cannot-sign"            // the HSM or other signer that holds the key is away, locked or silent
	RuleLostEntry   = protocol.RuleLostEntry   // the entry that has used the write's version or reference is in an accepted loss

	RuleAwaitingApproval     = "awaiting-approval"     // the write is filed as Error.Instruction, which a second key has yet to approve
	RuleInstructionCancelled = "instruction-cancelled" // that instruction has been cancelled
	RuleWrongDocument        = "wrong-document"        // an approval gives another document than the one that was filed, or OriginalFrom may not be the issue's

	RuleVoid         = "void"          // an issue names no version, and its very document has been voided
	RuleWhichDrawing = "which-drawing" // an event names no drawing, and there are several
	RuleWrongAmount  = "wrong-amount"  // the drawing is for another share than the one expected
	RuleLostTerms    = "lost-terms"    // an amendment leaves out a term, and the entries that give it are lost
	RuleNoTolerance  = "no-tolerance"  // an amendment gives an amount, and the credit's tolerance is not known
)

// Error is the failure of a write or a read.
type Error struct {
	Result   Result
	Rule     string // a short name that programs can match, such as "not-holder", "busy" or "no-leader"
	Reason   string // for people
	Position uint64 // for a rule's answer, the last position of the state that it judged; otherwise 0
	// MayBeSaved is set while a copy of the write has had no answer, or if a call fails after one of its writes is saved: always with Unknown, never with Refused.
	MayBeSaved bool
	Until      entry.Time // with MayBeSaved, the ledger time after which no such copy can be saved

	Instruction  string // the id under which the write is filed, if it needs a second key's approval
	FilerRevoked bool   // a live key must renew that instruction before anybody can approve it
	Node         string // the node whose answer this is, if it is no rule's answer and not the client's own

	detail    protocol.Detail // of that node's failure
	ended     error           // the context's error, if that ended the call
	objection error           // the client's own, if that refused the call
}

func (e *Error) Error() string {
	text := e.Result.String() + ": " + e.Reason
	if e.MayBeSaved && e.Until == 0 {
		text += " (sending the same write again is safe)"
	} else if e.MayBeSaved {
		text += fmt.Sprintf(" (a copy that got no answer may be saved, until %v; sending the same write again is safe)", e.Until)
	}
	return text
}

// Unwrap returns the context's error or the client's own objection, if that is what ended the call.
func (e *Error) Unwrap() error { return cmp.Or(e.ended, e.objection) }

// ResultOf returns the result in an error of this package, and 0 for nil or any other error.
func ResultOf(err error) Result {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Result
	}
	return 0
}

func errorf(result Result, rule, format string, args ...any) *Error {
	return &Error{Result: result, Rule: rule, Reason: fmt.Sprintf(format, args...), MayBeSaved: result == Unknown}
}

// unjudged softens, for a write, an answer that is about its key or its request. The same write may have
// been saved under another key, or may yet be.
func (e *Error) unjudged() *Error {
	soft := *e
	switch e.Rule {
	case RuleForbidden, "revoked-key":
		soft.Result, soft.Rule, soft.Position = NotNow, RuleForbidden, 0
		soft.Reason += "; if the key has been revoked, send the same write under a live one"
	case "expired":
		soft.Result, soft.Position = NotNow, 0
	case "invalid", "wrong-key", "bad-signature":
		soft.Result = WrongCall
	default:
		return e
	}
	return &soft
}

// doubted is for the error with which a write ends. Nodes tell a revoked key nothing, so they cannot say that it has not saved this write before.
func (e *Error) doubted() *Error {
	if e.Rule != RuleForbidden || e.Result != NotNow {
		return e
	}
	unsure := *e
	unsure.Result, unsure.MayBeSaved = Unknown, true
	return &unsure
}

// isOnlyDoubted tells whether the error is from doubted, and this call has no copy under way.
func (e *Error) isOnlyDoubted() bool { return e.Rule == RuleForbidden && e.Until == 0 }

// softened turns a refusal into "not now", for a call that a later state may fill in as another write.
func softened(refusal error) error {
	e, ok := errors.AsType[*Error](refusal)
	if !ok {
		return refusal
	}
	soft := *e
	soft.Result = NotNow
	return &soft
}

// savedButUnread is the error of an action that is saved, but whose answer lacks a part. Its repeat gives the whole.
func savedButUnread(ctx context.Context, saved *Saved, part string, cause error) *Error {
	unsure := errorf(Unknown, RuleNoAnswer, "the write is saved at position %d, but %s could not be read: %v", saved.Position, part, cause)
	unsure.MayBeSaved, unsure.Until, unsure.ended = true, saved.Time, ctx.Err()
	return unsure
}

// errorOf gives a failure of the network its public form.
func errorOf(f *network.Failure) *Error {
	e := &Error{Result: NotNow, Rule: f.Rule, Reason: f.Reason, Node: f.Node, detail: f.Detail, ended: f.Ended, objection: f.Objection}
	if f.Refused {
		e.Result = Refused
	}
	return e
}

func errClosed() *Error { return errorOf(network.Closed()) }

// gaveUp is the error of a call that ran out of time, given the last thing that held it up.
func gaveUp(ctx context.Context, last *Error) *Error {
	return errorOf(network.GaveUp(ctx, &network.Failure{Rule: last.Rule, Reason: last.Reason, Node: last.Node, Detail: last.detail}))
}
