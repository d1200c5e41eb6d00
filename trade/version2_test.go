package trade_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// A line is a write, and what must become of it.
type line struct {
	want, who string
	write     entry.Write
}

const saved = "saved"

func (w *world) play(t *testing.T, lines ...line) {
	t.Helper()
	for _, l := range lines {
		_ = w.expect(t, l.want, l.who, l.write)
	}
}

var (
	lasting   = trade.CreditTerms{Expiry: 5000, Cap: 2 * trade.Whole}
	confirmed = trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2", Confirming: "bank3"}
)

func issueTo(version uint64, holder, endorsee trade.Party) entry.Write {
	return trade.IssueBill(billID, version, trade.BillTerms{Holder: holder, Endorsee: endorsee})
}

func present(credit, drawing string, bills []trade.BillVersion) entry.Write {
	return trade.Present(credit, "p", trade.Presentation{Drawing: drawing, Share: trade.Whole, Bills: bills})
}

var (
	honour   = trade.Honour(creditID, "h", "1", nil)
	refuse   = trade.Refuse(creditID, "r", "1", trade.Commitment{})
	withdraw = trade.Withdraw(creditID, "w", "1", nil)
)

// confirmedCredit is at version 2.
func confirmedCredit(t *testing.T) *world {
	w := newWorld()
	w.play(t, line{saved, "bank1", trade.IssueCredit(creditID, confirmed, lasting)}, line{saved, "bank3", trade.Confirm(creditID, 1)})
	return w
}

func TestOnlyTheOwnerVoidsABillAndGetsItBack(t *testing.T) {
	newWorld().play(t,
		line{saved, "shipper1", issueTo(0, party("shipper2"), party("bank1"))},
		line{"refused not-endorsee", "shipper2", trade.Surrender(billID, 1, true)},
		line{saved, "shipper2", trade.Transfer(billID, 1, party("bank1"))},
		line{saved, "bank1", trade.Surrender(billID, 2, true)},
		line{saved, "shipper1", trade.AcceptSurrender(billID, 3, "bank1")},
		line{"refused not-holder", "shipper1", issueTo(4, party("bank2"), trade.Party{})},
		line{"refused not-holder", "shipper1", issueTo(4, party("bank1:a"), trade.Party{})},
		line{saved, "shipper1", issueTo(4, party("bank1"), trade.Party{})})
}

func TestABillIsPaidForOnceUnderACreditAndOnceToABeneficiary(t *testing.T) {
	const other, resale = "bank2/LC-2", "bank2/LC-3"
	w := confirmedCredit(t)
	w.setVersion(5) // under which an honour frees its bills at once
	w.play(t,
		line{saved, "bank2", trade.IssueCredit(other, trade.CreditParties{Beneficiary: party("shipper2")}, lasting)},
		line{saved, "bank2", trade.IssueCredit(resale, trade.CreditParties{Beneficiary: party("bank1:a")}, lasting)},
		line{saved, "shipper1", issueTo(0, party("shipper2"), trade.Party{})},
		line{saved, "shipper2", present(creditID, "1", billAt(1))},
		line{saved, "bank2", trade.Honour(creditID, "h", "1", billAt(2))},
		line{"refused already-paid", "bank2", present(creditID, "2", billAt(3))},
		line{saved, "bank2", trade.Transfer(billID, 3, party("shipper2"))},
		line{saved, "shipper2", trade.Surrender(billID, 4, true)},
		line{saved, "shipper1", trade.AcceptSurrender(billID, 5, "shipper2")},
		line{saved, "shipper1", issueTo(6, party("shipper2"), trade.Party{})},
		line{"refused already-paid", "shipper2", present(other, "1", billAt(7))},
		line{saved, "shipper2", trade.Transfer(billID, 7, party("bank1:b"))},
		line{"refused not-holder", "bank1", present(resale, "1", billAt(8))},
		line{saved, "bank1", trade.Transfer(billID, 8, party("bank1:a"))},
		line{saved, "bank1", present(resale, "1", billAt(9))})
}

func TestABillsRowStopsGrowingAtTheLimitOfPayments(t *testing.T) {
	w := newWorld()
	w.play(t, line{saved, "shipper1", issueTo(0, party("bank1"), trade.Party{})})
	for i := range uint64(trade.MaxPayments + 1) {
		credit, seller := fmt.Sprint("bank1/", i), party(fmt.Sprint("bank2:", i))
		w.play(t, line{saved, "bank1", trade.IssueCredit(credit, trade.CreditParties{Beneficiary: seller}, lasting)},
			line{saved, "bank1", trade.Transfer(billID, 3*i+1, seller)})
		if i == trade.MaxPayments {
			w.play(t, line{"refused already-paid", "bank2", present(credit, "1", billAt(3*i+2))})
		} else {
			w.play(t, line{saved, "bank2", present(credit, "1", billAt(3*i+2))}, line{saved, "bank1", trade.Honour(credit, "h", "1", billAt(3*i+3))})
		}
	}
}

