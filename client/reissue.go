package client

import (
	"context"
	"math"
	"slices"

	"tidewater.example/tidewater/trade"
)

const (
	// firstVoidVersion is that of a bill after its issue and a return.
	firstVoidVersion = 2
	// noVersion is what the repeats of an issue remember if the first of them found its document void.
	noVersion = math.MaxUint64
)

// issueBill saves an issue. If the action names its version, nothing is read before it is sent.
func (s actionSaver) issueBill(ctx context.Context, a *Action, done *Done) (err error) {
	e, asksForLive := &done.Event, !a.HasVersion && a.memory == nil
	if !a.HasVersion {
		if e.Version, err = s.pickIssueVersion(ctx, a, e); err != nil {
			return err
		}
	}
	if done.Saved, err = s.send(ctx, a, e); err != nil || !done.Duplicate {
		return err
	}
	bill, err := s.ledger.Bill(ctx, Read{}, e.Document)
	if err != nil {
		return savedButUnread(ctx, done.Saved, "whether the bill has been voided since", err)
	}
	if done.Void = bill.State == trade.Void || bill.State == trade.Replaced || bill.IssuedAt != done.Position; done.Void && asksForLive {
		return errorf(WrongCall, RuleVoid, "this document was issued at position %d, and has just been voided: name version %d to get the old receipt", done.Position, e.Version)
	}
	return nil
}

// pickIssueVersion reads linearizably, since every repeat is held to the version that it finds.
func (s actionSaver) pickIssueVersion(ctx context.Context, a *Action, e *trade.Event) (uint64, error) {
	version, void, err := s.versionToIssue(ctx, e)
	if err != nil {
		return 0, unread(a, err)
	}
	switch first, err := s.agreeOn(ctx, a, version); {
	case err != nil:
		return 0, err
	case first != noVersion:
		return first, nil
	}
	return version, void
}

// versionToIssue returns the version at which this document became the live bill, or else that at which its
// number is void, or else 0. If its document is void, or may be, it returns noVersion and says why: the caller may want the
// old receipt, or a live bill, or have picked the wrong file.
func (s actionSaver) versionToIssue(ctx context.Context, issue *trade.Event) (version uint64, void, err error) {
	bill, err := s.ledger.Bill(ctx, Read{}, issue.Document)
	if hasRule(err, trade.RuleNotFound) || err == nil && bill.Version < firstVoidVersion {
		return 0, nil, nil
	}
	if err != nil {
		return 0, nil, err
	}
	issues, whole, err := s.timeline.survivingIssues(ctx, bill)
	if err != nil {
		return 0, nil, err
	}
	for _, event := range slices.Backward(issues) {
		// The parties are not compared, since a bill is issued again to whoever surrendered it.
		switch {
		case event.Details.Commitment != issue.Commitment:
		case bill.State == trade.Void:
			return noVersion, errorf(WrongCall, RuleVoid, "this document was issued at position %d, and bill %s is now void: name version %d to issue it again, or version %d to get the old receipt",
				event.Position, bill.ID, bill.Version, event.Write.Version), nil
		case bill.State == trade.Replaced:
			return noVersion, errorf(WrongCall, RuleVoid, "this document was issued at position %d, and is void, since bill %s has been replaced: name version %d to get the old receipt",
				event.Position, bill.ID, event.Write.Version), nil
		case bill.IssuedAt != event.Position:
			return noVersion, errorf(WrongCall, RuleVoid, "this document was issued at position %d, and is void, since bill %s was issued anew at position %d: name version %d to get the old receipt",
				event.Position, bill.ID, bill.IssuedAt, event.Write.Version), nil
		default:
			return event.Write.Version, nil, nil // with other parties, that is a conflict
		}
	}
	if !whole {
		return noVersion, errorf(WrongCall, RuleVoid, "some of the history of bill %s is lost, so this file may have been issued before: name the version, which is %d "+
			"for a new issue if the bill is void", bill.ID, bill.Version), nil
	}
	if bill.State != trade.Void {
		return 0, nil, nil
	}
	if i := slices.IndexFunc(issues, s.mayHaveAnotherSalt); i >= 0 {
		return noVersion, errorf(WrongCall, RuleVoid, "bill %s is void, and was issued at position %d under keys of %s whose salt secret this profile may lack, so this file may be "+
			"the void document: name version %d if it is to be the live one", bill.ID, issues[i].Position, issues[i].Member, bill.Version), nil
	}
	return bill.Version, nil, nil
}

// mayHaveAnotherSalt tells whether this profile may be unable to reproduce the commitment of an issue: that of a
// member that it has succeeded, or one from before a vote replaced its keys.
func (s actionSaver) mayHaveAnotherSalt(issue Event) bool {
	return issue.Member != s.profile.Name || issue.Key < s.profile.GovernanceKeyNumber
}
