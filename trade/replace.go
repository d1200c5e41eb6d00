package trade

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// IssuedBill is a new bill that takes the place of others.
type IssuedBill struct {
	ID         string     `json:"id"`
	Commitment Commitment `json:"commitment"`
	Straight   bool       `json:"straight,omitempty"`
	Holder     Party      `json:"holder"`
	Endorsee   Party      `json:"endorsee,omitzero"` // the consignee of a straight bill; nobody if blank
	Label      Label      `json:"-"`                 // if it is sealed
	// Payees has the customer of each payment that it takes over, in its own spelling, if it or an old bill is sealed.
	Payees []string `json:"-"`
}

// Replaced returns the bills that the event ends in favour of others, at the versions that it names.
func (e *Event) Replaced() []BillVersion {
	if e.Op != OpReplace {
		return nil
	}
	return append([]BillVersion{{e.Document, e.Version}}, e.Bills...)
}

// Issues returns the event if it is the issue of a bill, and for a replacement one such issue for each new bill.
func (e *Event) Issues() (issues []Event) {
	if e.Op == OpIssueBill {
		return []Event{*e}
	}
	for _, b := range e.Issued {
		issues = append(issues, Event{Op: OpIssueBill, Document: b.ID, Commitment: b.Commitment, Straight: b.Straight, Holder: b.Holder, Endorsee: b.Endorsee, Label: b.Label})
	}
	return issues
}

// IssueOf returns the one of Issues that is of a bill.
func (e *Event) IssueOf(id string) (_ Event, found bool) {
	for _, issue := range e.Issues() {
		if issue.Document == id {
			return issue, true
		}
	}
	return Event{}, false
}

// Each new bill has a byte of flags, so that a later form can add to it.
func appendIssued(b []byte, bills []IssuedBill) []byte {
	b = entry.AppendUint(b, uint64(len(bills)))
	for _, bill := range slices.SortedFunc(slices.Values(bills), func(x, y IssuedBill) int { return strings.Compare(x.ID, y.ID) }) {
		b = append(append(entry.AppendBytes(b, bill.ID), packFlags(bill.Straight, !bill.Label.IsZero(), len(bill.Payees) > 0)), bill.Commitment[:]...)
		b = bill.Endorsee.append(bill.Holder.append(b))
		if !bill.Label.IsZero() {
			b = bill.Label.append(b)
		}
		if len(bill.Payees) > 0 {
			b = appendPayees(entry.AppendUint(b, uint64(len(bill.Payees))), bill.Payees)
		}
	}
	return b
}

func readIssued(r *entry.Reader) []IssuedBill {
	bills := make([]IssuedBill, r.Count(MaxBills))
	for i := range bills {
		b := &bills[i]
		b.ID = r.Text(entry.MaxDocumentLength)
		var labelled, paid bool
		unpackFlags(r, &b.Straight, &labelled, &paid)
		b.Commitment, b.Holder, b.Endorsee = Commitment(r.Hash()), readParty(r), readParty(r)
		if labelled {
			b.Label = readLabel(r)
		}
		if paid {
			b.Payees = readPayees(r, r.Count(MaxPayments))
		}
		failOn(r, checkID(b.ID))
		switch {
		case labelled != IsSealed(b.ID), paid && b.Payees == nil:
			r.Failf("new bill %s has a label if and only if it is sealed, and no empty list of payees", b.ID)
		case b.Holder.IsZero():
			r.Failf("it names no holder for bill %s", b.ID)
		case i > 0 && b.ID <= bills[i-1].ID:
			failOn(r, errBillOrder)
		case slices.ContainsFunc(bills[:i], func(other IssuedBill) bool { return other.Commitment == b.Commitment }):
			r.Failf("two new bills have one commitment") // A dossier finds its bill by that.
		}
	}
	return bills
}

// checkReplacement checks what the lists of a replacement say of each other.
func (e *Event) checkReplacement() error {
	if total := 1 + len(e.Bills) + len(e.Issued); len(e.Issued) == 0 || total > MaxBills {
		return fmt.Errorf("a replacement issues at least one bill and names at most %d in all, and this issues %d of %d", MaxBills, len(e.Issued), total)
	}
	ids := []string{e.Document}
	for _, b := range e.Bills {
		ids = append(ids, b.ID)
	}
	for _, b := range e.Issued {
		ids = append(ids, b.ID)
	}
	for i, id := range ids {
		if Issuer(id) != Issuer(e.Document) {
			return fmt.Errorf("bills %s and %s are of different carriers", e.Document, id)
		} else if slices.Contains(ids[:i], id) {
			return fmt.Errorf("bill %s is named twice; to keep a number, accept its surrender and issue it again", id)
		}
	}
	return nil
}

