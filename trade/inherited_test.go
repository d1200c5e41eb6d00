package trade_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// inheritedCredit is in favour of bank2:acme, and bank3 has taken bank2 over. It returns a presentation of a bill that was issued since.
func inheritedCredit(t *testing.T, version int, holder string) (*world, entry.Write) {
	w := newWorld()
	w.setVersion(version)
	w.setMember("bank4", false)
	w.want(t, saved, "bank1", trade.IssueCredit(creditID, trade.CreditParties{Beneficiary: party("bank2:acme")}, lasting))
	w.succeed("bank2", "bank3")
	w.want(t, saved, "shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Holder: party(holder)}))
	return w, inNameOf("bank2", present(creditID, "1", []trade.BillVersion{{ID: billID, Version: 1}}))
}

func TestWhichBillsASuccessorMayPresent(t *testing.T) {
	for version := 2; version <= governance.StrictControls.Version(); version++ {
		for _, holder := range []string{"bank3", "bank3:other", "bank4:acme"} {
			w, draw := inheritedCredit(t, version, holder)
			w.want(t, "refused not-holder", "bank3", draw)
		}
		want := saved
		if version < governance.StrictControls.Version() {
			want = "not now apply-version"
		}
		w, draw := inheritedCredit(t, version, "bank3:acme")
		w.want(t, want, "bank3", draw)
	}
	w, draw := inheritedCredit(t, governance.StrictControls.Version(), "bank4:acme")
	w.want(t, "not now not-successor", "bank4", draw)
}

func TestAFormerSuccessorIsToldWhatBecomesOfItsBill(t *testing.T) {
	locked := []trade.BillVersion{{ID: billID, Version: 2}}
	for holder, end := range map[string]line{
		"bank1":      {saved, "bank1", trade.Honour(creditID, "h", "1", locked)},
		"bank3:acme": {saved, "bank4", inNameOf("bank2", trade.Withdraw(creditID, "w", "1", locked))},
	} {
		w, draw := inheritedCredit(t, governance.StrictControls.Version(), "bank3:acme")
		w.want(t, saved, "bank3", draw)
		w.succeed("bank2", "bank4")
		position := w.position
		w.play(t, end)
		if told := must(w.told(position, w.witness())); w.bill(billID).Holder != party(holder) || !slices.Contains(told, "bank3") {
			t.Errorf("%v holds the bill, and %v are told", w.bill(billID).Holder, told)
		}
	}
}
