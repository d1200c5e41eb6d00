package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// Problem is an error as RFC 9457 has it. Its type is left at the default, so its title is the status's.
type Problem struct {
	Title      string     `json:"title"`
	Status     int        `json:"status"`
	Detail     string     `json:"detail" doc:"The cause, for people."`
	Result     string     `json:"result" enum:"refused,not now,unknown" doc:"refused: this request did nothing, and sending it again won't help. not now: it may work later. unknown: the write may be saved; send the same request again."`
	Rule       string     `json:"rule" doc:"A short name for programs to match, such as not-holder, conflict or busy."`
	Position   uint64     `json:"position,omitempty" doc:"For a rule's answer, the last position of the state that it judged."`
	MayBeSaved bool       `json:"may_be_saved,omitempty" doc:"A copy that this request sent to the ledger has had no answer."`
	Until      entry.Time `json:"until,omitempty" doc:"The ledger time after which no such copy can be saved."`

	Instruction string `json:"instruction,omitempty" doc:"With awaiting-approval and instruction-cancelled: the id under which the write is filed for a second key."`
}

func (p *Problem) Error() string { return p.Detail }

func newProblem(status int, result client.Result, rule, detail string) *Problem {
	return &Problem{Title: http.StatusText(status), Status: status, Detail: detail, Result: result.String(), Rule: rule}
}

func refuse(status int, rule, format string, args ...any) error {
	return newProblem(status, client.Refused, rule, fmt.Sprintf(format, args...))
}

func malformed(format string, args ...any) error {
	return refuse(http.StatusBadRequest, trade.RuleMalformed, format, args...)
}

func notNow(rule, format string, args ...any) error {
	return newProblem(http.StatusServiceUnavailable, client.NotNow, rule, fmt.Sprintf(format, args...))
}

// problemOf never calls an error that it does not know "refused", since that is a promise.
func (c *call) problemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		c.Log.Error("a request failed unexpectedly", "path", c.route.path, "error", err)
		return newProblem(http.StatusInternalServerError, client.Unknown, "internal", err.Error())
	}
	result := e.Result
	if result == client.WrongCall { // its status, 400 or 403, speaks only for this request
		result = client.Refused
	}
	p := newProblem(statusOf(e, c.route.scope == readScope), result, e.Rule, e.Reason)
	p.Position, p.MayBeSaved, p.Until, p.Instruction = e.Position, e.MayBeSaved, e.Until, e.Instruction
	return p
}

// isTrouble tells whether a "not now" comes from the network, and not from a rule or from the guard on votes.
func isTrouble(e *client.Error) bool {
	switch e.Rule {
	case client.RuleBusy, client.RuleNoLeader, client.RuleNoAnswer, client.RuleBadAnswer, client.RuleUnconfirmed, client.RuleForbidden, client.RuleClosed, client.RuleUnstored, client.RuleCannotSign, "unavailable", "expired":
		return true
	}
	return e.Rule != client.RuleNoNode && e.Unwrap() != nil // it ran out of time
}

// statusOf keeps 5xx for the network's troubles: a load balancer takes those as a reason to shun the
// gateway, which a drawing that is over its cap must not cause.
func statusOf(e *client.Error, reading bool) int {
	missing := e.Rule == trade.RuleNotFound || e.Rule == "unknown-proposal"
	switch {
	case e.Result == client.Unknown:
		return http.StatusGatewayTimeout
	case missing && (reading || e.Result == client.Refused):
		return http.StatusNotFound
	case e.Result == client.NotNow && (e.Position > 0 || !isTrouble(e)):
		return http.StatusFailedDependency
	case e.Result == client.NotNow:
		return http.StatusServiceUnavailable
	case e.Rule == client.RuleForbidden || e.Rule == "no-key":
		return http.StatusForbidden
	case e.Rule == trade.RuleMalformed || e.Rule == "invalid" || e.Result == client.WrongCall:
		return http.StatusBadRequest
	case e.Rule == trade.RuleConflict || e.Rule == trade.RuleExists:
		return http.StatusConflict
	}
	return http.StatusUnprocessableEntity
}
