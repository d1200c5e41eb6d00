package gateway

import (
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func billRoutes() []*route {
	return []*route{
		event[NewBill](trade.OpIssueBill, "issueBill", "Issue a bill of lading. Repeating it returns the first receipt."),
		event[Transfer](trade.OpTransfer, "transferBill", "Give a bill to a new holder."),
		event[Endorsement](trade.OpEndorse, "endorseBill", "Pass the title to a to-order bill."),
		event[Versioned](trade.OpPledge, "pledgeBill", "Pledge a bill to your bank, which holds it."),
		event[Release](trade.OpRelease, "releaseBill", "End a pledge."),
		event[Surrender](trade.OpSurrender, "surrenderBill", "Hand a bill back to its carrier."),
		event[Versioned](trade.OpSurrenderForPaper, "surrenderForPaper", "Hand a bill back to its carrier, for a paper bill to take its place."),
		event[Versioned](trade.OpAcceptSurrender, "acceptSurrender", "Make a surrendered bill accomplished, void or on-paper."),
		event[Versioned](trade.OpRejectSurrender, "rejectSurrender", "Make a surrendered bill active again."),
		event[Note](trade.OpNoteBill, "noteBill", "Anchor a file in a bill's history."),
		event[Certification](trade.OpCertify, "certifyBill", "Get a receipt that proves, offline, who holds a bill now, or that it has not been issued."),
		get("/v1/bills/show", "showBill", "Read a bill.", func(c *call, in *documentQuery) (*client.Bill, error) {
			return c.Client.Bill(c.ctx, in.read(), in.ID)
		}),
		history(trade.KindBill, "billHistory"),
		post(readScope, "/v1/bills/check", "checkBill", "Is this file a bill's live document, and who holds it?", (*call).checkBill),
	}
}

// Transfer gives a bill to a new holder.
type Transfer struct {
	Versioned
	To party `json:"to" doc:"The new holder: MEMBER or MEMBER:CUSTOMER."`
}

func (t *Transfer) fill(a *client.Action) (*File, error) {
	a.Holder = t.To.Party
	return t.Versioned.fill(a)
}

// Endorsement passes the title to a bill.
type Endorsement struct {
	Versioned
	To     party `json:"to,omitzero" doc:"The new endorsee. Give this or blank."`
	Blank  bool  `json:"blank,omitempty" doc:"Endorse it in blank, so that whoever holds it has the title."`
	Named  bool  `json:"named,omitempty" doc:"To the endorsee alone, not to its order. This ends the chain."`
	Holder party `json:"holder,omitzero" doc:"Transfer it to this party in the same write."`
}

func (e *Endorsement) fill(a *client.Action) (*File, error) {
	if e.To.IsZero() != e.Blank {
		return nil, malformed(`an endorsement has either "to" or "blank": true`)
	}
	a.Endorsee, a.Named, a.Holder = e.To.Party, e.Named, e.Holder.Party
	return e.Versioned.fill(a)
}

// Release ends a pledge.
type Release struct {
	Versioned
	To party `json:"to,omitzero" doc:"Transfer the bill to this party in the same write."`
}

func (r *Release) fill(a *client.Action) (*File, error) { return (*Transfer)(r).fill(a) }

// Surrender hands a bill back.
type Surrender struct {
	Versioned
	ForAmendment bool `json:"for_amendment,omitempty" doc:"Otherwise it is for delivery."`
}

func (s *Surrender) fill(a *client.Action) (*File, error) {
	a.ForAmendment = s.ForAmendment
	return s.Versioned.fill(a)
}

// Certification asks for a receipt of a bill's present state. A repeat gives the first, whatever has happened since.
type Certification struct {
	Acting
	ID string `json:"id" doc:"The bill's id: CARRIER/NUMBER."`
}

func (c *Certification) fill(a *client.Action) (*File, error) {
	a.Document = c.ID
	return nil, nil
}

// BillCheck is a document as a counterparty has handed it over.
type BillCheck struct {
	File    *File       `json:"file" doc:"The document."`
	Receipt receiptText `json:"receipt" doc:"The receipt of its issue, with the salt."`
}

// receiptText is a receipt that only package receipt may parse.
type receiptText struct{ jsontext.Value }

// CheckedBill says what a document is worth now.
type CheckedBill struct {
	Live  bool            `json:"live" doc:"The file is the bill's present document, and the bill is not void, accomplished or on paper."`
	State trade.BillState `json:"state" doc:"This file's: void also if its number has been issued again."`
	Bill  *client.Bill    `json:"bill"`
}

func (c *call) checkBill(in *BillCheck) (*CheckedBill, error) {
	issue, err := receipt.Parse(in.Receipt.Value)
	if err != nil {
		return nil, malformed("the receipt: %v", err)
	}
	file, err := in.File.parse()
	if err != nil {
		return nil, err
	}
	bill, state, err := c.Client.CheckBill(c.ctx, client.Read{}, file, issue)
	return &CheckedBill{Live: !state.Ended(), State: state, Bill: bill}, err
}
