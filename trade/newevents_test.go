package trade_test

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func inNameOf(leaver string, w entry.Write) entry.Write {
	e := must(trade.ParseEvent(w))
	e.For = leaver
	return e.Write()
}

// newInVersion2 has a write of each form that version 1 lacks, as it follows ten steps of wholeTrade.
func newInVersion2(t testing.TB) []entry.Write {
	bill := worldAfter(t, 10).bill(billID)
	return []entry.Write{
		trade.Certify(billID, "c", bill.Claim()), trade.Certify("shipper1/NONE", "c", trade.Claim{}),
		trade.Reimburse(creditID, "r", "1"), trade.Dispute(creditID, "d", "1", commitment),
		inNameOf("bank1", trade.Honour(creditID, "h", "1", billAt(3))),
	}
}

func TestNewEventsAreDescribedAndWaitForVersion2(t *testing.T) {
	w := worldAfter(t, 10)
	w.setVersion(1)
	for i, write := range newInVersion2(t) {
		_ = w.expect(t, "not now apply-version", "bank2", write)
		want := []string{
			"certify that bill shipper1/BL-1 was active at version 3, held by shipper2, to order, blank, and locked by drawing 1 of credit bank1/LC-1",
			"certify that bill shipper1/NONE had not been issued",
			"reimburse drawing 1 of credit bank1/LC-1",
			"dispute drawing 1 of credit bank1/LC-1",
			"in the name of bank1, honour drawing 1 of credit bank1/LC-1, with bill shipper1/BL-1",
		}[i]
		if got := trade.Describe(write); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestOnlyTheTruthIsCertified(t *testing.T) {
	w := worldAfter(t, 8)
	bill := w.bill(billID)
	claim := func(edit func(*trade.Claim)) entry.Write {
		c := bill.Claim()
		edit(&c)
		return trade.Certify(billID, "c", c)
	}
	truth := claim(func(*trade.Claim) {})
	if w.play(t, line{saved, "insurer1", truth}); len(w.changes) > 0 {
		t.Errorf("certifying wrote %q", w.changes)
	}
	w.play(t,
		line{"refused wrong-state", "bank1", claim(func(c *trade.Claim) { c.Holder.Customer = "a" })},
		line{"refused wrong-state", "bank1", claim(func(c *trade.Claim) { c.Commitment[0]++ })},
		line{"refused malformed", "bank1", claim(func(c *trade.Claim) { c.Version = 0 })},
		line{"not now future-version", "bank1", claim(func(c *trade.Claim) { c.Version++ })},
		line{"refused conflict", "bank1", trade.Certify(billID, "c", trade.Claim{})},
		line{saved, "shipper2", trade.Transfer(billID, 2, party("bank1"))},
		line{"refused conflict", "insurer1", truth})
}

func TestASuccessorAndItsLeaverAreOneParty(t *testing.T) {
	w := confirmedCredit(t)
	forIssuer := inNameOf("bank1", honour)
	w.play(t, line{saved, "bank2", present(creditID, "1", nil)},
		line{"not now not-successor", "bank3", forIssuer}, line{"refused same-party", "bank2", forIssuer}, line{"refused not-successor", "shipper2", forIssuer})
	w.succeed("bank1", "bank2")
	w.play(t, line{"refused member-left", "bank1", honour}, line{"refused same-party", "bank2", forIssuer},
		line{"refused member-left", "bank2", inNameOf("bank1", trade.Amend(creditID, 2, lasting))},
		line{"refused malformed", "bank2", inNameOf("bank1", trade.PutRecord("key", 0, nil, false))})

	w.succeed("bank1", "bank3")
	reimburse := trade.Reimburse(creditID, "r", "1")
	w.play(t, line{saved, "bank3", forIssuer}, line{"not now same-party", "bank3", reimburse})
	w.succeed("bank1", "bank2")
	w.play(t, line{saved, "bank3", trade.Dispute(creditID, "d", "1", commitment)}, line{saved, "bank3", reimburse},
		line{"refused wrong-state", "bank3", reimburse}, line{saved, "bank2", inNameOf("bank1", trade.Settle(creditID, "s", "1"))})
	d := w.drawing(creditID, "1")
	if want := "drawing 1 of credit bank1/LC-1, by bank2 for 100%, is settled by bank1, disputed by bank3, reimbursed by bank3"; d.Summary() != want {
		t.Errorf("got %q", d.Summary())
	}
}
