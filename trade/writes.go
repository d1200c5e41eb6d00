package trade

import (
	"slices"

	"tidewater.example/tidewater/entry"
)

// The constructors take ids in their one spelling (see ID). A document's version is the number of
// versioned events that it has had: 0 before its issue, and 1 after.

// BillTerms is what a carrier says when it issues a bill.
type BillTerms struct {
	Commitment Commitment
	Straight   bool // not to order
	Holder     Party
	Endorsee   Party // the consignee of a straight bill; nobody for blank
}

// IssueBill issues a bill at version 0, or again at the version at which it became void.
func IssueBill(id string, version uint64, t BillTerms) entry.Write {
	return Event{Op: OpIssueBill, Document: id, Version: version, Commitment: t.Commitment, Straight: t.Straight, Holder: t.Holder, Endorsee: t.Endorsee}.Write()
}

// Transfer gives a bill to a new holder.
func Transfer(id string, version uint64, to Party) entry.Write {
	return Event{Op: OpTransfer, Document: id, Version: version, Holder: to}.Write()
}

// Endorsement passes the title to a bill. The zero Endorsement is one in blank.
type Endorsement struct {
	Endorsee Party
	Named    bool  // to the endorsee alone, not to its order: this ends the chain
	Holder   Party // if not nobody, the bill is also transferred
}

// Endorse endorses a to-order bill.
func Endorse(id string, version uint64, e Endorsement) entry.Write {
	return Event{Op: OpEndorse, Document: id, Version: version, Endorsee: e.Endorsee, Named: e.Named, Holder: e.Holder}.Write()
}

// Pledge pledges a bill to the bank that holds it.
func Pledge(id string, version uint64) entry.Write {
	return Event{Op: OpPledge, Document: id, Version: version}.Write()
}

// Release ends a pledge and, unless to is nobody, transfers the bill.
func Release(id string, version uint64, to Party) entry.Write {
	return Event{Op: OpRelease, Document: id, Version: version, Holder: to}.Write()
}

// Surrender hands a bill back to its carrier, for delivery or for amendment.
func Surrender(id string, version uint64, forAmendment bool) entry.Write {
	return Event{Op: OpSurrender, Document: id, Version: version, ForAmendment: forAmendment}.Write()
}

// AcceptSurrender makes a surrendered bill accomplished, or void. It names the member that holds the
// bill, so that the entry alone shows whom it concerns.
func AcceptSurrender(id string, version uint64, holder string) entry.Write {
	return Event{Op: OpAcceptSurrender, Document: id, Version: version, Surrenderer: holder}.Write()
}

// RejectSurrender makes a surrendered bill active again. It names the member that holds the bill.
func RejectSurrender(id string, version uint64, holder string) entry.Write {
	return Event{Op: OpRejectSurrender, Document: id, Version: version, Surrenderer: holder}.Write()
}

// Replace ends bills that are surrendered for amendment or void, of which there must be one at least, and issues others in their place.
func Replace(old []BillVersion, issued []IssuedBill) entry.Write {
	return Event{Op: OpReplace, Document: old[0].ID, Version: old[0].Version, Bills: old[1:], Issued: issued}.Write()
}

// Return hands a bill back, as its Bill.ReturnTo says.
func Return(id string, version uint64, to Restored) entry.Write {
	return Event{Op: OpReturn, Document: id, Version: version, Holder: to.Holder, Endorsee: to.Endorsee, Named: to.Named}.Write()
}

// NoteBill anchors a commitment in a bill's history.
func NoteBill(id, ref string, c Commitment) entry.Write {
	return Event{Op: OpNoteBill, Document: id, Ref: ref, Commitment: c}.Write()
}

// Certify changes nothing, and is saved only if the claim is true at its position. Its receipt
// therefore proves the claim to someone who cannot reach a node.
func Certify(id, ref string, c Claim) entry.Write {
	return Event{Op: OpCertify, Document: id, Ref: ref, Claim: c}.Write()
}

// IssueCredit opens a credit.
func IssueCredit(id string, parties CreditParties, t CreditTerms) entry.Write {
	return Event{Op: OpIssueCredit, Document: id, CreditParties: parties, Commitment: t.Commitment, Expiry: t.Expiry, Cap: t.Cap}.Write()
}

// Advise records that the advising bank has advised a credit.
func Advise(id string, version uint64) entry.Write {
	return Event{Op: OpAdvise, Document: id, Version: version}.Write()
}

// Confirm adds the confirming bank's undertaking to a credit.
func Confirm(id string, version uint64) entry.Write {
	return Event{Op: OpConfirm, Document: id, Version: version}.Write()
}

// Amend proposes new terms.
func Amend(id string, version uint64, t CreditTerms) entry.Write {
	return Event{Op: OpAmend, Document: id, Version: version, Commitment: t.Commitment, Expiry: t.Expiry, Cap: t.Cap}.Write()
}

