package trade_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

var nobody trade.Party

func honourFor(credit string, bills []trade.BillVersion) entry.Write {
	return trade.HonourFor(credit, "h", "1", bills, confirmed.Beneficiary)
}

func onBill(op entry.Op, version uint64, e trade.Event) entry.Write {
	e.Op, e.Document, e.Version = op, billID, version
	return e.Write()
}

func reimburse(version uint64) entry.Write {
	return trade.Reimburse(creditID, "r", "1", billAt(version)...)
}

func toConfirmer(bills ...trade.BillVersion) entry.Write {
	return trade.Event{Op: trade.OpReimburse, Document: creditID, Ref: "c", Drawing: "1", Bills: bills, ToConfirmer: true}.Write()
}

func keep(version uint64) entry.Write { return trade.Keep(creditID, "k", "1", billAt(version)) }

var (
	dispute      = trade.Dispute(creditID, "d", "1", commitment)
	withoutBills = trade.Event{Op: trade.OpReimburse, Document: creditID, Ref: "r", Drawing: "1", WithoutBills: true}.Write()
)

// honouredBill is at version 3. bank2, the nominated bank, has paid for it.
func honouredBill(t *testing.T, endorsee trade.Party) *world {
	w := confirmedCredit(t)
	w.play(t, line{saved, "shipper1", issueTo(0, party("shipper2"), endorsee)},
		line{saved, "shipper2", present(creditID, "1", billAt(1))},
		line{"not now apply-version", "bank2", trade.Honour(creditID, "h", "1", billAt(2))},
		line{"refused not-party", "bank2", trade.HonourFor(creditID, "h", "1", billAt(2), party("shipper2:other"))},
		line{saved, "bank2", honourFor(creditID, billAt(2))})
	return w
}

func (w *world) wantBill(t *testing.T, id, want string) {
	t.Helper()
	if b := w.bill(id); b.Summary() != "bill "+id+" is "+want {
		t.Fatalf("%s, want %s", b.Summary(), want)
	}
}

func (w *world) wantAwaited(t *testing.T, want ...string) {
	t.Helper()
	got := slices.DeleteFunc(slices.Clone(everyone), func(member string) bool {
		return !slices.Contains(w.list(trade.Awaiting, member), "drawing "+creditID+" 1")
	})
	if !slices.Equal(got, want) {
		t.Fatalf("the drawing awaits %v, want %v", got, want)
	}
}

func TestAnHonouredBillStaysLockedUntilTheIssuerReimburses(t *testing.T) {
	w := honouredBill(t, nobody)
	w.wantAwaited(t, "bank1", "bank2", "bank3")
	w.play(t, line{"refused locked", "bank2", trade.Transfer(billID, 3, party("bank3"))},
		line{"refused locked", "bank2", trade.Pledge(billID, 3)},
		line{"refused locked", "bank2", trade.Surrender(billID, 3, false)},
		line{"refused locked", "bank2", trade.Return(billID, 3, trade.Restored{Holder: party("shipper2")})},
		line{saved, "bank2", trade.Settle(creditID, "s", "1")},
		line{"not now wrong-bills", "bank1", trade.Reimburse(creditID, "r", "1")},
		line{"not now wrong-bills", "bank1", withoutBills},
		line{"refused wrong-bills", "bank1", reimburse(2)})
	w.wantAwaited(t, "bank1", "bank3")
	w.play(t, line{saved, "bank1", reimburse(3)})
	w.wantBill(t, billID, "active at version 4, held by bank1, to order, blank")
	w.wantAwaited(t)
	w.play(t, line{"refused not-holder", "bank2", keep(3)}, line{saved, "bank1", trade.Pledge(billID, 4)})
}

func TestTheIssuersOwnHonourLocksNothing(t *testing.T) {
	for _, write := range []entry.Write{trade.Honour(creditID, "h", "1", billAt(2)), honourFor(creditID, billAt(2))} {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper1", issueTo(0, party("shipper2"), nobody)}, line{saved, "shipper2", present(creditID, "1", billAt(1))}, line{saved, "bank1", write})
		w.wantBill(t, billID, "active at version 3, held by bank1, to order, blank")
	}
}

