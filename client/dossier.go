package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// DossierParts is what goes into a dossier, besides the bill's history.
type DossierParts struct {
	Document []byte           // or an issuance request that holds it, the rest of which is left out
	Issue    *receipt.Receipt // of the document, with its salt
	Certify  bool             // also save a certification, which is a write
	Ref      string           // for that, such as the reader's nonce; the default is a new one
}

// Dossier packs a bill's document with the receipts of its history, and returns what that proves. It does so for a document that
// is no longer live too, and the finding's verdict is that for a reader who demands nothing.
// A Ref that has been used gives the dossier as of its first certification.
func (c *Client) Dossier(ctx context.Context, parts DossierParts) (*dossier.Dossier, *dossier.Finding, error) {
	file, err := document.Parse(parts.Document)
	if err != nil {
		return nil, nil, errorf(Refused, "invalid", "%v", err)
	}
	bill, _, err := c.CheckBill(ctx, Read{}, file, parts.Issue)
	if err != nil {
		return nil, nil, err
	}
	d, version := &dossier.Dossier{Format: dossier.Format, Document: parts.Document, Salt: parts.Issue.Salt}, bill.Version
	if issue, err := c.verifier.Trust().Verify(parts.Issue); err == nil && file.Transport != nil && file.Transport.Verify(issue.Write, d.Salt) == nil {
		d.Document = document.TransportText(parts.Document)
	}
	var done *Done
	if parts.Certify {
		if done, err = c.Certify(ctx, bill.ID, WithRef(parts.Ref)); err != nil {
			return nil, nil, err
		}
		if bill, err = c.Bill(ctx, Read{}, bill.ID); err != nil {
			return nil, nil, savedButUnread(ctx, done.Saved, "the bill", err)
		}
		d.Certification, version = new(dossier.ProofOf(done.Receipt())), done.Event.Claim.Version
	}
	if d.History, err = c.timeline().historyOfDocument(ctx, bill, version, func(e Event) bool { return file.Verify(e.Write, d.Salt) == nil }); err != nil {
		if done != nil && ResultOf(err) == NotNow && !isLost(err) {
			err = savedButUnread(ctx, done.Saved, "the bill's history", err)
		}
		return nil, nil, err
	}
	d.Lineage = c.Lineage().ForReceipt()
	finding, err := d.Verify(c.verifier.Trust().Verify, dossier.Demand{})
	if finding == nil {
		return nil, nil, badRow(err)
	}
	return d, finding, nil
}

// historyOfDocument returns the changes of a bill up to a version, from the last issue of one document to the next issue of any.
func (r timelineReader) historyOfDocument(ctx context.Context, bill *Bill, version uint64, commitsToIt func(Event) bool) (history []dossier.Proof, _ error) {
	marks, err := r.changes(ctx, trade.BillKey(bill.ID), &bill.History)
	if err != nil {
		return nil, err
	}
	marks = slices.DeleteFunc(marks, func(m trade.Mark) bool { return m.Version > version })
	slices.Reverse(marks)
	// The newest document's events come first, since they are usually all that is needed, and older ones may be lost.
	newest := len(slices.DeleteFunc(slices.Clone(marks), func(m trade.Mark) bool { return m.Position < bill.IssuedAt }))
	for _, marks := range [][]trade.Mark{marks[:newest], marks[newest:]} {
		if len(marks) > dossier.MaxEvents {
			return nil, errorf(Refused, "invalid", "bill %s has changed more often than the %d times that a dossier holds: send a certification with the receipt of its issue", bill.ID, dossier.MaxEvents)
		}
		events, err := r.events(ctx, trade.KindBill, bill.ID, marks, false)
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if history = append(history, dossier.ProofOf(e.Receipt)); e.Write.Op != trade.OpIssueBill {
				continue
			} else if commitsToIt(e) {
				slices.Reverse(history)
				return history, nil
			}
			history = nil
		}
	}
	return nil, errorf(WrongCall, "invalid", "that reference was used for a certification before this document was issued: give a new one")
}
