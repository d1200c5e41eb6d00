package bulk

import (
	"errors"
	"fmt"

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

// titleSource is whether the title among some terms was given for one document, or for all.
type titleSource bool

const (
	byDefault titleSource = false
	byItsLine titleSource = true
)

// errBlankByDefault keeps one flag, meant for the documents that name nobody, from sending a whole voyage to bearer.
var errBlankByDefault = errors.New("only its own line in a manifest or in JSON Lines can make it blank")

// againstBlank returns why a default may not make a document blank, or nil.
func againstBlank(file *document.Document) error {
	switch {
	case file.NamesTitle() || file.Waybill || file.ToOrder != nil && !*file.ToOrder:
		return fmt.Errorf("the document is straight, or names a consignee or an endorsee, so %w", errBlankByDefault)
	case file.Doubt != "":
		return fmt.Errorf("the document's field %.200q may say who has the title, so %w", file.Doubt, errBlankByDefault)
	}
	return nil
}

// errPartOfTitle takes the place of client.ErrNoTitle, whose cure is a default.
var errPartOfTitle = errors.New("the line gives a part of the title, so no default applies to it: name its endorsee or consignee there, or say that it is blank")

// complete gives an item its bill.
func (item *Item) complete(file *document.Document, terms Terms, title titleSource) error {
	item.Bill, item.Err = terms.Bill(file)
	if objection := againstBlank(file); objection != nil && terms.Blank && title == byDefault {
		item.object(objection)
	} else if title == byItsLine && errors.Is(item.Err, client.ErrNoTitle) {
		item.Err = errPartOfTitle
	}
	return item.Err
}

// withoutTitle returns the defaults for a line that gives any part of the title, and so takes none of it from them.
func (t Terms) withoutTitle() Terms { return Terms{Number: t.Number, Holder: t.Holder} }