func TestBillsAndTitlePassThroughTheConfirmerToTheIssuer(t *testing.T) {
	w := honouredBill(t, party("bank2"))
	w.play(t, line{"not now wrong-bills", "bank1", reimburse(4)}, line{"not now wrong-state", "bank1", toConfirmer(billAt(4)...)}, line{saved, "bank3", reimburse(3)})
	w.wantBill(t, billID, "active at version 4, held by bank3, to the order of bank3, and locked by drawing 1 of credit bank1/LC-1")
	w.wantAwaited(t, "bank1", "bank2")
	w.play(t, line{"refused owes-confirmer", "bank1", reimburse(3)}, line{"refused owes-confirmer", "bank1", reimburse(4)},
		line{"refused wrong-bills", "bank1", toConfirmer(billAt(3)...)}, line{saved, "bank1", toConfirmer(billAt(4)...)})
	w.wantBill(t, billID, "active at version 5, held by bank1, to the order of bank1")
}

func TestOnlyAnOpenEndorsementToTheBankItselfPasses(t *testing.T) {
	for want, endorsement := range map[string]trade.Endorsement{
		"endorsed to bank2 by name": {Endorsee: party("bank2"), Named: true},
		"to the order of bank2:a":   {Endorsee: party("bank2:a")},
		"to the order of shipper2":  {Endorsee: party("shipper2")},
	} {
		w := confirmedCredit(t)
		w.play(t, line{saved, "shipper1", issueTo(0, party("shipper2"), nobody)}, line{saved, "shipper2", trade.Endorse(billID, 1, endorsement)},
			line{saved, "shipper2", present(creditID, "1", billAt(2))}, line{saved, "bank2", honourFor(creditID, billAt(3))}, line{saved, "bank1", reimburse(4)})
		w.wantBill(t, billID, "active at version 5, held by bank1, "+want)
	}
}

func TestAfterADisputeOnlyOneOfKeepAndReimburseWins(t *testing.T) {
	disputed := func() *world {
		w := honouredBill(t, nobody)
		w.play(t, line{"not now not-disputed", "bank2", keep(3)}, line{saved, "bank3", dispute}, line{"not now not-disputed", "bank2", keep(3)},
			line{saved, "bank1", dispute}, line{"not now not-holder", "bank3", keep(3)}, line{"refused not-holder", "bank1", keep(3)})
		w.wantAwaited(t, "bank2")
		return w
	}
	disputed().play(t, line{saved, "bank1", reimburse(3)}, line{"refused not-holder", "bank2", keep(3)})

	w := disputed()
	w.play(t, line{saved, "bank2", keep(3)}, line{"refused bills-kept", "bank1", reimburse(3)}, line{"refused bills-kept", "bank1", trade.Reimburse(creditID, "r", "1")},
		line{saved, "bank2", trade.Transfer(billID, 4, party("bank3"))}, line{saved, "bank1", withoutBills})
	w.wantBill(t, billID, "active at version 5, held by bank3, to order, blank")
}

func TestUnderSilenceKeepWaitsFourteenDaysThoughTheCreditCloses(t *testing.T) {
	w := honouredBill(t, nobody)
	w.time += entry.Time(trade.KeepTime.Milliseconds())
	w.play(t, line{saved, "bank1", trade.Close(creditID, 2)}, line{"not now not-disputed", "bank2", keep(3)})
	w.time++
	w.play(t, line{saved, "bank2", keep(3)})
	w.wantBill(t, billID, "active at version 4, held by bank2, to order, blank")
}

func TestABankThatSucceedsTheIssuerKeepsAtOnce(t *testing.T) {
	w := honouredBill(t, nobody)
	w.succeed("bank1", "bank2")
	w.play(t, line{"refused same-party", "bank2", inNameOf("bank1", reimburse(3))}, line{saved, "bank2", keep(3)})
}

