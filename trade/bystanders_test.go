package trade_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// endorseeIsTold has a bill that is endorsed to one bank pass between two others.
func endorseeIsTold(t *testing.T, version int) error {
	w := newWorld()
	w.setVersion(version)
	terms := trade.BillTerms{Holder: trade.Party{Member: "bank1"}, Endorsee: trade.Party{Member: "bank3"}}
	_ = w.expect(t, "saved", "shipper1", trade.IssueBill(billID, 0, terms))
	transfer := trade.Transfer(billID, 1, trade.Party{Member: "bank2"})
	_ = w.expect(t, "saved", "bank1", transfer)
	told, get := false, func(key []byte) ([]byte, error) { return w.rows[string(key)], nil }
	if err := trade.EachBystander(w.bill(billID).ChangedAt, transfer, get, func(member string) { told = member == "bank3" }); err != nil {
		t.Fatal(err)
	}
	if !told {
		return errors.New("the transfer is not in the endorsee's feed")
	}
	return nil
}

func TestAnEndorseeIsToldWhereItsBillGoes(t *testing.T) {
	if err := endorseeIsTold(t, 3); err != nil {
		t.Error(err)
	}
}

func TestFeedsOfEntriesBeforeVersion3(t *testing.T) {
	known.Bug(t, "feed-before-version-3", func() error { return endorseeIsTold(t, 2) })
}