func (e *Event) describeReplacement() string {
	var old, issued []string
	for _, b := range e.Replaced() {
		old = append(old, "bill "+b.ID)
	}
	holder := ""
	for _, b := range e.Issued {
		title := Bill{Straight: b.Straight, Endorsee: b.Endorsee}
		issued, holder = append(issued, fmt.Sprintf("bill %s (%s)", b.ID, title.Title())), b.Holder.String()
	}
	return fmt.Sprintf("%s with %s, issued to %s", strings.Join(old, " and "), strings.Join(issued, " and "), holder)
}

// applyReplacement ends the old bills and issues the new ones, or changes none.
func (s *step) applyReplacement() error {
	var first Bill
	if key := s.loadBill(s.write.Document, &first); s.usedVersion(&first.History) {
		return s.earlier(key, &first.History, first.Summary())
	}
	if err := s.admit(); err != nil {
		return err
	}
	paid, unended := s.endReplaced()
	denial := unended
	for _, issued := range s.event.Issued {
		taken, wrongPayees := s.event.respell(&issued, paid)
		if denial = worse(denial, s.issueSuccessor(issued, taken)); unended == nil { // Otherwise the payments are not all known.
			denial = worse(denial, wrongPayees)
		}
	}
	return denial
}

const oneHolder = "one party must have surrendered all the old bills, and gets all the new"

// endReplaced ends the old bills, and returns all their payments, one for each credit.
func (s *step) endReplaced() (paid []Payment, denial error) {
	var holder Party // of the clear ones, which can be compared with each other though the new bills are sealed
	for _, named := range s.event.Replaced() {
		b := new(Bill)
		key, err := s.loadNamedBill(named, b)
		if err == nil {
			err = s.changeBill(b)
		}
		if err == nil && !IsSealed(b.ID) {
			if holder = cmp.Or(holder, b.Holder); holder != b.Holder {
				err = b.refuse(RuleNotHolder, oneHolder)
			}
		}
		if denial = worse(denial, err); err != nil {
			continue
		}
		paid = MergePayments(paid, b.Paid)
		s.saveBill(key, b, true)
	}
	if len(paid) > MaxPayments {
		return nil, rules.Refuse(RuleAlreadyPaid, "a bill records at most %d payments, and these bills have had %d under different credits", MaxPayments, len(paid))
	}
	return paid, denial
}

// MergePayments adds those of an old bill's payments whose credits are not in a list yet. The new bills of a replacement take over
// the result for all of Event.Replaced, in that order.
func MergePayments(paid, more []Payment) []Payment {
	for _, p := range more {
		if !slices.ContainsFunc(paid, func(known Payment) bool { return known.Credit == p.Credit }) {
			paid = append(paid, p)
		}
	}
	return paid
}

func (s *step) issueSuccessor(issued IssuedBill, paid []Payment) error {
	b := new(Bill)
	key := s.loadBill(issued.ID, b)
	if b.Version > 0 {
		return b.refuse(RuleExists, "a replacement takes only numbers that have never been used")
	}
	err := s.changeBill(b)
	if err == nil && issued.Endorsee.Member != issued.Holder.Member { // The holder has the old bills, so it may have left.
		err = s.checkNamed(false, issued.Endorsee.Member)
	}
	b.Paid = paid
	s.saveBill(key, b, true)
	return worse(err, s.checkNumbering(b.ID, issued.Label))
}

// replace ends one of the old bills, or issues one of the new. Neither can be returned.
func (s *step) replace(b *Bill) error {
	e := &s.event
	if i := slices.IndexFunc(e.Issued, func(issued IssuedBill) bool { return issued.ID == b.ID }); i >= 0 {
		issued := e.Issued[i]
		b.State, b.Holder, b.Endorsee, b.Straight, b.Commitment = Active, issued.Holder, issued.Endorsee, issued.Straight, issued.Commitment
		return nil
	}
	switch {
	case b.State != SurrenderedForAmendment && b.State != Void:
		return b.refuse(RuleWrongState, "only a bill that is surrendered for amendment, or void, can be replaced")
	case !b.holderHasTitle():
		return b.refuse(RuleNotEndorsee, "a bill is replaced only if the party that surrendered it has the title")
	case slices.ContainsFunc(e.Issued, func(issued IssuedBill) bool { return !mayBeOne(issued.ID, issued.Holder, b.ID, b.Holder) }):
		return b.refuse(RuleNotHolder, oneHolder)
	}
	b.State, b.Returned = Replaced, false
	return nil
}