func TestTheNominatedBankCannotBindTheIssuer(t *testing.T) {
	t.Run("after its refusal", func(t *testing.T) {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank1", refuse},
			line{"refused wrong-state", "bank2", honour}, line{saved, "bank3", honour})
		if w.drawing(creditID, "1").Waived {
			t.Error("the confirmer is recorded as waiving the issuer's refusal")
		}
	})
	t.Run("to a late drawing", func(t *testing.T) {
		w := confirmedCredit(t)
		w.time = lasting.Expiry + 1
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)},
			line{"refused late", "bank2", honour}, line{"refused late", "bank3", honour}, line{saved, "bank1", honour})
	})
	t.Run("to its own presentation", func(t *testing.T) {
		confirmedCredit(t).play(t, line{saved, "bank2", present(creditID, "1", nil)}, line{"refused same-party", "bank2", honour})
	})
	t.Run("by confirming unasked", func(t *testing.T) {
		newWorld().play(t, line{saved, "bank1", trade.IssueCredit(creditID, trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2"}, lasting)},
			line{"refused not-party", "bank2", trade.Confirm(creditID, 1)})
	})
	t.Run("by refusing first", func(t *testing.T) {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank2", refuse})
		if len(w.list(trade.Awaiting, "bank1")) != 1 || len(w.list(trade.Awaiting, "bank3")) != 1 {
			t.Error("the issuer or the confirmer is no longer awaited")
		}
		w.play(t, line{saved, "bank1", refuse})
	})
}

func TestNoPartyEndsACreditEarlyOrKeepsItOpen(t *testing.T) {
	t.Run("an issue that has expired", func(t *testing.T) {
		newWorld().play(t, line{"not now past-expiry", "bank1", trade.IssueCredit(creditID, confirmed, trade.CreditTerms{Expiry: 999})})
	})
	t.Run("a pending extension", func(t *testing.T) {
		w := confirmedCredit(t)
		w.time = lasting.Expiry + 1
		w.play(t, line{saved, "bank1", trade.Amend(creditID, 2, trade.CreditTerms{Expiry: 9000})}, line{"not now not-expired", "bank1", trade.Close(creditID, 3)})
	})
	t.Run("an acceptance", func(t *testing.T) {
		confirmedCredit(t).play(t, line{saved, "bank1", trade.Cancel(creditID, 2)}, line{saved, "shipper2", trade.AcceptAmendment(creditID, 3)},
			line{"refused wrong-state", "shipper2", trade.RejectAmendment(creditID, 4)})
	})
	t.Run("a silent confirmer", func(t *testing.T) {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank1", refuse})
		w.time = lasting.Expiry + 1
		w.play(t, line{"not now wrong-state", "bank1", withdraw}, line{"not now open-drawings", "bank1", trade.Close(creditID, 2)},
			line{saved, "shipper2", withdraw}, line{saved, "bank1", trade.Close(creditID, 2)})
	})
	t.Run("a silent presenter", func(t *testing.T) {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank1", refuse}, line{"not now wrong-state", "bank1", withdraw},
			line{saved, "bank3", refuse}, line{saved, "bank1", withdraw})
	})
	t.Run("a silent payer", func(t *testing.T) {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank2", honour})
		w.time = lasting.Expiry + 1
		w.play(t, line{saved, "bank1", trade.Close(creditID, 2)}, line{saved, "bank2", trade.Settle(creditID, "s", "1")})
	})
}

func TestALeaverFinishesWhatItHasBegun(t *testing.T) {
	w := confirmedCredit(t)
	w.play(t, line{saved, "shipper1", issueTo(0, party("bank2"), party("shipper2"))})
	for _, name := range []string{"shipper1", "shipper2", "bank1"} {
		w.setMember(name, true)
	}
	w.play(t,
		line{"refused member-left", "bank2", trade.Transfer(billID, 1, party("bank1"))},
		line{saved, "bank2", trade.Transfer(billID, 1, party("shipper2"))},
		line{saved, "shipper2", trade.Surrender(billID, 2, true)},
		line{saved, "shipper1", trade.AcceptSurrender(billID, 3, "shipper2")},
		line{"refused member-left", "shipper1", trade.IssueBill("shipper1/NEW", 0, trade.BillTerms{Holder: party("bank2")})},
		line{saved, "shipper1", issueTo(4, party("shipper2"), trade.Party{})},
		line{saved, "shipper2", present(creditID, "1", billAt(5))},
		line{saved, "bank1", trade.Honour(creditID, "h", "1", billAt(6))})
}
