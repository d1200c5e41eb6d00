package trade_test

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// The keys of bank1 in a controlled world.
const (
	anyKey uint32 = 1 + iota // has no limits
	clerk
	checker
	notary
)

const controlledBill = "shipper1/C"

// controlled returns a world in which bank1 holds a bill, and demands approval of some events.
func controlled(t *testing.T, demanded ...string) *world {
	w := newWorld()
	w.setVersion(4)
	w.put(governance.Member{Name: "bank1", Controls: &governance.Controls{NeedsApproval: demanded}, Keys: []governance.Key{
		{Number: anyKey},
		{Number: clerk, Limits: &governance.Limits{Writes: governance.Events{"bill", "record"}}},
		{Number: checker, Limits: &governance.Limits{Approves: governance.Events{"bill.transfer", "record"}}},
		{Number: notary, Limits: &governance.Limits{Writes: governance.Events{"bill.note", "bill.endorse"}}},
	}})
	w.want(t, "saved", "shipper1", trade.IssueBill(controlledBill, 0, trade.BillTerms{Holder: party("bank1")}))
	return w
}

func (w *world) want(t *testing.T, want, member string, write entry.Write) {
	t.Helper()
	_ = w.expect(t, want, member, write)
}

func (w *world) signs(t *testing.T, key uint32, want string, write entry.Write) {
	t.Helper()
	w.key = key
	w.want(t, want, "bank1", write)
}

func (w *world) editKey(number uint32, edit func(*governance.Key)) {
	member, _ := w.roster.Member("bank1")
	edit(&member.Keys[number-anyKey])
	w.put(member)
}

func approved(write entry.Write, filedBy, approvedBy uint32, version uint64) entry.Write {
	e := must(trade.ParseEvent(write))
	e.Approval = &trade.Approval{FiledBy: filedBy, ApprovedBy: approvedBy, Version: version}
	return e.Write()
}

func filed(write entry.Write, version uint64) entry.Write {
	return trade.FileInstruction("bank1", version, write)
}

func TestKeyWritesOnlyItsEvents(t *testing.T) {
	w := controlled(t)
	transfer := trade.Transfer(controlledBill, 2, party("bank2"))
	w.signs(t, notary, "saved", trade.NoteBill(controlledBill, "n", trade.Commitment{1}))
	w.signs(t, notary, "not now not-permitted", trade.Endorse(controlledBill, 1, trade.Endorsement{Holder: party("bank2")}))
	w.signs(t, notary, "saved", trade.Endorse(controlledBill, 1, trade.Endorsement{}))
	w.signs(t, notary, "not now not-permitted", trade.AppendRecord("k", "r", nil, false))
	w.signs(t, notary, "not now not-permitted", transfer)
	w.signs(t, notary, "not now not-permitted", filed(transfer, 0))
	w.signs(t, checker, "not now not-permitted", transfer)
	w.signs(t, clerk, "saved", filed(transfer, 0))
	w.signs(t, notary, "not now not-permitted", approved(transfer, clerk, notary, 1))
	w.signs(t, clerk, "saved", transfer)
	w.signs(t, notary, "earlier", transfer)
}

func TestApprovalTakesTwoFitKeysAndServesOnce(t *testing.T) {
	w := controlled(t, "bill.transfer")
	transfer, other := trade.Transfer(controlledBill, 1, party("bank2")), trade.Transfer(controlledBill, 1, party("bank2:thief"))
	id := filed(transfer, 0).Document
	w.signs(t, anyKey, "not now needs-approval", transfer)
	w.signs(t, clerk, "not now unknown-member", trade.Transfer(controlledBill, 1, party("nobody")))
	w.signs(t, checker, "not now not-found", approved(transfer, clerk, checker, 1))
	w.signs(t, anyKey, "saved", filed(transfer, 0))
	if got := w.list(trade.Unapproved, "bank1"); len(got) != 1 || got[0] != "instruction "+id || w.bill(controlledBill).Version != 1 {
		t.Fatalf("after the filing, the list is %v and %v", got, w.bill(controlledBill))
	}
	w.signs(t, anyKey, "not now needs-approval", transfer)
	w.signs(t, anyKey, "refused same-key", approved(transfer, anyKey, anyKey, 1))
	w.signs(t, anyKey, "not now not-permitted", approved(transfer, anyKey, checker, 1))
	w.signs(t, anyKey, "refused wrong-state", approved(transfer, clerk, anyKey, 1))
	w.signs(t, clerk, "not now not-permitted", approved(transfer, anyKey, clerk, 1))
	w.signs(t, checker, "not now not-found", approved(other, anyKey, checker, 1))
	w.signs(t, checker, "not now future-version", approved(transfer, anyKey, checker, 2))
	w.want(t, "refused not-issuer", "bank2", trade.CancelInstruction(id, 1))
	w.want(t, "refused not-issuer", "bank2", filed(other, 0))
	w.signs(t, checker, "saved", approved(transfer, anyKey, checker, 1))
	if got := w.list(trade.Unapproved, "bank1"); len(got) != 0 || w.bill(controlledBill).Holder != party("bank2") {
		t.Fatalf("after the approval, the list is %v and %v", got, w.bill(controlledBill))
	}
	w.want(t, "saved", "bank2", trade.Transfer(controlledBill, 2, party("bank1")))
	w.signs(t, checker, "earlier", approved(transfer, anyKey, checker, 1))
	w.signs(t, checker, "not now not-found", approved(trade.Transfer(controlledBill, 3, party("bank2")), anyKey, checker, 1))
	w.signs(t, clerk, "refused wrong-state", filed(transfer, 2))
	w.signs(t, clerk, "refused wrong-state", trade.CancelInstruction(id, 2))
}

