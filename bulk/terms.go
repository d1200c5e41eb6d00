package bulk

import (
	"errors"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// Terms are what a caller, or a line, says about a new bill.
type Terms struct {
	Number    string      `json:"number"`
	Holder    trade.Party `json:"holder"`
	Endorsee  trade.Party `json:"endorsee"`
	Consignee trade.Party `json:"consignee"` // which makes the bill straight
	Straight  bool        `json:"straight"`
	Blank     bool        `json:"blank"`
}

// ErrEndorseeOfStraight means that terms mix the two kinds of bill.
var ErrEndorseeOfStraight = errors.New("a straight bill has a consignee, not an endorsee")

// Bill returns the bill that the terms and a document make together.
func (t Terms) Bill(file *document.Document) (client.NewBill, error) {
	bill := client.NewBill{File: file, Number: t.Number, Holder: t.Holder, Endorsee: t.Endorsee, Straight: t.Straight, Blank: t.Blank}
	if !t.Consignee.IsZero() {
		bill.Endorsee, bill.Straight = t.Consignee, true
	}
	bill, err := bill.Complete()
	if (err == nil || errors.Is(err, client.ErrUnfit)) && bill.Straight && !t.Endorsee.IsZero() {
		err = ErrEndorseeOfStraight
	}
	return bill, err
}
