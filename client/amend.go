package client

import (
	"cmp"
	"context"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// Amount is a credit's new amount in an amendment, in plain decimals. It never reaches the ledger, which
// holds only the cap: the amount with its tolerance.
type Amount struct {
	New      string
	Original string // with which the credit was issued
	// Tolerance is in percent. If it is empty, that of the issue stays. Once an amendment has taken effect
	// the ledger cannot tell what it is, so it must be given, unless the credit never had one.
	Tolerance string
}

// Cap returns the cap that the amount gives, taking an empty tolerance as none.
func (m Amount) Cap() (trade.Share, error) {
	return document.CapOf(m.New, m.Original, cmp.Or(m.Tolerance, "0"))
}

// fillAmendment takes what an amendment leaves as it is from the terms of the version that it names. Those
// never change, so every copy is the same write.
func (s actionSaver) fillAmendment(ctx context.Context, amount Amount, e *trade.Event, credit *Credit) (err error) {
	keepsTolerance := amount != Amount{} && amount.Tolerance == ""
	terms := pastTerms{inForce: credit.CreditTerms}
	// The event that leaves an amendment pending changes no term.
	sameTerms := e.Version >= credit.Version || e.Version+1 == credit.Version && credit.Amendment.Pending
	if keepsTolerance || !sameTerms {
		if terms, err = s.timeline.termsAt(ctx, credit, e.Version); isLost(err) {
			return errorf(WrongCall, RuleLostTerms, "the entries that give the terms of credit %s at version %d are lost, so give the expiry, and the amount with its tolerance", credit.ID, e.Version)
		} else if err != nil {
			return err
		}
	}
	if keepsTolerance {
		if amount.Tolerance = terms.tolerance(); amount.Tolerance == "" {
			return errorf(Refused, RuleNoTolerance, "give the tolerance with the new amount, even if it is 0: the ledger holds only the cap of credit %s, "+
				"%v of its original amount, and cannot tell how much of that is tolerance", credit.ID, terms.inForce.Cap)
		}
		if e.Cap, err = amount.Cap(); err != nil {
			return errorf(Refused, trade.RuleMalformed, "%v", err)
		}
	}
	e.Expiry, e.Cap = cmp.Or(e.Expiry, terms.inForce.Expiry), cmp.Or(e.Cap, terms.inForce.Cap)
	return nil
}

// pastTerms are what a credit's history says of its terms at one version.
type pastTerms struct {
	inForce   trade.CreditTerms
	amended   bool
	issuedCap trade.Share
}

// tolerance returns the credit's tolerance in percent, or "" if its caps do not tell.
func (t pastTerms) tolerance() string {
	if t.issuedCap < trade.Whole || t.amended && (t.issuedCap != trade.Whole || t.inForce.Cap != trade.Whole) {
		return ""
	}
	return strings.TrimSuffix((t.issuedCap - trade.Whole).String(), "%")
}

// termsAt reads a credit's history backward from a version, to the last amendment that was not rejected.
// One that was still pending may pass for it, but then the ledger takes no other amendment anyway.
func (r timelineReader) termsAt(ctx context.Context, credit *Credit, version uint64) (terms pastTerms, err error) {
	marks, err := r.changes(ctx, trade.CreditKey(credit.ID), &credit.History)
	if err != nil {
		return terms, err
	}
	issue, err := r.eventAt(ctx, trade.KindCredit, credit.ID, marks[0], false)
	if err != nil {
		return terms, err
	}
	source, dropped := issue.Details, version == credit.Version && credit.Amendment.Pending
	for i := min(int(version), len(marks)) - 1; i > 0 && !terms.amended; i-- { //nolint:gosec // the credit has reached this version
		event, err := r.eventAt(ctx, trade.KindCredit, credit.ID, marks[i], false)
		if err != nil {
			return terms, err
		}
		switch op := event.Details.Op; {
		case op == trade.OpAmend && !dropped:
			source, terms.amended = event.Details, true
		case op == trade.OpAmend, op == trade.OpCancel:
			dropped = false
		case op == trade.OpRejectAmendment:
			dropped = true
		}
	}
	terms.inForce, terms.issuedCap = trade.CreditTerms{Expiry: source.Expiry, Cap: source.Cap}, issue.Details.Cap
	return terms, nil
}
