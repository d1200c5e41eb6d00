package sealing

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// spelling turns the ids and hidden texts of events and rows from one form into the other. It is the one place that knows
// under which document's key each text is hidden. It never changes memory that it is given.
type spelling struct {
	id   func(Name) string
	text func(of Name, f Field, text string) string
	// sorts puts lists of bills in the order of their new ids.
	sorts bool
}

func (s spelling) parties(of Name, parties ...*trade.Party) {
	for _, p := range parties {
		p.Customer = s.text(of, Customer, p.Customer)
	}
}

func (s spelling) lock(credit, drawing *string) {
	if of := (Name{trade.KindCredit, *credit}); of.ID != "" {
		*credit, *drawing = s.id(of), s.text(of, Drawing, *drawing)
	}
}

// bills keeps each payee with its bill.
func (s spelling) bills(bills []trade.BillVersion, payees []string) ([]trade.BillVersion, []string) {
	type paid struct {
		trade.BillVersion
		payee string
	}
	all := make([]paid, len(bills))
	for i, b := range bills {
		of := Name{trade.KindBill, b.ID}
		if all[i].BillVersion = (trade.BillVersion{ID: s.id(of), Version: b.Version}); i < len(payees) {
			all[i].payee = s.text(of, Customer, payees[i])
		}
	}
	if s.sorts {
		slices.SortStableFunc(all, func(a, b paid) int { return strings.Compare(a.ID, b.ID) })
	}
	bills, payees = slices.Clone(bills), slices.Clone(payees)
	for i, p := range all {
		if bills[i] = p.BillVersion; i < len(payees) {
			payees[i] = p.payee
		}
	}
	return bills, payees
}

func (s spelling) claim(id string, c trade.Claim) trade.Claim {
	s.parties(Name{trade.KindBill, id}, &c.Holder, &c.Endorsee, &c.Offer.To)
	s.lock(&c.Credit, &c.Drawing)
	return c
}

func (s spelling) event(e trade.Event) trade.Event {
	of := Name{trade.KindOf(e.Op), e.Document}
	if of.Kind != trade.KindBill && of.Kind != trade.KindCredit {
		return s.filing(e)
	}
	e.Document, e.Drawing = s.id(of), s.text(of, Drawing, e.Drawing)
	s.parties(of, &e.Holder, &e.Endorsee, &e.Offer.To, &e.Beneficiary)
	if e.Op == trade.OpCertify { // Its reference stays clear, since a reader of a dossier has chosen it.
		e.Claim = s.claim(of.ID, e.Claim)
	} else {
		if !IsUnsealed(e.Ref) {
			e.Ref = s.text(of, Reference, e.Ref)
		}
	}
	e.Bills, e.Payees = s.bills(e.Bills, e.Payees)
	if e.Issued = slices.Clone(e.Issued); !trade.IsSealed(e.Document) {
		e.Label = trade.Label{}
	}
	for i := range e.Issued {
		b := &e.Issued[i]
		of := Name{trade.KindBill, b.ID}
		if b.ID, b.Payees = s.id(of), nil; !trade.IsSealed(b.ID) {
			b.Label = trade.Label{}
		}
		s.parties(of, &b.Holder, &b.Endorsee)
	}
	slices.SortStableFunc(e.Issued, func(a, b trade.IssuedBill) int { return strings.Compare(a.ID, b.ID) })
	e.Envelope = nil
	return e
}

func (s spelling) filing(e trade.Event) trade.Event {
	e.Filed = s.body(e.Filed)
	return e
}

func (s spelling) body(body []byte) []byte {
	w, err := entry.ParseWrite(body)
	if err != nil || !trade.MayNameSealed(&w) {
		return body
	}
	filed, err := trade.ParseEvent(w)
	if err != nil {
		return body
	}
	return s.event(filed).Write().Body()
}

func (s spelling) bill(b trade.Bill) trade.Bill {
	of := Name{trade.KindBill, b.ID}
	b.ID, b.Paid = s.id(of), slices.Clone(b.Paid)
	s.parties(of, &b.Holder, &b.Endorsee, &b.Offer.To, &b.ReturnTo.Holder, &b.ReturnTo.Endorsee)
	s.lock(&b.Credit, &b.Drawing)
	for i := range b.Paid {
		p := &b.Paid[i]
		p.Credit = s.id(Name{trade.KindCredit, p.Credit})
		s.parties(of, &p.Beneficiary)
	}
	return b
}

func (s spelling) credit(c trade.Credit) trade.Credit {
	of := Name{trade.KindCredit, c.ID}
	c.ID = s.id(of)
	s.parties(of, &c.Beneficiary)
	return c
}

func (s spelling) drawing(d trade.Drawing) trade.Drawing {
	s.lock(&d.Credit, &d.Number)
	d.Bills, _ = s.bills(d.Bills, nil)
	return d
}
