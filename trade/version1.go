package trade

import (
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

// Version1CouldHarm tells whether CheckVersion1Faults has anything to check.
func Version1CouldHarm(roster *governance.Roster, w entry.Write) bool {
	takesBill := w.Op == OpSurrender || w.Op == OpIssueBill && w.Version > 0
	return w.Op == OpPresent || w.Op == OpHonour || takesBill && roster.ApplyVersion < 2
}

// CheckVersion1Faults returns "not now" for a write that would take money or a bill from its owner by a fault of
// version 1. The rules must go on allowing such a write, so that old entries replay, but a leader need not append
// one. It is no refusal, since a leader of an earlier release would. It changes no row, and its answer counts
// only for a write that Apply allows.
func CheckVersion1Faults(tx rules.Txn, c rules.Context, roster *governance.Roster, w entry.Write, paidUnder PaidUnder) error {
	s := step{tx: tx, Context: c, roster: roster, write: w}
	if !Version1CouldHarm(roster, w) || s.event.parse(w) != nil {
		return nil
	}
	if KindOf(w.Op) == KindCredit {
		return s.checkPaidBefore(paidUnder)
	}
	var b Bill
	s.loadBill(w.Document, &b)
	s.roster = &governance.Roster{ApplyVersion: 2}
	if err := s.changeBill(&b); err != nil {
		return rules.NotNow(RuleVersion1Fault, "%v", err)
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

func (s *step) loadCredit(id string) Credit {
	c, key := Credit{ID: id}, s.key(KindCredit, id)
	if value := s.tx.Get(key); value != nil {
		mustDecode(key, c.decode(id, value))
	}
	return c
}

// VisitChanges visits the positions, from first up to end, of the events that used up a version of a bill, until
// visit returns an error. get reads a row.
func (b *Bill) VisitChanges(first, end uint64, get func(key []byte) ([]byte, error), visit func(position uint64) error) (err error) {
	key, pages := BillKey(b.ID), int(b.Pages())
	page := func(number int) (marks []Mark, version uint64) {
		if number == pages {
			return b.Recent(), b.recentVersion()
		}
		var row []byte
		if row, err = get(PageKey(key, uint64(number))); err == nil {
			marks, err = DecodePage(row)
		}
		r := entry.NewReader(row)
		return marks, r.Uint()
	}
	from := sort.Search(pages, func(number int) bool {
		if err != nil {
			return true
		}
		marks, _ := page(number)
		return err != nil || marks[PageEvents-1].Position >= first
	})
	for number := from; err == nil && number <= pages; number++ {
		marks, version := page(number)
		for _, mark := range marks {
			if err != nil || mark.Position >= end {
				return err
			}
			if mark.Position >= first && mark.Version > version {
				err = visit(mark.Position)
			}
			version = mark.Version
		}
	}
	return err
}
