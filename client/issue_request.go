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
	// A ledger can hold bills that commit to their whole request. Issuing one of those again must find its
	// receipt, and must not pass for a new document.
	bill, err := s.ledger.Bill(ctx, Read{}, id)
	if hasRule(err, trade.RuleNotFound) {
		return a.File.Transport, nil
	}
	if err != nil {
		return nil, notYet(err)
	}
	whole, _ := a.File.Commit(s.profile.SaltSecret, id)
	var issues []Event
	if bill.Version > firstVoidVersion { // another document may have replaced it
		issues, _, err = s.timeline.survivingIssues(ctx, bill)
	}
	if bill.Commitment == whole || slices.ContainsFunc(issues, func(e Event) bool { return e.Details.Commitment == whole }) {
		return a.File, err
	}
	return a.File.Transport, err
}