// Cancel proposes to end a credit.
func Cancel(id string, version uint64) entry.Write {
	return Event{Op: OpCancel, Document: id, Version: version}.Write()
}

// AcceptAmendment agrees to the pending amendment or cancellation.
func AcceptAmendment(id string, version uint64) entry.Write {
	return Event{Op: OpAcceptAmendment, Document: id, Version: version}.Write()
}

// RejectAmendment drops the pending amendment or cancellation.
func RejectAmendment(id string, version uint64) entry.Write {
	return Event{Op: OpRejectAmendment, Document: id, Version: version}.Write()
}

// Presentation is a demand for payment under a credit.
type Presentation struct {
	Drawing    string // a number that the presenter picks, unique within the credit
	Share      Share
	Bills      []BillVersion // at their present versions; the presentation raises each by one
	Commitment Commitment    // optional: to the other documents, such as the invoice
}

// Present opens a drawing, and locks its bills.
func Present(id, ref string, p Presentation) entry.Write {
	return Event{Op: OpPresent, Document: id, Ref: ref, Drawing: p.Drawing, Share: p.Share, Bills: p.Bills, Commitment: p.Commitment}.Write()
}

// Honour takes up a drawing and its bills, which it names as Drawing.Bills does. From version 6, any bank
// but the issuer must use HonourFor if there are bills.
func Honour(id, ref, drawing string, bills []BillVersion) entry.Write {
	return Event{Op: OpHonour, Document: id, Ref: ref, Drawing: drawing, Bills: bills}.Write()
}

// HonourFor is Honour under version 6, in favour of the credit's beneficiary. Unless it is the issuer's, the bills stay locked.
func HonourFor(id, ref, drawing string, bills []BillVersion, beneficiary Party) entry.Write {
	return Event{Op: OpHonour, Document: id, Ref: ref, Drawing: drawing, Bills: bills, Payees: slices.Repeat([]string{beneficiary.Customer}, len(bills))}.Write()
}

// Refuse records that one bank finds a drawing discrepant. The commitment to the notice of refusal is optional.
func Refuse(id, ref, drawing string, notice Commitment) entry.Write {
	return Event{Op: OpRefuse, Document: id, Ref: ref, Drawing: drawing, Commitment: notice}.Write()
}

// Withdraw takes a drawing back and unlocks its bills, which it names as Drawing.Bills does. By the
// issuer, it returns a refused drawing to its presenter.
func Withdraw(id, ref, drawing string, bills []BillVersion) entry.Write {
	return Event{Op: OpWithdraw, Document: id, Ref: ref, Drawing: drawing, Bills: bills}.Write()
}

// Settle records that an honoured drawing has been paid.
func Settle(id, ref, drawing string) entry.Write {
	return Event{Op: OpSettle, Document: id, Ref: ref, Drawing: drawing}.Write()
}

// Reimburse records that the issuer or the confirmer repays another bank for a drawing that it honoured.
// It takes the bills that are still locked, which it names as Drawing.ForwardedBills does.
func Reimburse(id, ref, drawing string, bills ...BillVersion) entry.Write {
	return Event{Op: OpReimburse, Document: id, Ref: ref, Drawing: drawing, Bills: bills}.Write()
}

// Keep unlocks the bills of a drawing that the issuer has not reimbursed, which it names as Drawing.ForwardedBills does.
func Keep(id, ref, drawing string, bills []BillVersion) entry.Write {
	return Event{Op: OpKeep, Document: id, Ref: ref, Drawing: drawing, Bills: bills}.Write()
}

// Dispute records that the issuer or the confirmer objects to another bank's honour. The commitment to
// its notice is optional.
func Dispute(id, ref, drawing string, notice Commitment) entry.Write {
	return Event{Op: OpDispute, Document: id, Ref: ref, Drawing: drawing, Commitment: notice}.Write()
}

// Close ends a credit that has expired.
func Close(id string, version uint64) entry.Write {
	return Event{Op: OpClose, Document: id, Version: version}.Write()
}

// NoteCredit anchors a commitment in a credit's history.
func NoteCredit(id, ref string, c Commitment) entry.Write {
	return Event{Op: OpNoteCredit, Document: id, Ref: ref, Commitment: c}.Write()
}

// PutRecord sets a record if it is still at the given version. shared matters when it creates one.
func PutRecord(key string, version uint64, value []byte, shared bool) entry.Write {
	return Event{Op: OpPutRecord, Document: key, Version: version, Value: value, Shared: shared}.Write()
}

// AppendRecord sets a record whatever its version, and raises that by one.
func AppendRecord(key, ref string, value []byte, shared bool) entry.Write {
	return Event{Op: OpPutRecord, Document: key, Ref: ref, Value: value, Shared: shared}.Write()
}
