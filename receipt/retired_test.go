package receipt_test

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func TestKeysOfARetiredSetForgeNoReceipt(t *testing.T) {
	s := tell(1)
	f := s.fork(s.early.Size)
	position := f.write("bank2", 0, trade.Transfer("shipper1/TW-1", 2, trade.Party{Member: "bank3"}))
	for f.tree.Size() < s.latest.Size {
		f.commit(0, false, "n2", "n3", "n4")
	}
	forged := f.receipt(position, f.commit(0, false, "n2", "n3", "n4"))
	if _, err := must(s.receipt(0, s.last).Anchor().Verify(s.Genesis.ID())).Verify(forged); err == nil {
		t.Fatal("a later anchor does not expose the forgery")
	}
	known.Bug(t, "retired-keys-forge", func() error {
		if _, err := receipt.Verify(forged, s.Genesis.ID()); err == nil {
			return known.Symptom("a receipt that three retired keys signed verifies from the genesis")
		}
		return nil
	})
}
