package trade_test

import (
	"testing"

	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Every other test holds a fresh draft to the rules. These have been overtaken.
func TestAStaleDraftGivesWayToTheRules(t *testing.T) {
	const id = "shipper1/B1"
	transfer := trade.Transfer(id, 1, party("bank2"))
	for want, overtake := range map[string]func(w *world){
		"saved":               func(w *world) { _ = w.expect(t, "saved", "shipper1", trade.NoteBill(id, "note", trade.Commitment{1})) },
		"earlier":             func(w *world) { _ = w.expect(t, "saved", "bank1", trade.Pledge(id, 1)) },
		"refused member-left": func(w *world) { w.setMember("bank2", true) },
	} {
		w := newWorld()
		_ = w.expect(t, "saved", "shipper1", trade.IssueBill(id, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: party("bank1")}))
		var draft trade.Draft
		if draft.Prepare(nil, "bank1", w.roster, transfer, w.rows[string(trade.BillKey(id))]) == nil {
			t.Fatal("the transfer has no draft")
		}
		overtake(w)
		_ = w.try("bank1", transfer)
		wantRow := string(w.changes[string(trade.BillKey(id))])
		clear(w.changes)
		err := draft.Apply(w, rules.Context{Position: w.position, Member: "bank1"}, w.roster, transfer)
		if got := outcome(err); got != want || string(w.changes[string(trade.BillKey(id))]) != wantRow {
			t.Errorf("got %s, want %s, and the row %x", got, want, w.changes)
		}
	}
}