func TestDemandForTransfersCoversEveryWayToPartWithABill(t *testing.T) {
	w := controlled(t, "bill.transfer")
	w.want(t, "saved", "bank2", trade.IssueCredit("bank2/L", trade.CreditParties{Beneficiary: party("bank1")}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole}))
	for _, write := range []entry.Write{
		trade.Endorse(controlledBill, 1, trade.Endorsement{Holder: party("bank2")}),
		trade.Present("bank2/L", "p", trade.Presentation{Drawing: "1", Share: 1, Bills: []trade.BillVersion{{ID: controlledBill, Version: 1}}}),
	} {
		w.signs(t, anyKey, "not now needs-approval", write)
	}
	w.signs(t, anyKey, "saved", trade.Pledge(controlledBill, 1))
	release := trade.Release(controlledBill, 2, party("bank2"))
	w.signs(t, anyKey, "not now needs-approval", release)
	w.signs(t, anyKey, "saved", filed(release, 0))
	w.signs(t, checker, "saved", approved(release, anyKey, checker, 1))
}

func TestInstructionEndsWithItsKeyOrACancellation(t *testing.T) {
	w := controlled(t, "all")
	put := trade.AppendRecord("k", "r", make([]byte, trade.MaxValueSize), false)
	id := filed(put, 0).Document
	w.signs(t, clerk, "saved", filed(put, 0))
	w.signs(t, notary, "not now not-permitted", trade.CancelInstruction(id, 1))
	w.signs(t, checker, "saved", trade.CancelInstruction(id, 1))
	w.signs(t, checker, "refused conflict", approved(put, clerk, checker, 1))
	w.signs(t, checker, "refused wrong-state", approved(put, clerk, checker, 2))
	w.signs(t, clerk, "earlier", filed(put, 0))
	w.signs(t, clerk, "saved", filed(put, 2))
	w.editKey(clerk, func(k *governance.Key) { k.Limits = new(governance.Limits) })
	w.signs(t, checker, "not now not-permitted", approved(put, clerk, checker, 3))
	w.editKey(clerk, func(k *governance.Key) { k.Limits, k.Revoked = nil, true })
	w.signs(t, checker, "refused filer-revoked", approved(put, clerk, checker, 3))
	w.signs(t, anyKey, "saved", filed(put, 3))
	w.signs(t, checker, "saved", approved(put, anyKey, checker, 4))
}

func TestControlsFollowTheSigner(t *testing.T) {
	w := controlled(t, "bill.transfer")
	w.want(t, "saved", "shipper1", trade.IssueBill("shipper1/D", 0, trade.BillTerms{Holder: party("bank2")}))
	w.succeed("bank2", "bank1")
	inherited := trade.Event{Op: trade.OpTransfer, Document: "shipper1/D", Version: 1, Holder: party("shipper1"), For: "bank2"}.Write()
	w.signs(t, clerk, "not now needs-approval", inherited)
	w.signs(t, clerk, "saved", filed(inherited, 0))
	w.signs(t, checker, "saved", approved(inherited, clerk, checker, 1))

	leaver, _ := w.roster.Member("bank1")
	leaver.Left = true
	w.put(leaver)
	own := trade.Transfer(controlledBill, 1, party("shipper1"))
	w.signs(t, clerk, "not now needs-approval", own)
	w.signs(t, clerk, "saved", filed(own, 0))
	w.signs(t, checker, "saved", approved(own, clerk, checker, 1))

	// A member without controls cannot make its receipt tell of an approval either.
	w.want(t, "not now not-found", "shipper1", approved(trade.Transfer(controlledBill, 2, party("shipper2")), clerk, checker, 1))
}

func TestInstructionsAreWellFormedAndNeedVersion4(t *testing.T) {
	w := controlled(t)
	transfer := trade.Transfer(controlledBill, 1, party("bank2"))
	misnamed := filed(transfer, 0)
	misnamed.Document = "bank1/AAAAAAAAAAAAAAAA"
	for _, write := range []entry.Write{
		misnamed, filed(filed(transfer, 0), 0), filed(approved(transfer, clerk, checker, 1), 0), filed(governance.RevokeKey(2), 0), {Op: trade.OpApprove, Document: misnamed.Document},
	} {
		w.signs(t, anyKey, "refused malformed", write)
	}
	for version := 1; version < 4; version++ {
		w.setVersion(version)
		w.signs(t, anyKey, "not now apply-version", filed(transfer, 0))
		w.signs(t, anyKey, "not now apply-version", approved(transfer, clerk, anyKey, 1))
	}
	if trade.CheckEvents(governance.Events{"all", "credit", "bill.transfer"}) != nil || trade.CheckEvents(governance.Events{"bill.tranfser"}) == nil {
		t.Error("the names of events are not checked")
	}
}