func TestTheBankThatHonouredIsRepaidOnce(t *testing.T) {
	plain := trade.Reimburse(creditID, "r", "1")
	withNoBills := func(version int) *world {
		w := confirmedCredit(t)
		w.setVersion(version)
		w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank2", trade.Honour(creditID, "h", "1", nil)})
		return w
	}
	honouredBill(t, nobody).play(t, line{saved, "bank1", reimburse(3)}, line{"refused wrong-state", "bank3", plain}, line{"refused wrong-state", "bank3", withoutBills})
	honouredBill(t, nobody).play(t, line{saved, "bank1", dispute}, line{saved, "bank2", keep(3)}, line{saved, "bank3", withoutBills}, line{"refused owes-confirmer", "bank1", withoutBills})
	withNoBills(6).play(t, line{saved, "bank1", plain}, line{"refused wrong-state", "bank3", plain})
	withNoBills(6).play(t, line{"refused same-party", "bank3", toConfirmer()}, line{saved, "bank3", plain}, line{"refused owes-confirmer", "bank1", plain}, line{saved, "bank1", toConfirmer()})
	withNoBills(5).play(t, line{saved, "bank1", plain}, line{saved, "bank3", plain})
	withNoBills(5).play(t, line{saved, "bank3", plain}, line{saved, "bank1", plain})
}

func TestVersion5RepaysTheBankThatHonouredTwice(t *testing.T) {
	w, plain := confirmedCredit(t), trade.Reimburse(creditID, "r", "1")
	w.setVersion(5)
	w.play(t, line{saved, "shipper2", present(creditID, "1", nil)}, line{saved, "bank2", trade.Honour(creditID, "h", "1", nil)}, line{saved, "bank1", plain})
	known.Bug(t, "repaid-twice-under-version-5", func() error {
		before := w.position
		if w.play(t, line{saved, "bank3", plain}); w.position > before {
			return known.Symptom("the confirmer has reimbursed after the issuer")
		}
		return nil
	})
}

func TestTheIssuerAnswersTheConfirmerWhoeverHasSucceededTheNominatedBank(t *testing.T) {
	after := func(leaver, successor string) *world {
		w := honouredBill(t, nobody)
		w.play(t, line{saved, "bank3", reimburse(3)})
		w.succeed(leaver, successor)
		return w
	}
	repay := toConfirmer(billAt(4)...)
	after("bank2", "bank1").play(t, line{"not now not-disputed", "bank3", keep(4)}, line{saved, "bank1", dispute}, line{saved, "bank1", repay})
	after("bank1", "bank2").play(t, line{"not now not-disputed", "bank3", keep(4)}, line{saved, "bank2", inNameOf("bank1", repay)})
	after("bank3", "bank1").play(t, line{"not now same-party", "bank1", repay}, line{saved, "bank1", inNameOf("bank3", keep(4))})
}

func TestADrawingHonouredUnderVersion5FinishesAsBefore(t *testing.T) {
	w := confirmedCredit(t)
	w.setVersion(5)
	w.play(t, line{saved, "shipper1", issueTo(0, party("shipper2"), nobody)}, line{saved, "shipper2", present(creditID, "1", billAt(1))},
		line{saved, "bank2", trade.Honour(creditID, "h", "1", billAt(2))})
	w.setVersion(6)
	w.play(t, line{"refused not-holder", "bank2", keep(3)}, line{"refused wrong-bills", "bank1", reimburse(3)},
		line{saved, "bank2", trade.Transfer(billID, 3, party("bank3"))}, line{saved, "bank1", trade.Reimburse(creditID, "r", "1")})
}

func successors(holder string, numbers ...string) (bills []trade.IssuedBill) {
	for i, number := range numbers {
		bills = append(bills, trade.IssuedBill{ID: "shipper1/" + number, Commitment: trade.Commitment{byte(i + 1)}, Holder: party(holder)})
	}
	return bills
}

