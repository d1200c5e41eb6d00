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
