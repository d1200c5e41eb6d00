package trade

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// untilVersion2 turns a refusal by version 1 into "not now", for a write that version 2 may save.
func untilVersion2(refusal error) error {
	return rules.NotNow(RuleApplyVersion, "version 1 of apply is in force, and only a later one may allow this: %v", refusal)
}

// PaidUnder returns the credits under which a bill was paid for while version 1 was in force, or a denial if that is
// not known. Such a payment left no mark in the bill's row, so only the entries show it.
type PaidUnder func(b *Bill) (credits []string, err error)

// WriteAt returns the write at a position, and its member.
type WriteAt func(position uint64) (member string, w entry.Write, err error)

// Version1CouldHarm tells whether CheckVersion1Faults has anything to check.
func Version1CouldHarm(roster *governance.Roster, w entry.Write) bool {
	if w.Op == OpSurrender {
		return !roster.Has(governance.StrictTrade)
	}
	return w.Op == OpPresent || w.Op == OpHonour || w.Op == OpRefuse || w.Op == OpReplace || w.Op == OpIssueBill && w.Version > 0
}

// CheckVersion1Faults returns "not now" for a write that would take money or a bill from its owner by a fault of
// version 1. The rules must go on allowing such a write, so that old entries replay, but a leader need not append
// one. It is no refusal, since a leader of an earlier release would. It changes no row, and its answer counts
// only for a write that Apply allows.
func CheckVersion1Faults(rows rules.Rows, c rules.Context, roster *governance.Roster, w entry.Write, paidUnder PaidUnder, writeAt WriteAt) error {
	s := step{rows: rows, sketcher: new(rules.Sketcher), Member: c.Member, roster: roster, write: &w}
	if !Version1CouldHarm(roster, w) || s.event.parse(&w) != nil {
		return nil
	}
	if w.Op == OpReplace {
		return s.checkPaymentsCarryOver(paidUnder)
	}
	if KindOf(w.Op) == KindCredit {
		if err := s.checkRefusedBefore(writeAt); err != nil {
			return err
		}
		return s.checkPaidBefore(paidUnder)
	}
	var b Bill
	s.loadBill(w.Document, &b)
	if e := &s.event; b.State == Void && !b.holderHasTitle() && e.Holder != b.Endorsee && (e.Holder != b.Holder || e.Endorsee != b.Endorsee) {
		return rules.NotNow(RuleVersion1Fault, "a bill that was surrendered without the title is issued again only to its owner, or to the same holder with the same owner: %s", b.Summary())
	}
	if !s.version1() {
		return nil
	}
	s.roster = &governance.Roster{ApplyVersion: governance.StrictTrade.Version()}
	if err := s.changeBill(&b); err != nil {
		return rules.NotNow(RuleVersion1Fault, "%v", err)
	}
	return nil
}

// maxBeforeRefusal bounds the events of a credit that are read in search of a refusal.
const maxBeforeRefusal = 256

var errSearchEnds = errors.New("the search ends")

// checkRefusedBefore lets the issuer's or the confirmer's refusal under version 1 bind the other bank, as a later one does. The row
// does not say whose it was. That bank may not add a refusal either, after which the row would name it as the only one.
func (s *step) checkRefusedBefore(writeAt WriteAt) error {
	e := &s.event
	if s.version1() || e.Op == OpPresent {
		return nil
	}
	c := s.loadCredit(e.Document)
	binds := func(bank string) bool { return bank == Issuer(c.ID) || bank == c.Confirmer() }
	d, err := DecodeDrawing(c.ID, e.Drawing, s.rows.Get(DrawingKey(c.ID, e.Drawing)))
	if err != nil || d.version2 || d.State != Refused || binds(cmp.Or(e.For, s.Member)) {
		return nil //nolint:nilerr // the rules answer for a drawing that is not there
	}
	refuser, read := "", 0
	get := func(key []byte) ([]byte, error) { return s.rows.Get(key), nil }
	err = c.visitEvents(CreditKey(c.ID), d.PresentedAt+1, math.MaxUint64, false, get, func(position uint64) error {
		member, w, err := writeAt(position)
		if event, _ := ParseEvent(w); err == nil && w.Op == OpRefuse && event.Drawing == d.Number {
			refuser = member
		}
		if read++; err == nil && (refuser != "" || read == maxBeforeRefusal) {
			return errSearchEnds
		}
		return err
	})
	switch {
	case refuser == "":
		return rules.NotNow(RuleVersion1Fault, "the leader cannot tell who refused under version 1 of apply (%v), so only the issuer or the confirmer may answer: %s", err, d.Summary())
	case binds(refuser):
		return rules.NotNow(RuleVersion1Fault, "%s refused under version 1 of apply, so only the issuer or the confirmer may answer: %s", refuser, d.Summary())
	}
	return nil
}

