package trade_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

var update = flag.Bool("update", false, "write testdata/events.json anew")

// vector is a saved write, with what another verifier must make of it.
type vector struct {
	Event       string      `json:"event"`
	Member      string      `json:"member"`
	Time        entry.Time  `json:"time"`
	Body        []byte      `json:"body"`
	Description string      `json:"description"`
	Details     trade.Event `json:"details"`
	// Issues are the bills whose dossiers begin with it, and Bills has each bill that it changes, afterwards.
	Issues []string               `json:"issues,omitempty"`
	Bills  map[string]trade.Claim `json:"bills,omitempty"`
}

// everyEvent returns stories, each of which begins with an empty ledger.
func everyEvent() [][]attempt {
	owner, buyer := party("shipper2"), party("bank1:importer")
	offer := func(version uint64, terms trade.OfferTerms) attempt {
		return attempt{"shipper2", onBill(trade.OpOffer, version, trade.Event{Offer: terms, LapseMillis: 5_400_000})}
	}
	act := func(who string, op entry.Op, version uint64) attempt {
		return attempt{who, onBill(op, version, trade.Event{})}
	}
	honoured := func(endorsee trade.Party, then ...attempt) []attempt {
		return append([]attempt{
			{"bank1", trade.IssueCredit(creditID, confirmed, lasting)}, {"bank3", trade.Confirm(creditID, 1)}, {"shipper1", issueTo(0, owner, endorsee)},
			{"shipper2", present(creditID, "1", billAt(1))}, {"bank2", honourFor(creditID, billAt(2))},
		}, then...)
	}
	binding, pledge := trade.OfferTerms{To: buyer, Endorse: true, AgainstPayment: true}, trade.Pledge(billID, 1)
	split := successors("bank1", "X", "Y")
	split[1].Straight, split[1].Endorsee = true, buyer
	return [][]attempt{
		wholeTrade(),
		append(wholeTrade()[:10:10], attempt{"insurer1", trade.NoteCredit(creditID, "n", commitment)}, attempt{"shipper2", trade.Withdraw(creditID, "w", "1", billAt(3))},
			attempt{"bank1", trade.Cancel(creditID, 6)}, attempt{"shipper2", trade.RejectAmendment(creditID, 7)}),
		{
			{"shipper1", issueTo(0, owner, owner)}, offer(1, trade.OfferTerms{To: buyer}), act("shipper2", trade.OpRetract, 2), offer(3, binding), act("bank1", trade.OpDecline, 4),
			offer(5, binding), act("bank1", trade.OpTake, 6), act("bank1", trade.OpUnwind, 7), act("shipper2", trade.OpUnwind, 8), offer(9, binding), act("bank1", trade.OpTake, 10),
			{"shipper2", onBill(trade.OpPaid, 11, trade.Event{Holder: buyer})}, act("bank1", trade.OpSurrenderForPaper, 12), {"shipper1", trade.RejectSurrender(billID, 13, "bank1")},
			act("bank1", trade.OpSurrenderForPaper, 14), {"shipper1", acceptAs(15, trade.OnPaper)},
		},
		{{"shipper1", issueTo(0, owner, nobody)}, offer(1, trade.OfferTerms{To: buyer}), {"bank1", onBill(trade.OpTake, 2, trade.Event{Holder: buyer})}},
		honoured(party("bank2"), attempt{"bank3", reimburse(3)}, attempt{"bank1", toConfirmer(billAt(4)...)}),
		honoured(owner, attempt{"bank1", reimburse(3)}),
		append(honoured(nobody)[:2:2], attempt{"shipper2", present(creditID, "1", nil)}, attempt{"bank2", trade.Honour(creditID, "h", "1", nil)},
			attempt{"bank3", trade.Reimburse(creditID, "r", "1")}, attempt{"bank1", toConfirmer()}),
		honoured(nobody, attempt{"bank1", dispute}, attempt{"bank2", keep(3)}, attempt{"bank1", withoutBills}),
		append(honoured(nobody)[:4:4], attempt{"bank1", honourFor(creditID, billAt(2))}),
		{
			{"shipper1", issueTo(0, party("bank1"), nobody)}, {"bank1", trade.Surrender(billID, 1, true)}, {"shipper1", trade.Replace(billAt(2), split)},
			{"insurer1", trade.Certify(billID, "c", trade.Claim{Version: 3, State: trade.Replaced, Holder: party("bank1")})},
			{"shipper1", trade.IssueBill("shipper1/Z", 0, trade.BillTerms{Holder: party("bank1")})}, {"bank1", trade.Surrender("shipper1/Z", 1, true)},
			{"shipper1", trade.AcceptSurrender("shipper1/Z", 2, "bank1")}, {"bank1", trade.Surrender("shipper1/X", 1, true)},
			{"shipper1", trade.Replace(slices.Concat(at("Z", 3), at("X", 2)), successors("bank1", "M"))}, {"bank1", trade.Transfer("shipper1/M", 1, buyer)},
		},
		{
			{"shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Straight: true, Holder: party("bank1"), Endorsee: buyer})}, {"bank1", trade.Return(billID, 1, trade.Restored{})},
			{"shipper1", issueTo(2, owner, owner)}, {"shipper2", trade.Endorse(billID, 3, trade.Endorsement{Endorsee: buyer, Named: true, Holder: buyer})},
			{"bank1", trade.Return(billID, 4, trade.Restored{Holder: owner, Endorsee: owner})}, {"shipper2", trade.Endorse(billID, 5, trade.Endorsement{Endorsee: buyer, Named: true})},
			{"shipper2", trade.Transfer(billID, 6, party("bank2"))}, {"bank2", trade.Return(billID, 7, trade.Restored{Holder: owner, Endorsee: buyer, Named: true})},
		},
		{
			{"shipper1", issueTo(0, party("bank1"), nobody)}, {"bank1", filed(pledge, 0)}, {"bank1", trade.CancelInstruction(trade.InstructionID("bank1", pledge.Body()), 1)},
			{"bank1", filed(pledge, 2)}, {"bank1", approved(pledge, 1, 2, 3)},
		},
	}
}

func (w *world) vectorOf(t *testing.T, a attempt) vector {
	e := must(trade.ParseEvent(a.write))
	if w.key = 1; e.Approval != nil {
		w.key = e.Approval.ApprovedBy
	}
	_ = w.expect(t, saved, a.who, a.write)
	v := vector{Event: trade.EventName(e.Op), Member: a.who, Time: w.time, Body: a.write.Body(), Description: trade.Describe(a.write), Details: e, Bills: map[string]trade.Claim{}}
	for _, issue := range e.Issues() {
		v.Issues = append(v.Issues, issue.Document)
	}
	for key := range maps.Keys(w.changes) {
		if key[0] == byte(trade.KindBill) && e.Op != trade.OpNoteBill {
			b := w.bill(key[1:])
			v.Bills[b.ID] = b.Claim()
		}
	}
	return v
}

// The verifier page shares no code with this package, and is tested against these vectors.
func TestTheVectorsHaveEveryEvent(t *testing.T) {
	var stories [][]vector
	told := map[entry.Op]bool{trade.OpApprove: true} // which is in no entry
	for _, story := range everyEvent() {
		w := newWorld()
		w.put(governance.Member{Name: "bank1", Keys: []governance.Key{{Number: 1}, {Number: 2}}})
		var vectors []vector
		for _, a := range story {
			vectors, told[a.write.Op] = append(vectors, w.vectorOf(t, a)), true
		}
		stories = append(stories, vectors)
	}
	for _, d := range trade.Definitions() {
		if !told[d.Op] {
			t.Errorf("no story has %s", trade.EventName(d.Op))
		}
	}
	const path = "testdata/events.json"
	text := append(must(json.MarshalIndent(stories, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(path, text, 0o644))
	}
	if stored, _ := os.ReadFile(path); !bytes.Equal(stored, text) {
		t.Errorf("%s is out of date: run this test with -update, and then the tests of web/verifier", path)
	}
}
