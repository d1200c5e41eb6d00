package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// committedFile returns the document to which an action commits. That is its File, except that a bill which is
// issued from a DCSA issuance request is the transport document inside.
func (s actionSaver) committedFile(ctx context.Context, a *Action, id string) (*document.Document, error) {
	if a.Op != trade.OpIssueBill || a.File.Transport == nil {
		return a.File, nil
	}
	// An earlier release may have chosen the other. Issuing such a bill again must find its receipt, and must not
	// pass for a new document.
	chosen, other := a.File, a.File.Transport
	if a.File.Request {
		chosen, other = other, chosen
	}
	bill, err := s.ledger.Bill(ctx, Read{}, id)
	if hasRule(err, trade.RuleNotFound) {
		return chosen, nil
	}
	if err != nil {
		return nil, notYet(err)
	}
	earlier, _ := other.Commit(s.profile.SaltSecret, id)
	var issues []Event
	if bill.Version > firstVoidVersion { // another document may have replaced it
		issues, _, err = s.timeline.survivingIssues(ctx, bill)
	}
	if bill.Commitment == earlier || slices.ContainsFunc(issues, func(e Event) bool { return e.Details.Commitment == earlier }) {
		return other, err
	}
	return chosen, err
}
