package client

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// Amount is a credit's new amount in an amendment, in plain decimals. It never reaches the ledger, which
// holds only the cap: the amount with its tolerance.
type Amount struct {
	New      string // it may be empty if the file is an MT707 or an MT700
	Original string // with which the credit was issued
	// Tolerance is in percent. If it is empty, that of the issue stays. Once an amendment has taken effect
	// the ledger cannot tell what it is, so it must be given, unless the credit never had one.
	Tolerance string
	Currency  string // of Original, if it is known; an MT707 or an MT700 in another is then refused
	InPercent bool   // New is a percentage, and Original is 100; an MT707 or an MT700 that states an amount is then refused
}

// Cap returns the cap that the amount gives, taking an empty tolerance as none.
func (m Amount) Cap() (trade.Share, error) {
	return document.CapOf(m.New, m.Original, cmp.Or(m.Tolerance, "0"))
}

// CapFor is Cap for an amendment with a file. It returns 0 if the new amount is left to that file, which must be an MT707 or an MT700.
func (m Amount) CapFor(file *document.Document) (limit trade.Share, err error) {
	if m.New != "" {
		return m.Cap()
	}
	if file == nil || file.Credit == nil {
		return 0, fmt.Errorf("the file is no MT707, and the ledger holds only the cap, so the new amount %w: that is 100 percent if it is still the original one", document.ErrTermNeeded)
	}
	m.Original = cmp.Or(m.Original, "100")
	m.New = m.Original
	_, err = m.Cap()
	return 0, err
}

// fillAmendment takes what an amendment leaves as it is from the terms of the version that it names. Those
// never change, so every copy is the same write.
func (s actionSaver) fillAmendment(ctx context.Context, amount Amount, e *trade.Event, credit *Credit) (err error) {
	keepsTolerance := amount != Amount{} && amount.Tolerance == ""
	terms := pastTerms{inForce: credit.CreditTerms}
	if keepsTolerance || !credit.hasTermsOf(e.Version) {
		if terms, err = s.timeline.termsAt(ctx, credit, e.Version); isLost(err) {
			return lostTerms(credit, e.Version)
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

// hasTermsOf tells whether a credit's terms are still those of a version. The event that leaves an amendment pending changes none.
func (c *Credit) hasTermsOf(version uint64) bool {
	return version >= c.Version || version+1 == c.Version && c.Amendment.Pending
}

func lostTerms(credit *Credit, version uint64) error {
	return errorf(WrongCall, RuleLostTerms, "the entries that give the terms of credit %s at version %d are lost, so give the expiry, and the amount with its tolerance", credit.ID, version)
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
	source := issue.Details
	err = r.eachAmendment(ctx, credit, marks, version, func(amendment trade.Event, dropped bool) bool {
		if !dropped {
			source, terms.amended = amendment, true
		}
		return dropped
	})
	if err != nil {
		return terms, err
	}
	terms.inForce, terms.issuedCap = trade.CreditTerms{Expiry: source.Expiry, Cap: source.Cap}, issue.Details.Cap
	return terms, nil
}

// eachAmendment visits the amendments that were proposed up to a version, the latest first, until visit returns false.
// marks are the credit's changes. An amendment is dropped if it was rejected, or is pending now.
func (r timelineReader) eachAmendment(ctx context.Context, credit *Credit, marks []trade.Mark, version uint64, visit func(amendment trade.Event, dropped bool) bool) error {
	dropped := version == credit.Version && credit.Amendment.Pending
	for i := min(int(version), len(marks)) - 1; i > 0; i-- { //nolint:gosec // the credit has reached this version
		event, err := r.eventAt(ctx, trade.KindCredit, credit.ID, marks[i], false)
		if err != nil {
			return err
		}
		switch op := event.Details.Op; {
		case op == trade.OpAmend && !visit(event.Details, dropped):
			return nil
		case op == trade.OpAmend, op == trade.OpCancel:
			dropped = false
		case op == trade.OpRejectAmendment:
			dropped = true
		}
	}
	return nil
}
