package client

import (
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// NewBill is a bill to issue. A DCSA transport document supplies its own number, and says whether it is
// straight.
type NewBill struct {
	File     *document.Document
	Number   string
	Straight bool
	Holder   trade.Party
	Endorsee trade.Party // the consignee of a straight bill; nobody for blank
}

// Action returns the action that issues the bill.
func (b NewBill) Action() Action {
	return Action{Event: trade.Event{Op: trade.OpIssueBill, Document: b.Number, Straight: b.Straight, Holder: b.Holder, Endorsee: b.Endorsee}, File: b.File}
}

// idOfTransportDocument takes what a DCSA document says, and refuses an action that says otherwise.
func (c *Client) idOfTransportDocument(a *Action) (string, error) {
	id, err := trade.ID(c.profile.Name, a.File.Number)
	if given, _ := trade.ID(c.profile.Name, a.Document); err == nil && a.Document != "" && given != id {
		return "", fmt.Errorf("the number is given as %q, but the document's transportDocumentReference is %q", a.Document, a.File.Number)
	}
	if toOrder := a.File.ToOrder; toOrder != nil {
		if a.Straight && *toOrder {
			return "", fmt.Errorf("bill %s is to order by its isToOrder, so it is not straight, and has an endorsee where a straight one has a consignee", id)
		}
		a.Straight = !*toOrder
	}
	return id, err
}
