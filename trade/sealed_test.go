package trade_test

import (
	"bytes"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// The rules never open a label or a token, so these tests make them up.

func sealedID(issuer, letter string) string {
	return issuer + "/" + trade.SealedMark + strings.Repeat(letter, trade.SealedIDLength)
}

func labelUnder(key byte) trade.Label {
	return trade.Label{NumberKey: bytes.Repeat([]byte{key}, governance.NumberKeySize), Box: []byte("box")}
}

func (w *world) publishNumberKey(member string, key byte) {
	m, _ := w.roster.Member(member)
	m.Sealing = &governance.Published{SealingKeys: governance.SealingKeys{NumberKey: labelUnder(key).NumberKey}}
	w.put(m)
}

// labelled gives a write a label where it needs one.
func labelled(write entry.Write, e trade.Event) entry.Write {
	e.Op, e.Document, e.Version = write.Op, write.Document, write.Version
	if trade.IsSealed(e.Document) && e.Version == 0 {
		e.Label = labelUnder(1)
	}
	return e.Write()
}

func issueBillAs(id string, version uint64, holder string) entry.Write {
	return labelled(entry.Write{Op: trade.OpIssueBill, Document: id, Version: version}, trade.Event{Holder: party(holder)})
}

func issueCreditAs(id, beneficiary string) entry.Write {
	parties := trade.CreditParties{Beneficiary: party(beneficiary), Nominated: "bank3"}
	return labelled(entry.Write{Op: trade.OpIssueCredit, Document: id}, trade.Event{CreditParties: parties, Expiry: 5000, Cap: 9 * trade.Whole})
}

func enveloped(write entry.Write, envelope string) entry.Write {
	e := must(trade.ParseEvent(write))
	e.Envelope = []byte(envelope)
	return e.Write()
}

var sealedBill = sealedID("shipper1", "B")

func newInSealing() []entry.Write {
	issued := []trade.IssuedBill{{ID: sealedBill, Holder: party("bank1:x"), Label: labelUnder(1), Payees: []string{"x"}}}
	return []entry.Write{
		enveloped(issueBillAs(sealedBill, 0, "bank1:x"), "grants"), issueCreditAs(sealedID("bank1", "C"), "bank2"), trade.Replace(billAt(1), issued),
		trade.Transfer(sealedBill, 1, party("bank2")), present(creditID, "1", []trade.BillVersion{{ID: sealedBill, Version: 1}}),
		trade.Certify(billID, "c", trade.Claim{Version: 1, State: trade.Active, Holder: party("bank1"), Credit: sealedID("bank1", "C"), Drawing: "1"}),
		filed(trade.Pledge(sealedBill, 1), 0),
	}
}

func TestEverySealedFormWaitsForVersion6(t *testing.T) {
	w := newWorld()
	w.setVersion(5)
	for _, write := range newInSealing() {
		_ = w.expect(t, "not now apply-version", "bank1", write)
		if !trade.MayNameSealed(&write) {
			t.Errorf("%s passes for a clear write", trade.Describe(write))
		}
	}
	w.play(t, line{saved, "bank1", trade.PutRecord(sealedBill, 0, []byte("v"), false)})
}

func TestAnIssuerWithANumberKeyIssuesOnlySealedNumbersUnderIt(t *testing.T) {
	w := newWorld()
	w.play(t, line{saved, "shipper1", issueBillAs(billID, 0, "bank1")}, line{"not now number-key", "shipper1", issueBillAs(sealedBill, 0, "bank1")})
	w.publishNumberKey("shipper1", 2)
	w.publishNumberKey("bank1", 1)
	w.play(t, line{"not now number-key", "shipper1", issueBillAs(sealedBill, 0, "bank1")})
	w.publishNumberKey("shipper1", 1)
	w.play(t, line{"refused malformed", "shipper1", trade.IssueBill(sealedBill, 0, trade.BillTerms{Holder: party("bank1")})},
		line{saved, "shipper1", issueBillAs(sealedBill, 0, "bank1")}, line{"earlier", "shipper1", issueBillAs(sealedBill, 0, "bank2")},
		line{"not now seals-numbers", "shipper1", issueBillAs("shipper1/NEW", 0, "bank1")},
		line{"not now seals-numbers", "bank1", issueCreditAs(creditID, "bank2")},
		line{"refused seals-numbers", "bank2", trade.Certify("shipper1/NEW", "c", trade.Claim{})},
		line{saved, "bank2", trade.Certify("shipper2/NEW", "c", trade.Claim{})})
	for _, id := range []string{billID, sealedBill} { // Either kind is issued again as it was.
		w.play(t, line{saved, "bank1", trade.Return(id, 1, trade.Restored{})},
			line{"refused malformed", "shipper1", trade.Event{Op: trade.OpIssueBill, Document: id, Version: 2, Holder: party("bank2"), Label: labelUnder(1)}.Write()},
			line{saved, "shipper1", issueBillAs(id, 2, "bank2")}, line{saved, "bank2", trade.Surrender(id, 3, true)})
	}
	fresh := func(key byte) []trade.IssuedBill {
		return []trade.IssuedBill{{ID: sealedID("shipper1", "N"), Holder: party("bank2"), Label: labelUnder(key)}}
	}
	w.play(t, line{"not now seals-numbers", "shipper1", trade.Replace(billAt(4), successors("bank2", "X"))},
		line{"not now number-key", "shipper1", trade.Replace(billAt(4), fresh(2))}, line{saved, "shipper1", trade.Replace(billAt(4), fresh(1))})
}

func TestNoFilingHoldsAClearNumberThatMayBeSealed(t *testing.T) {
	w := newWorld()
	w.play(t, line{saved, "shipper1", issueBillAs(billID, 0, "bank1")}, line{saved, "bank1", issueCreditAs(creditID, "bank2")})
	w.publishNumberKey("shipper1", 1)
	claim := trade.Claim{Version: 1, State: trade.Active, Holder: party("bank1"), Credit: "bank1/NEW", Drawing: "1"}
	unfiled := []line{
		{"not now seals-numbers", "shipper1", issueBillAs("shipper1/NEW", 0, "bank1")},
		{"not now seals-numbers", "shipper1", trade.Replace(billAt(1), successors("bank1", "X"))},
		{"not now seals-numbers", "bank1", trade.Certify("shipper1/NEW", "c", trade.Claim{})},
		{"not now not-found", "bank1", trade.Certify(billID, "c", claim)},
		{"not now not-found", "bank1", trade.Pledge("shipper1/NEW", 1)},
		{"not now not-found", "bank1", trade.Pledge("shipper2/NEW", 1)},
		{"not now not-found", "bank2", present(creditID, "1", []trade.BillVersion{{ID: "shipper1/NEW", Version: 1}})},
	}
	file := func(want, member string, write entry.Write) {
		t.Helper()
		w.play(t, line{want, member, trade.FileInstruction(member, 0, write)})
	}
	for _, l := range unfiled {
		file(l.want, l.who, l.write)
	}
	file(saved, "bank1", trade.Pledge(billID, 1))
	file(saved, "bank1", trade.Pledge(sealedBill, 1))
	file(saved, "bank1", trade.Certify("shipper2/NEW", "c", trade.Claim{}))
	file(saved, "shipper2", issueBillAs("shipper2/NEW", 0, "bank1"))
	w.setVersion(5)
	file(saved, "bank1", trade.Pledge("shipper2/NEW", 1))
}

func TestAnEnvelopeIsInNoRowAndMakesNoOtherWrite(t *testing.T) {
	w := newWorld()
	w.publishNumberKey("shipper1", 1)
	w.put(governance.Member{Name: "bank1", Keys: []governance.Key{{Number: 1}, {Number: 2}}})
	transfer, large := trade.Transfer(sealedBill, 1, party("bank2")), strings.Repeat("grants", 100)
	w.key = 1
	w.play(t, line{saved, "shipper1", enveloped(issueBillAs(sealedBill, 0, "bank1"), "grants")},
		line{"refused malformed", "bank1", enveloped(trade.Transfer(billID, 1, party("bank2")), "grants")},
		line{"refused malformed", "bank1", enveloped(transfer, strings.Repeat("x", trade.MaxEnvelopeSize+1))},
		line{"refused malformed", "bank1", filed(enveloped(transfer, "grants"), 0)},
		line{saved, "bank1", filed(transfer, 0)},
		line{"not now needs-approval", "bank1", enveloped(transfer, "grants")}, line{"not now needs-approval", "bank1", enveloped(transfer, large)})
	if with := enveloped(transfer, large); !trade.SameButForApproval(transfer, with) || !bytes.Equal(trade.AppendFiledKey(nil, "bank1", &with), trade.AppendFiledKey(nil, "bank1", &transfer)) {
		t.Error("an envelope makes it another write")
	}
	w.key = 2
	w.play(t, line{saved, "bank1", enveloped(approved(transfer, 1, 2, 1), "grants")})
	for key, row := range w.rows {
		if bytes.Contains(row, []byte("grants")) || bytes.Contains(row, []byte("box")) {
			t.Errorf("row %q holds a label or an envelope", key)
		}
	}
}

// spelled returns how a document has a customer.
func spelled(id, customer string) string {
	if trade.IsSealed(id) {
		return customer + "-in-" + id[len(id)-1:]
	}
	return customer
}

func TestOneCargoIsPaidForOnceWhicheverDocumentsAreSealed(t *testing.T) {
	for mix := range 16 {
		w, ids := newWorld(), []string{"shipper1/OLD", "bank1/FIRST", "bank2/SECOND", "shipper1/NEW"}
		for i, id := range ids {
			if mix>>i&1 == 1 || i == 3 && mix&1 == 1 {
				ids[i] = sealedID(trade.Issuer(id), string(rune('A'+i)))
			}
		}
		old, first, second, fresh := ids[0], ids[1], ids[2], ids[3]
		seller := func(id string) string { return "shipper2:" + spelled(id, "acme") }
		publish := func(id string) {
			if trade.IsSealed(id) {
				w.publishNumberKey(trade.Issuer(id), 1)
			}
		}
		named := func(id string) []trade.BillVersion { return []trade.BillVersion{{ID: id, Version: w.bill(id).Version}} }
		// paysAgain requires that the presentation or else the honour is refused.
		paysAgain := func(credit, bill, drawing string) {
			if err := w.apply("shipper2", present(credit, drawing, named(bill))); err == nil {
				w.play(t, line{"refused already-paid", trade.Issuer(credit), trade.HonourFor(credit, "h", drawing, named(bill), party(seller(bill)))},
					line{"refused not-party", trade.Issuer(credit), trade.HonourFor(credit, "h", drawing, named(bill), party("shipper2"))},
					line{"refused not-holder", trade.Issuer(credit), trade.HonourFor(credit, "h", drawing, named(bill), party("shipper2:other"))},
					line{"refused not-party", trade.Issuer(credit), trade.Honour(credit, "h", drawing, named(bill))},
					line{saved, "shipper2", trade.Withdraw(credit, "w", drawing, named(bill))})
			} else if outcome(err) != "refused already-paid" {
				t.Fatalf("mix %d: %v", mix, err)
			}
		}
		for _, id := range ids[:3] {
			publish(id)
		}
		w.play(t, line{saved, "shipper1", issueBillAs(old, 0, seller(old))}, line{saved, "bank1", issueCreditAs(first, seller(first))}, line{saved, "bank2", issueCreditAs(second, seller(second))})
		w.play(t, line{saved, "shipper2", present(first, "1", named(old))})
		w.play(t, line{saved, "bank3", trade.HonourFor(first, "h", "1", named(old), party(seller(old)))})
		w.play(t, line{"refused locked", "bank3", trade.Transfer(old, 3, party("bank2"))}, line{saved, "bank1", trade.Reimburse(first, "r", "1", named(old)...)},
			line{saved, "bank1", trade.Transfer(old, 4, party(seller(old)))})
		w.play(t, line{"refused already-paid", "shipper2", present(first, "2", named(old))})
		paysAgain(second, old, "1")

		publish(fresh)
		w.play(t, line{saved, "shipper2", trade.Surrender(old, w.bill(old).Version, true)})
		issued := []trade.IssuedBill{{ID: fresh, Holder: party(seller(fresh))}}
		if trade.IsSealed(fresh) {
			issued[0].Label = labelUnder(1)
			w.play(t, line{"refused already-paid", "shipper1", trade.Replace(named(old), issued)})
			issued[0].Payees = []string{spelled(fresh, "acme")}
		}
		w.play(t, line{saved, "shipper1", trade.Replace(named(old), issued)})
		w.play(t, line{"refused already-paid", "shipper2", present(first, "2", named(fresh))})
		paysAgain(second, fresh, "2")
	}
}

func TestClearBillsOfTwoCustomersAreNotMergedIntoASealedOne(t *testing.T) {
	w := newWorld()
	for _, customer := range []string{"A", "B"} {
		w.play(t, line{saved, "shipper1", issueBillAs("shipper1/"+customer, 0, "bank1:"+customer)}, line{saved, "bank1", trade.Surrender("shipper1/"+customer, 1, true)})
	}
	w.publishNumberKey("shipper1", 1)
	issued := []trade.IssuedBill{{ID: sealedBill, Holder: party("bank1:token"), Label: labelUnder(1)}}
	w.play(t, line{"refused not-holder", "shipper1", trade.Replace(append(at("A", 2), at("B", 2)...), issued)})
}

func TestASealedBillIsPresentedOnlyByTheBeneficiarysMember(t *testing.T) {
	w := newWorld()
	w.publishNumberKey("shipper1", 1)
	named := []trade.BillVersion{{ID: sealedBill, Version: 1}}
	w.play(t, line{saved, "bank1", issueCreditAs(creditID, "shipper2:acme")}, line{saved, "shipper1", issueBillAs(sealedBill, 0, "bank3:token")},
		line{"refused not-holder", "bank3", present(creditID, "1", named)}, line{saved, "bank3", trade.Transfer(sealedBill, 1, party("shipper2"))})
	named[0].Version++
	w.play(t, line{"refused not-holder", "shipper2", present(creditID, "1", named)})
}
