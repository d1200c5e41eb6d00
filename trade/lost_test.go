package trade_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

func TestAHolderByALostEntryIsToldOfLaterNotes(t *testing.T) {
	for _, version := range []int{2, 3} {
		w := newWorld()
		w.setVersion(version)
		transfer := wander(t, w, 1) + 1 // to bank2
		note := w.position
		w.play(t, line{saved, "shipper1", trade.NoteBill(billID, "n", trade.Commitment{1})})
		delete(w.saved, transfer)
		tellsHolder := func() error {
			x := w.witness()
			if x.Lost = []governance.Span{{First: transfer, End: transfer + 1}}; version >= 3 {
				x.End = 0
			}
			if told := must(w.told(note, x)); !slices.Contains(told, "bank2") && !slices.Contains(told, trade.Anybody) {
				return fmt.Errorf("under version %d, a note on the bill of bank2 is only in the feeds of %v", version, told)
			}
			return nil
		}
		if err := tellsHolder(); err != nil { // The row still shows the holder.
			t.Error(err)
		}
		w.play(t, line{saved, "bank2", trade.Transfer(billID, 2, party("bank1"))})
		if err := tellsHolder(); err != nil {
			t.Error(err)
		}
	}
}
