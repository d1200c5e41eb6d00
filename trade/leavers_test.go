package trade_test

import (
	"testing"

	"tidewater.example/tidewater/trade"
)

func TestAWriteInAnothersNameIsRefusedIfNoSuccessionCouldSaveIt(t *testing.T) {
	w := newWorld()
	_ = w.expect(t, "saved", "shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Holder: trade.Party{Member: "bank1"}}))
	transfer := trade.Event{Op: trade.OpTransfer, Document: billID, Version: 1, Holder: trade.Party{Member: "bank3"}, For: "bank2"}
	_ = w.expect(t, "refused not-holder", "bank3", transfer.Write())
	transfer.For = "bank1"
	_ = w.expect(t, "not now not-successor", "bank3", transfer.Write())
	pledge := trade.Event{Op: trade.OpPledge, Document: billID, Version: 1, For: "bank1"}
	_ = w.expect(t, "refused member-left", "bank3", pledge.Write())
}

func TestNobodyWaitsToDoInALeaversNameWhatALeaverMayNot(t *testing.T) {
	w := newWorld()
	parties := trade.CreditParties{Beneficiary: trade.Party{Member: "shipper2"}, Nominated: "bank2"}
	w.play(t, line{saved, "bank1", trade.IssueCredit(creditID, parties, lasting)},
		line{"refused member-left", "bank3", inNameOf("bank2", present(creditID, "1", nil))},
		line{saved, "shipper2", present(creditID, "1", nil)},
		line{"refused member-left", "bank3", inNameOf("bank2", honour)},
		line{"not now not-successor", "bank3", inNameOf("bank1", honour)})
}
