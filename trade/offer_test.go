package trade_test

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// TestEverySequenceOfEvents holds offers to their laws. These tests cover what its worlds leave out.

func ofBill(op entry.Op, version uint64, e trade.Event) entry.Write {
	e.Op, e.Document, e.Version = op, controlledBill, version
	return e.Write()
}

var (
	toBank2        = trade.Event{Holder: party("bank2")}
	againstPayment = trade.Event{Offer: trade.OfferTerms{To: party("bank2"), AgainstPayment: true, Endorse: true}, LapseMillis: 500}
)

func TestOfferLastsToItsLastMillisecond(t *testing.T) {
	w := controlled(t)
	w.signs(t, anyKey, "not now unknown-member", ofBill(trade.OpOffer, 1, trade.Event{Offer: trade.OfferTerms{To: party("nobody")}, LapseMillis: 1}))
	w.signs(t, anyKey, "saved", ofBill(trade.OpOffer, 1, againstPayment))
	w.time += 500
	w.want(t, "saved", "bank2", ofBill(trade.OpTake, 2, trade.Event{}))
	w.signs(t, anyKey, "not now offer-binds", ofBill(trade.OpRetract, 3, trade.Event{}))
	w.signs(t, anyKey, "not now offered", trade.Transfer(controlledBill, 3, party("bank3")))
	bill := w.bill(controlledBill)
	hidden := bill.Claim()
	hidden.Offer = trade.Offer{}
	w.want(t, "refused wrong-state", "bank3", trade.Certify(controlledBill, "a", hidden))

	w.time++
	w.signs(t, anyKey, "refused offer-lapsed", ofBill(trade.OpPaid, 3, toBank2))
	w.signs(t, anyKey, "saved", trade.NoteBill(controlledBill, "n", trade.Commitment{1}))
	w.want(t, "saved", "bank3", trade.Certify(controlledBill, "b", bill.Claim()))
	w.signs(t, anyKey, "saved", trade.Transfer(controlledBill, 3, party("bank3")))
}

func TestOffersAreUnderDualControl(t *testing.T) {
	w := controlled(t, "bill.transfer", "bill.surrender")
	offer, paid := ofBill(trade.OpOffer, 1, againstPayment), ofBill(trade.OpPaid, 3, toBank2)
	w.editKey(notary, func(k *governance.Key) { k.Limits = &governance.Limits{Writes: governance.Events{"bill.offer"}} })
	w.signs(t, notary, "not now not-permitted", offer) // it endorses too
	w.signs(t, clerk, "not now needs-approval", ofBill(trade.OpSurrenderForPaper, 1, trade.Event{}))
	for _, write := range []entry.Write{offer, paid} {
		w.signs(t, clerk, "not now needs-approval", write)
		w.signs(t, clerk, "saved", filed(write, 0))
		w.time += 400 // an offer's time runs from its approval
		w.signs(t, checker, "saved", approved(write, clerk, checker, 1))
		if write.Op == trade.OpOffer {
			w.want(t, "saved", "bank2", ofBill(trade.OpTake, 2, trade.Event{}))
		}
	}
}

func TestOffersAndPaperNeedVersion4(t *testing.T) {
	w := controlled(t)
	endless := againstPayment
	for _, endless.LapseMillis = range []uint64{0, uint64(trade.MaxOfferTime.Milliseconds()) + 1} {
		w.signs(t, anyKey, "refused malformed", ofBill(trade.OpOffer, 1, endless))
	}
	w.setVersion(3)
	e := againstPayment
	e.Holder = party("bank2")
	for op := trade.OpOffer; op <= trade.OpSurrenderForPaper; op++ {
		w.signs(t, anyKey, "not now apply-version", ofBill(op, 1, e))
	}
}

// newInVersion4 seeds the fuzzer.
func newInVersion4() []entry.Write {
	offer := ofBill(trade.OpOffer, 1, againstPayment)
	claim := trade.Claim{Version: 2, State: trade.Active, Holder: party("bank1"), Offer: trade.Offer{OfferTerms: againstPayment.Offer, Until: 9, Taken: true}}
	return []entry.Write{offer, filed(offer, 0), approved(offer, clerk, checker, 1), approved(trade.AppendRecord("k", "r", nil, true), clerk, checker, 1), trade.Certify(billID, "c", claim)}
}
