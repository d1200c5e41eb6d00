package client

import (
	"bytes"
	"context"
	"slices"

	"tidewater.example/tidewater/trade"
)

// firstVoidVersion is that of a bill after its issue, a surrender and the acceptance of that.
const firstVoidVersion = 3

// issueBill saves an issue. If the action names its version, nothing is read before it is sent.
func (c *Client) issueBill(ctx context.Context, a *Action, done *Done) (err error) {
	e, named := &done.Event, a.HasVersion
	if named {
		done.Saved, err = c.send(ctx, a, e)
	} else {
		done.Saved, err = c.issueAtPresentVersion(ctx, a, e)
	}
	if err != nil || !done.Duplicate {
		return err
	}
	bill, err := c.Bill(ctx, Read{}, e.Document)
	if err != nil {
		unsure := errorf(Unknown, RuleNoAnswer, "the issue is saved at position %d, but whether the bill has been voided since could not be read: %v", done.Position, err)
		unsure.MayBeSaved, unsure.Until, unsure.ended = true, done.Time, ctx.Err()
		return unsure
	}
	if done.Void = bill.State == trade.Void || bill.IssuedAt != done.Position; !done.Void || named {
		return nil
	}
	// The caller may want the old receipt, or a live bill. Neither may be given in place of the other.
	a.Version, a.HasVersion = 0, false
	if bill.State == trade.Void {
		return errorf(WrongCall, RuleVoid, "this document was issued at position %d, and bill %s is now void: name version %d to issue it again, or version %d to get the old receipt",
			done.Position, bill.ID, bill.Version, e.Version)
	}
	return errorf(WrongCall, RuleVoid, "this document was issued at position %d, and is void, since bill %s was issued anew at position %d: name version %d to get the old receipt",
		done.Position, bill.ID, bill.IssuedAt, e.Version)
}

// issueAtPresentVersion begins with any node's state, which costs no round among the nodes. That is right
// for every new number, and the ledger answers any wrong version with a conflict.
func (c *Client) issueAtPresentVersion(ctx context.Context, a *Action, e *trade.Event) (saved *Saved, err error) {
	a.HasVersion = true // a repeat is held to version 0 if nothing can be read
	if e.Version, err = c.versionToIssue(ctx, Read{Stale: true}, e); err != nil {
		return nil, err
	}
	if saved, err = c.send(ctx, a, e); !hasRule(err, trade.RuleConflict) {
		return saved, err
	}
	switch version, readErr := c.versionToIssue(ctx, Read{}, e); {
	case readErr != nil:
		return nil, readErr
	case version == e.Version:
		return nil, err
	default:
		e.Version = version
		return c.send(ctx, a, e)
	}
}

// versionToIssue returns the version at which this very issue was last saved, or else that at which its
// number is void, or else 0.
func (c *Client) versionToIssue(ctx context.Context, read Read, issue *trade.Event) (uint64, error) {
	bill, err := c.Bill(ctx, read, issue.Document)
	if hasRule(err, trade.RuleNotFound) || err == nil && bill.Version < firstVoidVersion {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	events, err := c.events(ctx, trade.KindBill, bill.ID, &bill.History, 0, bill.Events)
	if err != nil {
		return 0, err
	}
	payload := issue.Write().Payload
	for _, event := range slices.Backward(events) {
		if event.Write.Op == trade.OpIssueBill && bytes.Equal(event.Write.Payload, payload) {
			return event.Write.Version, nil
		}
	}
	if bill.State == trade.Void {
		return bill.Version, nil
	}
	return 0, nil
}