func at(number string, version uint64) []trade.BillVersion {
	return []trade.BillVersion{{ID: "shipper1/" + number, Version: version}}
}

func TestNoPartOfAPaidBillPaysThatBeneficiaryAgain(t *testing.T) {
	const other, resale = "bank2/LC-2", "bank2/LC-3"
	for _, accepted := range []bool{false, true} {
		w := honouredBill(t, nobody)
		w.play(t, line{saved, "bank1", reimburse(3)}, line{saved, "bank1", trade.Transfer(billID, 4, party("shipper2"))}, line{saved, "shipper2", trade.Surrender(billID, 5, true)},
			line{saved, "bank2", trade.IssueCredit(other, trade.CreditParties{Beneficiary: party("shipper2")}, lasting)},
			line{saved, "bank2", trade.IssueCredit(resale, trade.CreditParties{Beneficiary: party("bank1:a")}, lasting)})
		if accepted {
			w.play(t, line{saved, "shipper1", trade.AcceptSurrender(billID, 6, "shipper2")})
		}
		w.play(t, line{saved, "shipper1", trade.Replace(billAt(w.bill(billID).Version), successors("shipper2", "X", "Y"))})
		for _, part := range []string{"X", "Y"} {
			w.play(t, line{"refused already-paid", "shipper2", present(creditID, "2", at(part, 1))}, line{"refused already-paid", "shipper2", present(other, "2", at(part, 1))})
		}
		w.play(t, line{saved, "shipper2", trade.Transfer("shipper1/X", 1, party("bank1:a"))}, line{saved, "bank1", present(resale, "1", at("X", 2))})
	}
}

// surrendered returns a world in which some bills are at version 2, and surrendered for amendment by bank1.
func surrendered(t *testing.T, numbers ...string) (w *world, bills []trade.BillVersion) {
	w = newWorld()
	for _, number := range numbers {
		id := "shipper1/" + number
		w.play(t, line{saved, "shipper1", trade.IssueBill(id, 0, trade.BillTerms{Holder: party("bank1")})}, line{saved, "bank1", trade.Surrender(id, 1, true)})
		bills = append(bills, at(number, 2)...)
	}
	return w, bills
}

func TestAMergeChangesAllItsBillsOrNone(t *testing.T) {
	w, old := surrendered(t, "A", "B")
	merged := successors("bank1", "M")
	w.play(t, line{saved, "shipper1", issueTo(0, party("bank1"), nobody)}, line{saved, "bank1", trade.Pledge(billID, 1)},
		line{"refused wrong-state", "shipper1", trade.Replace(slices.Concat(old, billAt(2)), merged)},
		line{"refused conflict", "shipper1", trade.Replace(slices.Concat(old, billAt(1)), merged)},
		line{"not now future-version", "shipper1", trade.Replace(slices.Concat(old, billAt(3)), merged)},
		line{saved, "bank1", trade.Release(billID, 2, party("bank1:a"))}, line{saved, "bank1", trade.Surrender(billID, 3, true)},
		line{"refused not-holder", "shipper1", trade.Replace(slices.Concat(old, billAt(4)), merged)},
		line{"refused not-holder", "shipper1", trade.Replace(old, successors("bank2", "M"))},
		line{"refused exists", "shipper1", trade.Replace(old, successors("bank1", "BL-1", "M"))},
		line{"refused malformed", "shipper1", trade.Replace(old, successors("bank1", "B"))},
		line{"refused malformed", "shipper1", trade.Replace(old, nil)},
		line{"refused not-issuer", "shipper2", trade.Replace(old, merged)})
	w.wantBill(t, "shipper1/A", "surrendered-for-amendment at version 2, held by bank1, to order, blank")
	w.play(t, line{saved, "shipper1", trade.Replace(old, merged)})
	w.wantBill(t, "shipper1/B", "replaced at version 3, held by bank1, to order, blank")
	w.wantBill(t, "shipper1/M", "active at version 1, held by bank1, to order, blank")
	if held := w.list(trade.Held, "bank1"); !slices.Equal(held, []string{"bill " + billID, "bill shipper1/M"}) {
		t.Errorf("bank1 holds %v", held)
	}
}

