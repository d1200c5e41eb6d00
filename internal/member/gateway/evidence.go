package gateway

import (
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// evidenceRoutes tie a document to the ledger. None writes.
func evidenceRoutes() []*route {
	return []*route{
		post(readScope, "/v1/bills/check", "checkBill", "Does this file give good title to a bill, and who holds it?", (*call).checkBill),
		post(readScope, "/v1/bills/dossier", "packDossier", "Pack a bill's document with its salt and the receipts of its history.", (*call).packDossier).on(pageLane),
		post(writeScope, "/v1/proofs/salted", "getSaltedReceipt", "Fetch the receipt of your member's write again, with the salt of its file.", (*call).saltedReceipt).on(receiptLane).dryly(),
	}
}

// BillCheck is a document as a counterparty has handed it over.
type BillCheck struct {
	File    *File       `json:"file" doc:"The document, or its dossier in base64."`
	Receipt receiptText `json:"receipt,omitzero" doc:"The receipt of its issue, with the salt. Leave it out if the file is a dossier."`
}

// receiptText is a receipt that only package receipt may parse.
type receiptText struct{ jsontext.Value }

func (b *BillCheck) setReceipt(text jsontext.Value) { b.Receipt.Value = text }

// open returns the document and the receipt of its issue. Only the key of a sealed bill is taken besides, since the ledger has the history.
func (b *BillCheck) open(c *call) (*File, *receipt.Receipt, error) {
	if b.Receipt.Value != nil {
		issue, err := receipt.Parse(b.Receipt.Value)
		if err != nil {
			return nil, nil, malformed("the receipt: %v", err)
		}
		return b.File, issue, nil
	}
	if !dossier.Is(b.File.Base64) {
		return nil, nil, malformed(`"receipt" is missing. Give the receipt of the document's issue, with the salt, or give a dossier as the file`)
	}
	if isJSONOfTooManyValues(b.File.Base64) {
		return nil, nil, errTooManyValues
	}
	d, err := dossier.Parse(b.File.Base64)
	if err != nil {
		return nil, nil, malformed("the dossier: %v", err)
	}
	if isJSONOfTooManyValues(d.Document) {
		return nil, nil, errTooManyValues
	}
	return &File{Base64: d.Document}, d.Receipt(d.History[0]), c.Client.TakeKey(c.ctx, d)
}

// TitleCheck asks about a document.
type TitleCheck struct {
	BillCheck
	ID string `json:"id,omitempty" doc:"The bill that you ask about: CARRIER/NUMBER. A dossier needs it, since its sender has chosen what is inside."`
}

// CheckedBill says what a document is worth now.
type CheckedBill struct {
	Verdict string          `json:"verdict" enum:"good-title,locked,wrapped,unreadable,not-live,other-bill" doc:"Release money or goods only on good-title: the bill is the one asked about, and is live and free. On wrapped, only the document inside the file is proved: check that alone."`
	Lock    string          `json:"lock,omitempty" enum:"pledged,presented,offered,taken" doc:"Why the bill is not free."`
	Live    bool            `json:"live" doc:"The verdict is good-title or locked."`
	State   trade.BillState `json:"state" doc:"This file's: void also if its number has been issued again."`
	Bill    *client.Bill    `json:"bill"`
}

func (c *call) checkBill(in *TitleCheck) (*CheckedBill, error) {
	given, issue, err := in.open(c)
	if err != nil {
		return nil, err
	}
	if in.ID == "" && in.Receipt.Value == nil {
		return nil, malformed(`"id" is missing. Say which bill you ask about, since a dossier may be of any`)
	}
	file, err := given.parse()
	if err != nil {
		return nil, err
	}
	title, err := c.Client.CheckTitle(c.ctx, client.Read{}, in.ID, file, issue)
	if err != nil {
		return nil, err
	}
	return &CheckedBill{Verdict: string(title.Verdict), Lock: title.Lock, Live: title.Live(), State: title.State, Bill: title.Bill}, nil
}

// DossierRequest names what goes into a dossier.
type DossierRequest struct {
	BillCheck
	Certification uint64 `json:"certification,omitempty" doc:"The position of a saved certification of the bill. The dossier then holds it, and is as of that moment."`
}

func (c *call) packDossier(in *DossierRequest) (*dossier.Dossier, error) {
	file, issue, err := in.open(c)
	if err == nil {
		_, err = file.parse() // for the gateway's own limits
	}
	if err != nil {
		return nil, err
	}
	parts := client.DossierParts{Document: file.Base64, Issue: issue, CertifiedAt: in.Certification}
	if file.Base64 == nil {
		parts.Document = file.JSON
	}
	packed, _, err := c.Client.Dossier(c.ctx, parts)
	return packed, err
}

// SaltRequest names a write, and gives the file that it commits to.
type SaltRequest struct {
	Position uint64  `json:"position" doc:"The write's position."`
	File     *File   `json:"file,omitempty" doc:"Its document."`
	Files    []*File `json:"files,omitempty" nullable:"false" doc:"In place of file: all the files of a presentation."`
}

// saltedReceipt gives a salt only to a token that could have got it by writing or approving the event.
func (c *call) saltedReceipt(in *SaltRequest) (*receipt.Receipt, error) {
	file, err := toCompare(in.File, in.Files)
	if err != nil {
		return nil, err
	}
	if file == nil {
		return nil, malformed(`"file" is missing. Give the write's document, or "files" for a presentation that has several`)
	}
	salted, event, err := c.Client.SaltedReceipt(c.ctx, in.Position, file)
	if err == nil && c.named != nil && event.CheckApprover(&c.named.Limits, nil) != nil {
		err = c.outOfLimits(event.CheckWriter(&c.named.Limits))
	}
	return salted, err
}