func (s *step) checkPaidBefore(paidUnder PaidUnder) error {
	c := s.loadCredit(s.event.Document)
	for _, named := range s.event.Bills {
		var b Bill
		if s.loadBill(named.ID, &b); b.Version != named.Version {
			return nil // the rules will not allow the write
		}
		credits, err := paidUnder(&b)
		if err != nil {
			return err
		}
		for _, id := range credits {
			b.Paid = []Payment{{id, s.loadCredit(id).Beneficiary}}
			if err := s.checkUnpaid(&b, &c); err != nil {
				return rules.NotNow(RuleVersion1Fault, "%v", err)
			}
		}
	}
	return nil
}

// checkPaymentsCarryOver keeps a bill under its number if only its entries show a payment, which new numbers would shed.
func (s *step) checkPaymentsCarryOver(paidUnder PaidUnder) error {
	for _, named := range s.event.Replaced() {
		var b Bill
		if s.loadBill(named.ID, &b); b.Version != named.Version {
			return nil // the rules will not allow the write
		}
		credits, err := paidUnder(&b)
		if err != nil {
			return err
		}
		for _, id := range credits {
			if !slices.ContainsFunc(b.Paid, func(p Payment) bool { return p.Credit == id }) {
				return rules.NotNow(RuleVersion1Fault, "credit %s paid for bill %s under version 1 of apply, which a new bill could not record: issue it again under its own number", id, b.ID)
			}
		}
	}
	return nil
}

func (s *step) loadCredit(id string) Credit {
	c, key := Credit{ID: id}, s.key(KindCredit, id)
	if value := s.rows.Get(key); value != nil {
		mustDecode(key, c.decode(id, entry.NewOwnReader(value)))
	}
	return c
}

// VisitChanges visits the positions, from first up to end, of the events that used up a version of a bill, until
// visit returns an error. get reads a row.
func (b *Bill) VisitChanges(first, end uint64, get func(key []byte) ([]byte, error), visit func(position uint64) error) error {
	return b.visitEvents(BillKey(b.ID), first, end, true, get, visit)
}

// visitEvents is VisitChanges for any document, and for the events that used up a version or for those that did not.
func (h *History) visitEvents(key []byte, first, end uint64, versioned bool, get func(key []byte) ([]byte, error), visit func(position uint64) error) (err error) {
	pages := int(h.Pages())
	page := func(number int) (marks []Mark, version uint64) {
		if number == pages {
			return h.Recent(), h.recentVersion()
		}
		var row []byte
		if row, err = get(PageKey(key, uint64(number))); err == nil {
			marks, err = DecodePage(row)
		}
		r := entry.NewReader(row)
		return marks, r.Uint()
	}
	// search returns the first page, not before from, whose last event has come far enough.
	search := func(from int, far func(last Mark) bool) int {
		return from + sort.Search(pages-from, func(i int) bool {
			if err != nil {
				return true
			}
			marks, _ := page(from + i)
			return err != nil || far(marks[PageEvents-1])
		})
	}
	for number := search(0, func(last Mark) bool { return last.Position >= first }); err == nil && number <= pages; {
		marks, version := page(number)
		before := version
		for _, mark := range marks {
			if err != nil || mark.Position >= end {
				return err
			}
			if mark.Position >= first && (mark.Version > version) == versioned {
				err = visit(mark.Position)
			}
			version = mark.Version
		}
		// Nothing bounds the notes between two changes, so a run of them is passed over.
		if number++; versioned && version == before && number < pages {
			number = search(number, func(last Mark) bool { return last.Version > version })
		}
	}
	return err
}
