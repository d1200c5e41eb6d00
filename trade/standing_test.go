package trade_test

import (
	"fmt"
	"reflect"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// checkStandings requires, of every write that any test saves, that a reader who follows it finds each standing as the rules have left it.
func (w *world) checkStandings(member string, write entry.Write) {
	e := must(trade.ParseEvent(write))
	for key, row := range w.changes {
		kind, id, _ := trade.SplitKey([]byte(key))
		if kind != trade.KindBill && kind != trade.KindCredit {
			continue
		}
		got, want := trade.NewFollowed(kind, id), must(trade.FollowFromRow(kind, id, row))
		if w.rows[key] != nil {
			got = must(trade.FollowFromRow(kind, id, w.rows[key]))
		}
		if drawing := trade.DrawingKey(id, e.Drawing); w.changes[string(drawing)] != nil {
			_, _ = got.AddDrawing(e.Drawing, w.rows[string(drawing)]), want.AddDrawing(e.Drawing, w.changes[string(drawing)]) // a new one has no row
		}
		err := got.Follow(w.position, member, w.time, write)
		got = must(trade.DecodeFollowed(kind, id, got.Encode()))
		drawing := got.Drawing(e.Drawing)
		if drawing != nil && w.roster.ApplyVersion == 1 { // which records no refuser
			drawing.RefusedBy = nil
		}
		found, left := []any{got.Bill(), got.Credit(), drawing}, []any{want.Bill(), want.Credit(), want.Drawing(e.Drawing)}
		if err != nil || !reflect.DeepEqual(found, left) || got.History().ChangedAt != w.position {
			panic(fmt.Sprintf("after %s the rules leave %+v, but a reader finds %+v: %v", trade.Describe(write), left, found, err))
		}
	}
}

func FuzzDecodeFollowed(f *testing.F) {
	bill := trade.NewFollowed(trade.KindBill, "shipper1/A")
	_ = bill.Follow(7, "shipper1", 1, trade.Event{Op: trade.OpIssueBill, Document: "shipper1/A", Holder: trade.Party{Member: "bank1"}}.Write())
	f.Add(bill.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, kind := range []trade.Kind{trade.KindBill, trade.KindCredit} {
			if first, err := trade.DecodeFollowed(kind, "shipper1/A", value); err == nil {
				if again, err := trade.DecodeFollowed(kind, "shipper1/A", first.Encode()); err != nil || *again.Bill() != *first.Bill() || *again.Credit() != *first.Credit() {
					t.Fatalf("%x does not survive being encoded again: %v", value, err)
				}
			}
		}
	})
}
