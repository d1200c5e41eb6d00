package client

import (
	"cmp"
	"context"
	"errors"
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
	given := document.Amendment{Number: s.keys.numberOf(trade.KindCredit, credit.ID), Expiry: a.Expiry, Amount: a.Amount.New, Original: a.Amount.Original, Tolerance: a.Amount.Tolerance, Currency: a.Amount.Currency, InPercent: a.Amount.InPercent}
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
	if objection == nil && a.File.Credit.Amendment {
		if objection, err = s.objectToReuse(ctx, a.File.Credit, e, credit); err != nil {
			return err
		}
	}
	if a.Amount.New != "" && a.Amount.Tolerance == "" {
		e.Cap, _ = Amount{New: a.Amount.New, Original: a.Amount.Original, Tolerance: given.OldTolerance}.Cap() // normalize has checked the amounts
	}
	e.Expiry, e.Cap = cmp.Or(e.Expiry, given.InForce.Expiry), cmp.Or(e.Cap, given.InForce.Cap)
	return s.takeTerms(ctx, a, e, terms, objection)
}

// objectToReuse objects to an MT707 that may have amended the credit already. The same bytes give the same commitment.
// Another copy is known only by its field 26E, which counts rejected amendments too.
func (s actionSaver) objectToReuse(ctx context.Context, message *document.CreditMessage, e *trade.Event, credit *Credit) (objection, err error) {
	marks, err := s.timeline.changes(ctx, trade.CreditKey(credit.ID), &credit.History)
	if err != nil {
		return nil, err
	}
	applied, files := false, map[trade.Commitment]bool{} // up to the last amendment that took effect
	err = s.timeline.eachAmendment(ctx, credit, marks, e.Version, func(amendment trade.Event, dropped bool) bool {
		if !dropped || len(files) > 0 {
			files[amendment.Commitment] = true
		}
		applied = !dropped && amendment.Commitment == e.Commitment
		return !applied
	})
	const otherwise = "if it is new, amend with another file, such as its PDF, and give the terms"
	switch {
	case isLost(err):
		return errors.New("entries of the credit are lost, so this MT707 may have amended it already: " + otherwise), nil
	case err != nil:
		return nil, err
	case applied:
		objection = fmt.Errorf("this MT707 has already amended credit %s", credit.ID)
	case message.Sequence != 0 && message.Sequence <= len(files):
		objection = fmt.Errorf("by field 26E the MT707 is amendment %d, but credit %s has had %d already: %s", message.Sequence, credit.ID, len(files), otherwise)
	}
	return objection, nil
}

// OriginalFrom names the MT700 from which an action's original amount was read. The action is then
// not sent if that file may be a later one, which has restated the credit.
func OriginalFrom(file *document.Document) Option { return func(a *Action) { a.OriginalFrom = file } }

// checkOriginal holds an event to its action's OriginalFrom. A repeat gets its first answer, though an amendment has come since.
func (s actionSaver) checkOriginal(ctx context.Context, file *document.Document, e *trade.Event) error {
	doubt, err := s.doubtOriginal(ctx, file, e)
	if isLost(err) {
		doubt = "entries of the credit are lost, so this MT700 cannot be told from one that has amended it"
	} else if err != nil || doubt == "" {
		return notYet(err)
	}
	objection := errorf(WrongCall, RuleWrongDocument, "%s: give the original amount itself", doubt)
	if saved, err := s.isSavedOrFiled(ctx, e, errors.New(objection.Reason)); saved || err != nil {
		return err
	}
	return objection
}

// doubtOriginal says why a file may not be that of a credit's issue, or returns "". Only the issuer has the salt to test it.
func (s actionSaver) doubtOriginal(ctx context.Context, file *document.Document, e *trade.Event) (doubt string, err error) {
	credit, err := s.ledger.Credit(ctx, Read{}, e.Document)
	if err != nil {
		return "", err
	}
	issuer := trade.Issuer(credit.ID)
	if trade.IsSealed(credit.ID) { // The caller may have named it so, and then could not compare the numbers.
		id := issuer + "/" + s.keys.numberOf(trade.KindCredit, credit.ID)
		if trade.IsSealed(id) {
			return fmt.Sprintf("this profile cannot read the number of credit %s, so it cannot tell whether this is its MT700", id), nil
		} else if _, other := file.OriginalAmount(id); other != nil {
			return other.Error(), nil //nolint:nilerr // it is the doubt
		}
	}
	marks, err := s.timeline.changes(ctx, trade.CreditKey(credit.ID), &credit.History)
	if err != nil {
		return "", err
	}
	if issuer != s.actor(e) {
		err = s.timeline.eachAmendment(ctx, credit, marks, credit.Version, func(trade.Event, bool) bool {
			doubt = fmt.Sprintf("credit %s has had an amendment, and only its issuer can tell the MT700 of the issue from a later one", credit.ID)
			return false
		})
		return doubt, err
	}
	issue, err := s.timeline.eventAt(ctx, trade.KindCredit, credit.ID, marks[0], false)
	if commitment, _ := file.Commit(s.profile.SaltSecret, credit.ID); err == nil && commitment != issue.Details.Commitment {
		doubt = fmt.Sprintf("the MT700 for the original amount is not the file with which credit %s was issued, byte for byte, or this profile has another salt secret", credit.ID)
	}
	return doubt, err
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
		return refusedFor(objection)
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
