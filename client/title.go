package client

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// Title is what a document is worth now.
type Title struct {
	dossier.Judgement
	State trade.BillState // the document's, as from CheckBill
	Bill  *Bill
}

// Live tells whether the file is the document of the bill asked about, and is neither surrendered nor ended. It may be locked.
func (t *Title) Live() bool {
	return t.Verdict != dossier.OtherBill && t.Verdict != dossier.NotLive && t.Verdict != dossier.Wrapped && t.Verdict != dossier.Unreadable
}

// CheckTitle gives a document the verdict that a dossier would get, with a linearizable read in place of a fresh
// certification. id is the bill that the caller asks about. If it is empty, the caller asks about this very document.
func (c *Client) CheckTitle(ctx context.Context, read Read, id string, file *document.Document, issue *receipt.Receipt) (*Title, error) {
	asked, err := trade.NormalizeID(id)
	if id != "" && err != nil {
		return nil, errorf(WrongCall, trade.RuleMalformed, "%v", err)
	}
	issued, err := c.matchIssue(file, issue)
	if err != nil {
		return nil, err
	}
	bill, state, err := c.billOf(ctx, read, issued)
	if err != nil {
		return nil, err
	}
	if id == "" || asked == bill.SealedID {
		asked = bill.ID
	}
	now := dossier.Moment{Bill: bill.ID, Claim: bill.Claim(), Unreadable: bill.Unreadable}
	if bill.SealedID != "" && !bill.Unreadable {
		if err := c.checkNumberOf(ctx, read, bill, issued.document); err != nil {
			return nil, err
		}
	}
	if bill.Lapsed { // That is by clocks. The offer can be taken until the ledger's own time is past it.
		again, at, err := getDocument(ctx, c, read, trade.KindBill, issued.Document, trade.DecodeBill)
		if err != nil {
			return nil, err
		}
		now.OfferLapsed = again.Version == bill.Version && bill.Offer.HasLapsed(at.Time)
	}
	if now.State = state; read.Stale {
		now.Unfresh = fmt.Errorf("%w, since the read was a stale one", dossier.ErrUnconfirmed)
	}
	judgement := now.Judge(asked)
	if issued.document != file {
		judgement = judgement.OfWrapper()
	}
	return &Title{judgement, state, bill}, nil
}

// TakeKey keeps the key in the dossier of a sealed bill, so that the member can read that bill from now on. It does nothing if the
// dossier has no key that opens its bill, or if the profile has no seeds.
func (c *Client) TakeKey(ctx context.Context, d *dossier.Dossier) error {
	s := c.sealer()
	if s.keyring == nil || len(d.Key) != sealing.KeySize {
		return nil
	}
	file, err := document.Parse(d.Document)
	if err != nil {
		return errorf(Refused, "invalid", "%v", err)
	}
	issued, err := c.matchIssue(file, d.Receipt(d.History[0]))
	if err != nil {
		return err
	}
	name := sealing.Name{Kind: trade.KindBill, ID: issued.Document}
	first, _, err := s.issued(ctx, name)
	if opened, _ := sealing.Open(c.genesis.ID(), name.Kind, name.ID, first.label, sealing.Key(d.Key)); opened != nil {
		s.remember(name, opening{document: opened})
		return c.keepNames(ctx, s.order, bookNames(opened)...)
	}
	return err
}

// checkNumberOf requires that a sealed bill has its document's number, and that the member knows of no other bill with that.
func (c *Client) checkNumberOf(ctx context.Context, read Read, bill *Bill, file *document.Document) error {
	if err := dossier.CheckNumber(bill.ID, file); err != nil {
		return errorf(Refused, "invalid", "%v", err)
	}
	return c.sealer().checkNoTwin(ctx, read, sealing.Name{Kind: trade.KindBill, ID: bill.ID}, bill.SealedID)
}
