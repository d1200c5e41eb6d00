package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// DossierParts is what goes into a dossier, besides the bill's history.
type DossierParts struct {
	Document []byte           // or an issuance request that holds it, the rest of which is left out
	Issue    *receipt.Receipt // of the document, with its salt
	Certify  bool             // also save a certification, which is a write
	Ref      string           // for that, such as the reader's nonce; the default is a new one
	// CertifiedAt, in place of Certify, is the position of a certification that is saved already.
	CertifiedAt uint64
	// Key is that of an earlier dossier of a sealed bill. It is used if the profile has not been given the bill's key.
	Key []byte
}

// Dossier packs a bill's document with the receipts of its history, and returns what that proves. It does so for a document that
// is no longer live too, and the finding's verdict is that for a reader who demands nothing.
// A Ref that has been used gives the dossier as of its first certification.
func (c *Client) Dossier(ctx context.Context, parts DossierParts) (*dossier.Dossier, *dossier.Finding, error) {
	if parts.Certify { // Its reads then serve that write.
		ctx = Unshown(ctx)
	}
	file, err := document.Parse(parts.Document)
	if err != nil {
		return nil, nil, errorf(Refused, "invalid", "%v", err)
	}
	d := &dossier.Dossier{Format: dossier.Format, Document: parts.Document, Salt: parts.Issue.Salt}
	issued, err := c.matchIssue(file, parts.Issue)
	if err != nil {
		return nil, nil, err
	} else if issued.document != file { // The fields around it are left out, so they do no harm.
		file, d.Document = issued.document, document.TransportText(parts.Document)
	}
	bill, err := c.savedBill(ctx, Read{MinPosition: issued.position}, issued.Document)
	if err == nil && trade.IsSealed(bill.ID) {
		err = c.addBillKey(ctx, d, bill, issued, parts.Key)
	}
	if err != nil {
		return nil, nil, err
	}
	readHistory := func(bill *Bill, version uint64) ([]dossier.Proof, error) {
		return c.timeline().historyOfDocument(ctx, bill, version, func(e Event) bool { return file.Verify(e.Write, d.Salt) == nil })
	}
	if parts.CertifiedAt != 0 {
		certified, proof, err := c.certificationAt(ctx, parts.CertifiedAt, bill.ID)
		if err == nil && certified.Version > bill.Version {
			bill, err = c.savedBill(ctx, Read{}, bill.ID)
		}
		if err == nil {
			d.History, err = readHistory(bill, certified.Version)
		}
		if err != nil {
			return nil, nil, err
		}
		d.Certification = new(dossier.ProofOf(proof))
		return c.finishDossier(d)
	}
	// The history comes first, so that no certification is saved for a dossier that cannot be made.
	if d.History, err = readHistory(bill, bill.Version); err != nil {
		if !parts.Certify || parts.Ref == "" {
			return nil, nil, err
		}
		// A repeat goes on: its certification is saved already, and may need less of the history.
		if used, unread := c.hasUsedRef(ctx, parts.Ref); !used {
			return nil, nil, cmp.Or(unread, err)
		}
	}
	if !parts.Certify {
		return c.finishDossier(d)
	}
	done, err := c.Certify(ctx, bill.ID, WithRef(parts.Ref))
	if err != nil {
		return nil, nil, err
	}
	d.Certification = new(dossier.ProofOf(done.Receipt()))
	if version := done.Event.Claim.Version; d.History == nil || version != bill.Version {
		if bill, err = c.savedBill(ctx, Read{}, bill.ID); err != nil {
			return nil, nil, savedButUnread(ctx, done.Saved, "the bill", err)
		}
		if d.History, err = readHistory(bill, version); ResultOf(err) == WrongCall { // the certification is an earlier call's
			return nil, nil, err
		} else if err != nil {
			return nil, nil, savedButUnread(ctx, done.Saved, "the bill's history", withoutResult(err))
		}
	}
	d, finding, err := c.finishDossier(d)
	if err != nil {
		return nil, nil, savedButUnread(ctx, done.Saved, "a true history", withoutResult(err))
	}
	return d, finding, nil
}

// addBillKey lets the dossier of a sealed bill be opened by its reader.
func (c *Client) addBillKey(ctx context.Context, d *dossier.Dossier, bill *Bill, issued *provedIssue, given []byte) error {
	opened, err := c.sealer().document(ctx, Read{}.settled(), sealing.Name{Kind: trade.KindBill, ID: bill.ID})
	if d.Key = given; opened != nil {
		d.Key = opened.Key[:]
	} else if given == nil && err == nil {
		err = errorf(NotNow, RuleUnreadable, "this profile lacks the key of bill %s, without which nobody could read its dossier: ask a party to grant that", bill.ID)
	}
	if err != nil || !issued.Label.IsZero() {
		return err
	}
	marks, err := c.timeline().marks(ctx, Read{}, trade.BillKey(bill.ID), &bill.History, 0, 1)
	if err != nil {
		return err
	}
	first, err := c.timeline().eventAt(ctx, trade.KindBill, bill.ID, marks[0], false)
	if err == nil {
		d.FirstIssue = new(dossier.ProofOf(first.Receipt))
	}
	return err
}

func (c *Client) certificationAt(ctx context.Context, position uint64, bill string) (trade.Claim, *receipt.Receipt, error) {
	proof, err := c.Receipt(ctx, position)
	if err != nil {
		return trade.Claim{}, nil, err
	}
	event, err := Entry{Position: position, Bytes: proof.Entry}.Event()
	if err != nil || event.Details.Op != trade.OpCertify || event.Details.Document != bill {
		return trade.Claim{}, nil, errorf(WrongCall, "invalid", "the document is of bill %s, and the entry at position %d is no certification of that bill", bill, position)
	}
	return event.Details.Claim, proof, nil
}

func (c *Client) finishDossier(d *dossier.Dossier) (*dossier.Dossier, *dossier.Finding, error) {
	d.Lineage = c.Lineage().ForReceipt()
	finding, err := d.Verify(c.verifier.Trust().Verify, dossier.Demand{})
	if finding == nil {
		return nil, nil, badRow(err)
	}
	return d, finding, nil
}

func (c *Client) hasUsedRef(ctx context.Context, ref string) (bool, error) {
	rows, err := c.Get(ctx, Read{}, rules.AppendReferenceKey(nil, c.profile.Name, ref))
	return err == nil && rows.Values[0] != nil, err
}

// withoutResult keeps only an error's reason, so that the account of a saved write does not say "refused".
func withoutResult(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		return errors.New(e.Reason)
	}
	return err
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
			if history = append(history, dossier.ProofOf(e.Receipt)); !e.issues(bill.ID) {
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
