package network

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/protocol"
)

// The rules of failures. Package client says what each means.
const (
	RuleNoLeader    = "no-leader"
	RuleNoAnswer    = "no-answer"
	RuleBadAnswer   = "bad-answer"
	RuleUnconfirmed = "unconfirmed"
	RuleNoNode      = "no-node"
	RuleForbidden   = "forbidden"
	RuleClosed      = "closed"
	RuleCannotSign  = "cannot-sign"
)

// Failure is why no node has served a call. It is no error, so that none reaches a caller before package client has given it its public form.
type Failure struct {
	Refused      bool // and not only for now
	Rule, Reason string
	Node         string          // whose answer it is, if any
	Detail       protocol.Detail // of that answer
	Ended        error           // the context's error, if that ended the call
	Objection    error           // the client's own
}

// Failf returns a failure for now.
func Failf(rule, format string, args ...any) *Failure {
	return &Failure{Rule: rule, Reason: fmt.Sprintf(format, args...)}
}

// Closed is the failure of a call that has outlived its client.
func Closed() *Failure { return &Failure{Rule: RuleClosed, Reason: "the client is closed"} }

// CannotSign is the failure of a key that is outside the process.
func CannotSign(cause error) *Failure {
	return &Failure{Rule: RuleCannotSign, Reason: cause.Error(), Objection: cause}
}

// Explain turns what went wrong at one node into the failure to report if nothing better follows.
func Explain(node string, err error) Failure {
	if failure, ok := errors.AsType[*protocol.Failure](err); ok {
		refused := failure.Code == protocol.CodeInvalid && failure.Detail != protocol.DetailUnknownCall || failure.Code == protocol.CodeForbidden
		return Failure{Refused: refused, Rule: failure.Code.String(), Reason: fmt.Sprintf("node %s: %s", node, failure.Reason), Node: node, Detail: failure.Detail}
	}
	if errors.Is(err, ErrLinkLost) {
		return Failure{Rule: RuleNoAnswer, Reason: fmt.Sprintf("node %s: %v", node, err)}
	}
	return Failure{Rule: RuleBadAnswer, Reason: fmt.Sprintf("node %s gave an answer that does not verify: %v", node, err)}
}

// GaveUp is the failure of a call that ran out of time, given the last thing that held it up. A call that was cancelled
// may have waited for no time at all, so its reason blames no node.
func GaveUp(ctx context.Context, last *Failure) *Failure {
	f := &Failure{Rule: last.Rule, Reason: "gave up waiting: " + last.Reason, Node: last.Node, Detail: last.Detail, Ended: ctx.Err()}
	if f.Ended == nil {
		f.Ended = context.DeadlineExceeded
	} else if errors.Is(f.Ended, context.Canceled) {
		f.Reason = fmt.Sprintf("stopped before it had finished: %v", context.Cause(ctx))
	}
	return f
}

// final tells whether asking again is useless, provided that the node was not lagging.
func (f *Failure) final() bool { return f.Refused || f.Rule == protocol.CodeNotFound.String() }

// isLost tells whether a read has failed for entries whose loss the members have accepted.
func (f *Failure) isLost() bool { return f.Detail == protocol.DetailAcceptedLoss }