func TestAReplacedNumberIsEndedForGood(t *testing.T) {
	w, old := surrendered(t, "BL-1")
	replace := trade.Replace(old, successors("bank1", "X"))
	w.play(t, line{saved, "shipper1", replace}, line{"earlier", "shipper1", replace},
		line{"refused exists", "shipper1", issueTo(3, party("bank1"), nobody)},
		line{"refused wrong-state", "shipper1", trade.RejectSurrender(billID, 3, "bank1")},
		line{"refused wrong-state", "shipper1", trade.Replace(billAt(3), successors("bank1", "Y"))},
		line{"refused not-returnable", "bank1", trade.Return("shipper1/X", 1, trade.Restored{})})
}

func TestACarrierThatHasLeftReplacesNothing(t *testing.T) {
	w, old := surrendered(t, "A")
	w.setMember("shipper1", true)
	w.play(t, line{"refused member-left", "shipper1", trade.Replace(old, successors("bank1", "X"))})
}

func TestAReplacementNamesAtMost100Bills(t *testing.T) {
	var numbers []string
	for i := range trade.MaxBills {
		numbers = append(numbers, fmt.Sprintf("%0*d", trade.MaxNumberLength, i))
	}
	w, old := surrendered(t, "A")
	w.play(t, line{"refused malformed", "shipper1", trade.Replace(old, successors("bank1", numbers...))},
		line{saved, "shipper1", trade.Replace(old, successors("bank1", numbers[1:]...))})
}

func TestAMergeCarriesAtMost64Payments(t *testing.T) {
	w := newWorld()
	var old []trade.BillVersion
	for i := range trade.MaxPayments + 1 {
		bill, credit := at(fmt.Sprint(i), 1), fmt.Sprint("bank1/", i)
		w.play(t, line{saved, "bank1", trade.IssueCredit(credit, trade.CreditParties{Beneficiary: party("shipper2")}, lasting)},
			line{saved, "shipper1", trade.IssueBill(bill[0].ID, 0, trade.BillTerms{Holder: party("shipper2")})}, line{saved, "shipper2", present(credit, "1", bill)},
			line{saved, "bank1", honourFor(credit, at(fmt.Sprint(i), 2))}, line{saved, "bank1", trade.Surrender(bill[0].ID, 3, true)})
		old = append(old, at(fmt.Sprint(i), 4)...)
	}
	w.play(t, line{"refused already-paid", "shipper1", trade.Replace(old, successors("bank1", "M"))}, line{saved, "shipper1", trade.Replace(old[1:], successors("bank1", "M"))})
	if paid := w.bill("shipper1/M").Paid; len(paid) != trade.MaxPayments {
		t.Errorf("the merged bill has %d payments", len(paid))
	}
}

func TestATransferToAnUnknownCustomerComesBack(t *testing.T) {
	w, back := newWorld(), trade.Restored{Holder: party("shipper2:a"), Endorsee: party("bank3")}
	w.play(t, line{saved, "shipper1", issueTo(0, back.Holder, back.Endorsee)}, line{saved, "shipper2", trade.Transfer(billID, 1, party("bank1:unknown"))},
		line{saved, "insurer1", trade.NoteBill(billID, "n", commitment)},
		line{"refused not-holder", "shipper2", trade.Return(billID, 2, back)},
		line{"refused wrong-state", "bank1", trade.Return(billID, 2, trade.Restored{})},
		line{"refused wrong-state", "bank1", trade.Return(billID, 2, trade.Restored{Holder: back.Holder})})
	w.setMember("shipper2", true)
	w.play(t, line{saved, "bank1", trade.Return(billID, 2, back)}, line{"refused not-returnable", "shipper2", trade.Return(billID, 3, trade.Restored{Holder: party("bank1:unknown")})})
	w.wantBill(t, billID, "active at version 3, held by shipper2:a, to the order of bank3")
}

