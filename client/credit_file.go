package client

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// This file holds the issue of a credit, and its amendments, to their MT700 or MT707. No voter sees those, so only a client can.

// creditID returns the id under which this member issues a credit.
func (s actionSaver) creditID(a *Action) (string, error) {
	number, _, err := a.IssueTerms()
	if number == "" {
		return "", err
	}
	return trade.ID(s.actor(&a.Event), number)
}

// IssueTerms returns the number and terms with which an action would open a credit, with all that its MT700 supplies. It asks no node.
func (a *Action) IssueTerms() (string, trade.CreditTerms, error) {
	return cmp.Or(a.File, new(document.Document)).IssueTerms(a.Document, trade.CreditTerms{Expiry: a.Expiry, Cap: a.Cap})
}

func (s actionSaver) fillCreditIssue(ctx context.Context, a *Action, e *trade.Event) error {
	_, terms, objection := a.IssueTerms()
	e.Cap = cmp.Or(e.Cap, trade.Whole)
	return s.takeTerms(ctx, a, e, terms, objection)
}

// fillAmendmentFromFile is fillAmendment for an action whose file is an MT707, or an MT700 that restates the credit.
func (s actionSaver) fillAmendmentFromFile(ctx context.Context, a *Action, e *trade.Event, credit *Credit) error {
	_, number, _ := strings.Cut(credit.ID, "/")
	given := document.Amendment{Number: number, Expiry: a.Expiry, Amount: a.Amount.New, Original: a.Amount.Original, Tolerance: a.Amount.Tolerance, Currency: a.Amount.Currency}
	past, err := s.timeline.termsAt(ctx, credit, e.Version)
	switch {
	case isLost(err) && credit.hasTermsOf(e.Version):
		given.InForce = credit.CreditTerms
	case isLost(err):
		return lostTerms(credit, e.Version)
	case err != nil:
		return err
	default:
		given.InForce, given.OldTolerance, given.Unamended = past.inForce, past.tolerance(), !past.amended
	}
	terms, objection := a.File.Credit.Amend(given)
	if objection == nil && a.Amount.New == "" && a.Cap != 0 && a.Cap != terms.Cap {
		objection = fmt.Errorf("the cap is given as %v, but the %s makes it %v", a.Cap, a.File.Credit.Name(), terms.Cap)
	}
	if a.Amount.New != "" && a.Amount.Tolerance == "" {
		e.Cap, _ = Amount{New: a.Amount.New, Original: a.Amount.Original, Tolerance: given.OldTolerance}.Cap() // normalize has checked the amounts
	}
	e.Expiry, e.Cap = cmp.Or(e.Expiry, given.InForce.Expiry), cmp.Or(e.Cap, given.InForce.Cap)
	return s.takeTerms(ctx, a, e, terms, objection)
}

// takeTerms gives an event the terms of its file, or refuses it. The event comes with the terms that it would have if its file
// were not read. An earlier release may have saved or filed it so, and a repeat must then get that answer.
func (s actionSaver) takeTerms(ctx context.Context, a *Action, e *trade.Event, terms trade.CreditTerms, objection error) error {
	if e.Expiry != 0 && (objection != nil || terms != trade.CreditTerms{Expiry: e.Expiry, Cap: e.Cap}) {
		if saved, err := s.isSavedOrFiled(ctx, e, objection); saved || err != nil {
			return unread(a, err)
		}
	}
	if objection != nil {
		return &Error{Result: Refused, Rule: trade.RuleMalformed, Reason: objection.Error(), objection: objection}
	}
	e.Expiry, e.Cap = terms.Expiry, terms.Cap
	return nil
}

// isSavedOrFiled answers with an error for an event that is objected to, but filed. A second key can still save it, so it is not refused.
func (s actionSaver) isSavedOrFiled(ctx context.Context, e *trade.Event, objection error) (saved bool, err error) {
	if _, malformed := trade.ParseEvent(e.Write()); malformed != nil {
		return false, nil //nolint:nilerr // no such write was ever taken
	}
	var in *Instruction
	if objection != nil { // This read comes first, so that an approval between the two is seen.
		if in, err = s.ledger.Instruction(ctx, Read{}, trade.InstructionID(s.profile.Name, e.FiledBody())); err != nil && !hasRule(err, trade.RuleNotFound) {
			return false, err
		}
	}
	if saved, err = s.ledger.isSaved(ctx, e); saved || err != nil || in == nil {
		return saved, err
	}
	filed := in.notApproved()
	filed.Reason += "; it would not be filed now (" + objection.Error() + ")"
	return false, filed
}

// checkAgainstFile refuses to approve what contradicts the approver's own copy of its message. An amendment's cap needs
// the original amount, so only its filer's client has checked that.
func (in *Instruction) checkAgainstFile(file *document.Document) (err error) {
	e := &in.Details
	_, number, _ := strings.Cut(e.Document, "/")
	switch {
	case file.Credit == nil || in.State != trade.InstructionWaiting:
	case e.Op == trade.OpIssueCredit:
		_, _, err = file.IssueTerms(number, trade.CreditTerms{Expiry: e.Expiry, Cap: e.Cap})
	case e.Op == trade.OpAmend:
		err = file.Credit.CheckAmends(number, e.Expiry)
	}
	if err != nil {
		return errorf(WrongCall, RuleWrongDocument, "the write that was filed contradicts this document, so it is not approved: %v", err)
	}
	return nil
}
