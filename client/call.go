package client

import (
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// A wholeCall is one call of the client's that may make several writes in turn, such as an event and then its filing. The error of
// its last step knows nothing of the steps before it. So each write's outcome is noted here as it ends, where no step can
// drop it, and the call's error is weighed against all of them.
//
// The types that take such steps, actionSaver and keyChanger, are made from the client that asOneCall gives its steps.
type wholeCall struct {
	unanswered bool       // a copy of one of its writes may yet be saved
	saved      bool       // one of its writes is saved
	until      entry.Time // the latest time of either kind
}

// asOneCall runs the steps of a call. Its error tells of every write that they have awaited at the client which they are given.
func asOneCall[T any](c *Client, steps func(*Client) (T, error)) (T, error) {
	e := c.errand
	e.call = new(wholeCall)
	result, err := steps(c.on(e))
	if err != nil {
		err = e.call.weigh(err)
	}
	return result, err
}

// note takes the outcome of one of the call's writes. A write that is a call by itself has a nil one.
func (call *wholeCall) note(saved *Saved, err error) {
	if call == nil {
		return
	}
	switch failure, failed := errors.AsType[*Error](err); {
	case !failed:
		call.saved, call.until = true, max(call.until, saved.Time)
	case hasRule(err, trade.RuleOtherApproval): // the event is saved, in another form
		call.saved = true
	case failure.MayBeSaved && failure.Rule != RuleLostEntry && !failure.isOnlyDoubted(): // no copy can be saved over a lost entry
		call.unanswered, call.until = true, max(call.until, failure.Until)
	}
}

// weigh returns the call's error, given that of its last step. A rule's answer keeps its rule and position, but is
// not for good while a copy is under way. A step that only failed to get an answer cannot say that nothing was saved.
func (call *wholeCall) weigh(err error) error {
	last, ok := errors.AsType[*Error](err)
	if !ok {
		last = &Error{Rule: RuleNoAnswer, Reason: err.Error(), objection: err}
	}
	unjudged := last.Result == Unknown || last.Result == NotNow && last.Position == 0
	if !call.unanswered && (!call.saved || !unjudged) {
		return err
	}
	whole := *last
	whole.Result, whole.MayBeSaved, whole.Until = Unknown, true, max(last.Until, call.until)
	if last.Position > 0 && (last.Result == NotNow || last.Result == Refused) {
		whole.Result = NotNow
	}
	if whole.Result == last.Result && last.MayBeSaved && whole.Until == last.Until {
		return err
	}
	return &whole
}