func TestANamedEndorsementThatMovedTheBillIsUndone(t *testing.T) {
	w, owner := newWorld(), party("shipper2")
	w.play(t, line{saved, "shipper1", issueTo(0, owner, owner)},
		line{saved, "shipper2", trade.Endorse(billID, 1, trade.Endorsement{Endorsee: party("bank1"), Named: true, Holder: party("bank1")})},
		line{saved, "bank1", trade.Return(billID, 2, trade.Restored{Holder: owner, Endorsee: owner})})
	w.wantBill(t, billID, "active at version 3, held by shipper2, to the order of shipper2")
}

func TestAReturnEndsNoOtherMembersTitle(t *testing.T) {
	w, owner, bank := newWorld(), party("shipper2"), party("bank1")
	w.play(t, line{saved, "shipper1", issueTo(0, owner, owner)},
		line{saved, "shipper2", trade.Endorse(billID, 1, trade.Endorsement{Endorsee: bank, Holder: party("bank2")})},
		line{"refused not-returnable", "bank2", trade.Return(billID, 2, trade.Restored{Holder: owner, Endorsee: owner})},
		line{saved, "bank2", trade.Transfer(billID, 2, party("bank3"))}, line{saved, "bank3", trade.Return(billID, 3, trade.Restored{Holder: party("bank2"), Endorsee: bank})})
	w.wantBill(t, billID, "active at version 4, held by bank2, to the order of bank1")
	for _, straight := range []bool{false, true} {
		newWorld().play(t, line{saved, "shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Straight: straight, Holder: owner, Endorsee: bank})},
			line{"refused not-returnable", "shipper2", trade.Return(billID, 1, trade.Restored{})})
	}
}

func TestOnlyTheNextActIsAReturn(t *testing.T) {
	back := trade.Restored{Holder: party("shipper2")}
	for _, acts := range [][]line{
		{{saved, "bank1", trade.Pledge(billID, 2)}, {saved, "bank1", trade.Release(billID, 3, nobody)}},
		{{saved, "bank1", trade.Transfer(billID, 2, party("bank1:a"))}},
		{{saved, "bank1", trade.Surrender(billID, 2, false)}, {saved, "shipper1", trade.RejectSurrender(billID, 3, "bank1")}},
		{{saved, "bank1", present(creditID, "1", billAt(2))}, {saved, "bank1", trade.Withdraw(creditID, "w", "1", billAt(3))}},
		{
			{saved, "bank1", onBill(trade.OpOffer, 2, trade.Event{Offer: trade.OfferTerms{To: party("bank2")}, LapseMillis: 9})},
			{saved, "bank2", onBill(trade.OpTake, 3, trade.Event{Holder: party("bank2")})},
		},
	} {
		w := newWorld()
		w.play(t, line{saved, "bank1", trade.IssueCredit(creditID, trade.CreditParties{Beneficiary: party("bank1")}, lasting)},
			line{saved, "shipper1", issueTo(0, back.Holder, nobody)}, line{saved, "shipper2", trade.Transfer(billID, 1, party("bank1"))})
		w.play(t, acts...)
		b := w.bill(billID)
		w.play(t, line{"refused not-returnable", b.Holder.Member, trade.Return(billID, b.Version, back)})
	}
}

func TestAHolderReturnsAMisIssue(t *testing.T) {
	w := newWorld()
	w.play(t, line{saved, "shipper1", issueTo(0, party("bank1"), party("bank1:a"))}, line{saved, "bank1", trade.Return(billID, 1, trade.Restored{})})
	w.wantBill(t, billID, "void at version 2, held by shipper1, to order, blank")
	w.play(t, line{saved, "shipper1", issueTo(2, party("bank3"), nobody)}, line{saved, "bank3", trade.Return(billID, 3, trade.Restored{})},
		line{saved, "shipper1", issueTo(4, party("shipper2"), nobody)}, line{saved, "shipper2", trade.Surrender(billID, 5, true)},
		line{saved, "shipper1", trade.AcceptSurrender(billID, 6, "shipper2")}, line{"refused not-holder", "shipper1", issueTo(7, party("bank3"), nobody)},
		line{saved, "shipper1", issueTo(7, party("shipper2"), nobody)}, line{"refused not-returnable", "shipper2", trade.Return(billID, 8, trade.Restored{})})
}

func acceptAs(version uint64, outcome trade.BillState) entry.Write {
	return trade.Event{Op: trade.OpAcceptSurrender, Document: billID, Version: version, Surrenderer: "bank1", Outcome: outcome}.Write()
}

func TestAnAcceptanceSaysWhatItMakesOfTheBill(t *testing.T) {
	w, _ := surrendered(t, "BL-1")
	w.play(t, line{"refused wrong-state", "shipper1", acceptAs(2, trade.Accomplished)}, line{"refused malformed", "shipper1", acceptAs(2, trade.Active)},
		line{saved, "shipper1", acceptAs(2, trade.Void)})
	if got := trade.Describe(acceptAs(2, trade.Void)); got != "accept the surrender of bill shipper1/BL-1 by bank1, which makes it void" {
		t.Error(got)
	}
}

func newInVersion6() []entry.Write {
	return []entry.Write{
		honourFor(creditID, billAt(2)), reimburse(3), withoutBills, toConfirmer(), keep(3), acceptAs(9, trade.Void),
		trade.Replace(billAt(9), successors("bank1", "X", "Y")), trade.Return(billID, 9, trade.Restored{Holder: party("bank2")}),
		trade.Certify(billID, "c", trade.Claim{Version: 9, State: trade.Replaced, Holder: party("bank1")}),
	}
}

// A release that has only version 5 cannot parse these, so no entry may hold one, even as an instruction.
func TestVersion5NeitherSavesNorFilesTheNewForms(t *testing.T) {
	w := worldAfter(t, 10)
	w.setVersion(5)
	for _, write := range newInVersion6() {
		w.play(t, line{"not now apply-version", "bank1", write}, line{"not now apply-version", "bank1", filed(write, 0)})
	}
}

func TestDualControlCoversTheNewEvents(t *testing.T) {
	for _, demand := range []string{"bill.issue", "bill.accept", "bill.replace", "bill.transfer", "bill.return"} {
		w, old := surrendered(t, "A")
		w.play(t, line{saved, "shipper1", issueTo(0, party("shipper1"), nobody)})
		w.put(governance.Member{Name: "shipper1", Controls: &governance.Controls{NeedsApproval: governance.Events{demand}}, Keys: []governance.Key{{Number: 1}, {Number: 2}}})
		covered, free := trade.Replace(old, successors("bank1", "X")), trade.Return(billID, 1, trade.Restored{})
		if demand == "bill.transfer" || demand == "bill.return" {
			covered, free = free, covered
		}
		w.key = 1
		w.play(t, line{"not now needs-approval", "shipper1", covered}, line{saved, "shipper1", free}, line{saved, "shipper1", trade.FileInstruction("shipper1", 0, covered)})
		w.key = 2
		w.play(t, line{saved, "shipper1", approved(covered, 1, 2, 1)})
	}
}

func TestAFiledReimbursementNeedsApprovalAfterItsBillsHaveMoved(t *testing.T) {
	honouredBill(t, nobody).play(t, line{saved, "bank1", filed(toConfirmer(billAt(3)...), 0)}, line{saved, "bank3", reimburse(3)},
		line{"not now needs-approval", "bank1", toConfirmer(billAt(4)...)})
	honouredBill(t, nobody).play(t, line{saved, "bank3", trade.FileInstruction("bank3", 0, reimburse(3))}, line{saved, "bank1", reimburse(3)},
		line{"refused wrong-state", "bank3", trade.Reimburse(creditID, "r", "1")})
}
