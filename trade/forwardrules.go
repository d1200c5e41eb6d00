package trade

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A bank that honours for the issuer is reimbursed for forwarding the documents. So the bills stay locked,
// and pass to each bank that reimburses, until the issuer has them or their bank keeps them.

// KeepTime is how long after an honour the issuer may stay silent, before the bank that holds the bills may keep them.
const KeepTime = 14 * 24 * time.Hour

// toConfirmerMark is all that a payload has of Event.ToConfirmer. It follows the addition.
const toConfirmerMark = 6

// forwards tells whether an honour by a bank leaves its bills locked.
func (e *Event) forwards(bank string) bool { return len(e.Payees) > 0 && bank != Issuer(e.Document) }

func (s *step) checkPayees(c *Credit) error {
	e := &s.event
	if len(e.Payees) == 0 && len(e.Bills) > 0 && s.Member != Issuer(c.ID) && s.has(governance.Reimbursement) {
		return rules.NotNow(RuleApplyVersion, "this honour would free its bills, and from version %d of apply they stay locked until the issuer reimburses: "+
			"honour again with an upgraded program, under a new reference if this write was filed for approval", governance.Reimbursement.Version())
	}
	for i, named := range e.Bills {
		if len(e.Payees) == 0 && !spelledAlike(named.ID, c.ID) || len(e.Payees) > 0 && !mayBeOne(named.ID, Party{c.Beneficiary.Member, e.Payees[i]}, c.ID, c.Beneficiary) {
			return c.refuse(RuleNotParty, "an honour names the beneficiary's customer as the payee of each bill")
		}
	}
	return nil
}

func (s *step) reimburse(c *Credit, d *Drawing) error {
	denial := s.checkAnswersHonour(c, d)
	if d.Payer != "" {
		denial = worse(worse(s.checkRepaid(c, d), denial), s.checkReimbursedBills(d))
	}
	if denial != nil {
		return denial
	}
	if d.ReimbursedBy = withBank(d.ReimbursedBy, s.Member); d.HeldBy != "" {
		d.HeldBy = either(s.Member == Issuer(c.ID), "", s.Member)
	}
	return s.changeLockedBills(c, d)
}

// owesConfirmer tells whether the write is the issuer's, and the confirmer has repaid the bank that honoured in its place.
func (s *step) owesConfirmer(c *Credit, d *Drawing) bool {
	return s.has(governance.Reimbursement) && s.Member == Issuer(c.ID) && s.Member != d.Payer && slices.Contains(d.ReimbursedBy, c.Confirmer())
}

// checkRepaid requires that a reimbursement is of the bank that is still owed, so that none is repaid twice.
func (s *step) checkRepaid(c *Credit, d *Drawing) error {
	switch owes := s.owesConfirmer(c, d); {
	case s.has(governance.Reimbursement) && slices.Contains(d.ReimbursedBy, Issuer(c.ID)):
		return d.refuse(RuleWrongState, "the issuer has reimbursed, so nothing more is owed")
	case owes && !s.event.ToConfirmer:
		return d.refuse(RuleOwesConfirmer, fmt.Sprintf("%s has repaid %s, so the issuer now owes %[1]s, and its reimbursement must say that it is to the confirmer", c.Confirmer(), d.Payer))
	case !owes && s.event.ToConfirmer:
		return rules.NotNow(RuleWrongState, "the issuer repays the confirmer only once that has reimbursed the bank that honoured: %s", d.Summary())
	}
	return nil
}

// checkReimbursedBills requires that a reimbursement says what it gets: the bills that are still locked, or none since they have been kept.
func (s *step) checkReimbursedBills(d *Drawing) error {
	switch e := &s.event; {
	case d.KeptBy != "" && !e.WithoutBills:
		return d.refuse(RuleKept, "this reimbursement would get no bills, so it must say that it is without them")
	case d.KeptBy == "" && e.WithoutBills:
		denial := d.refuse(RuleWrongBills, "a reimbursement is without its bills only once they have been kept")
		denial.Final = d.HeldBy == ""
		return denial
	}
	return s.checkForwardedBills(d)
}

func (s *step) checkForwardedBills(d *Drawing) error {
	named, locked := s.event.Bills, d.ForwardedBills()
	if slices.Equal(named, locked) {
		return nil
	}
	denial := d.refuse(RuleWrongBills, fmt.Sprintf("the write must name the bills that are still locked and their versions, %v", locked))
	denial.Final = len(named) > 0 && !slices.Equal(named, raised(locked)) // another bank's reimbursement may yet free them, or move them
	return denial
}

// forward passes a bill to the bank that reimburses, with any endorsement to the bank that held it.
func (s *step) forward(b *Bill) error {
	to := Party{Member: s.Member}
	if b.Endorsee == b.Holder && b.checkEndorsable() == nil {
		b.Endorsee = to
	}
	if b.Holder = to; s.Member != Issuer(s.event.Document) {
		return nil
	}
	return s.unlock(b)
}

func (s *step) keep(c *Credit, d *Drawing) error {
	issuer := Issuer(c.ID)
	if d.HeldBy != s.Member {
		denial := d.refuse(RuleNotHolder, "only a bank that holds a drawing's bills, locked since its honour or reimbursement, may keep them")
		mayYetHold := len(d.Bills) > 0 && d.Live() || d.HeldBy != "" && s.Member == c.Confirming
		denial.Final = !mayYetHold || s.Member == issuer
		return denial
	}
	denial := s.checkForwardedBills(d)
	// The issuer cannot answer a bank with which a succession has made it one.
	if !slices.Contains(d.DisputedBy, issuer) && !s.oneParty(issuer, d.HeldBy) && !s.sketcher.IsAfter(d.KeepAfter) {
		denial = worse(denial, rules.NotNow(RuleNotDisputed, "a bank keeps the bills only once the issuer has disputed, or has not reimbursed by %v: %s", d.KeepAfter, d.Summary()))
	}
	if denial != nil {
		return denial
	}
	d.HeldBy, d.KeptBy = "", s.Member
	return s.changeLockedBills(c, d)
}
