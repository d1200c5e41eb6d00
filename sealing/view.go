package sealing

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// View opens events and rows for a reader. It is asked only for sealed ids, and returns nil where the reader has no key.
//
// What is opened has its number, customers and references as a clear document would. What is not keeps its sealed id, and has
// a StandIn for each token. Either is for people and programs to read, and must not be sent as a write.
type View func(Name) *Document

// NoKeys is the View of a reader that can open nothing.
func NoKeys(Name) *Document { return nil }

// Describe is trade.Describe for such a reader. It shows no token, which could pass for a customer.
func Describe(w entry.Write) string {
	e, err := trade.ParseEvent(w)
	if err != nil {
		return trade.Describe(w)
	}
	e, _ = View(NoKeys).Event(e)
	return e.Describe()
}

func (v View) spelling() spelling {
	return spelling{
		sorts: true,
		id: func(name Name) string {
			if d := v.find(name); d != nil {
				return d.ClearID()
			}
			return name.ID
		},
		text: func(of Name, f Field, token string) string {
			if token == "" || !trade.IsSealed(of.ID) {
				return token
			}
			if d := v(of); d != nil {
				if text, err := d.Show(f, token); err == nil {
					return text
				}
			}
			return StandIn(token)
		},
	}
}

// Or returns a view that asks another for what this one lacks.
func (v View) Or(other View) View {
	return func(name Name) *Document {
		if d := v(name); d != nil {
			return d
		}
		return other(name)
	}
}

// Mentioned returns the sealed documents whose keys it takes to open an event.
func Mentioned(e trade.Event) (names []Name) {
	spelling{
		id: func(name Name) string {
			if trade.IsSealed(name.ID) {
				names = append(names, name)
			}
			return name.ID
		},
		text: func(_ Name, _ Field, text string) string { return text },
	}.event(e)
	return names
}

func (v View) find(name Name) *Document {
	if !trade.IsSealed(name.ID) {
		return nil
	}
	return v(name)
}

// isRead tells whether a document that had a ledger's id has been opened with all of some texts.
func isRead(ledgerID, shownID string, texts ...string) bool {
	if !trade.IsSealed(ledgerID) {
		return true
	}
	for _, text := range texts {
		if IsStandIn(text) {
			return false
		}
	}
	return !trade.IsSealed(shownID)
}

// Event opens an event, or the one that it files. readable says that its own document, and all that it says of that, could be read.
// So could each bill that it presents, replaces or issues.
func (v View) Event(e trade.Event) (opened trade.Event, readable bool) {
	o := v.spelling().event(e)
	if filed, err := (&trade.Instruction{Body: e.Filed}).Event(); err == nil {
		_, readable = v.Event(filed)
		return o, readable
	} else if trade.KindOf(e.Op) == trade.KindRecord {
		return o, true
	}
	for _, b := range e.Issued {
		if _, readable := v.Bill(trade.Bill{ID: b.ID, Holder: b.Holder, Endorsee: b.Endorsee}); !readable {
			return o, false
		}
	}
	if (e.Op == trade.OpPresent || e.Op == trade.OpReplace) && slices.ContainsFunc(o.Bills, func(b trade.BillVersion) bool { return trade.IsSealed(b.ID) }) {
		return o, false
	}
	return o, isRead(e.Document, o.Document, o.Holder.Customer, o.Endorsee.Customer, o.Offer.To.Customer, o.Beneficiary.Customer, o.Drawing,
		o.Claim.Holder.Customer, o.Claim.Endorsee.Customer, o.Claim.Offer.To.Customer)
}

// Bill opens a bill. readable says that its number, holder, endorsee and offer could be read.
func (v View) Bill(b trade.Bill) (opened trade.Bill, readable bool) {
	o := v.spelling().bill(b)
	return o, isRead(b.ID, o.ID, o.Holder.Customer, o.Endorsee.Customer, o.Offer.To.Customer)
}

// Claim is Bill for a bill's id and a claim about it.
func (v View) Claim(id string, c trade.Claim) (clearID string, opened trade.Claim, readable bool) {
	s := v.spelling()
	clearID, o := s.id(Name{trade.KindBill, id}), s.claim(id, c)
	return clearID, o, isRead(id, clearID, o.Holder.Customer, o.Endorsee.Customer, o.Offer.To.Customer)
}

// Credit opens a credit. readable says that its number and beneficiary could be read.
func (v View) Credit(c trade.Credit) (opened trade.Credit, readable bool) {
	o := v.spelling().credit(c)
	return o, isRead(c.ID, o.ID, o.Beneficiary.Customer)
}

// Drawing opens a drawing. readable says that its number and its credit's could be read.
func (v View) Drawing(d trade.Drawing) (opened trade.Drawing, readable bool) {
	o := v.spelling().drawing(d)
	return o, isRead(d.Credit, o.Credit, o.Number)
}

// ID returns ISSUER/NUMBER, or the same id if that is not known.
func (v View) ID(kind trade.Kind, id string) string { return v.spelling().id(Name{kind, id}) }

var (
	sealedIDs = regexp.MustCompile(`[a-z0-9-]+/` + trade.SealedMark + `[A-Z2-7]{20}`)
	tokens    = regexp.MustCompile(`[A-Za-z0-9_-]{40,112}`)
)

// Words opens the ids and tokens in a node's reason for a denial, which is about some documents that it may not name.
func (v View) Words(reason string, about ...Name) string {
	var documents []*Document
	for _, name := range about {
		if d := v.find(name); d != nil {
			documents = append(documents, d)
		}
	}
	reason = sealedIDs.ReplaceAllStringFunc(reason, func(id string) string {
		d := cmp.Or(v(Name{trade.KindBill, id}), v(Name{trade.KindCredit, id}))
		if d == nil {
			return id
		}
		documents = append(documents, d)
		return d.ClearID()
	})
	return tokens.ReplaceAllStringFunc(reason, func(token string) string {
		for _, d := range documents {
			for _, f := range [...]Field{Customer, Drawing, Reference} {
				if text, err := d.Show(f, token); err == nil && f == Reference { // which may hold control characters
					return strings.TrimSuffix(strconv.Quote(text)[1:], `"`)
				} else if err == nil {
					return text
				}
			}
		}
		return token
	})
}

// Seal is the reverse of View.Event. find takes each id as the event has it, and returns the ledger's id for it, with the document
// if that is sealed and its key is known. Seal adds no label, no payees of a replacement and no envelope.
func Seal(e trade.Event, find func(Name) (id string, d *Document)) (_ trade.Event, err error) {
	sealed := spelling{
		id: func(name Name) string {
			id, _ := find(name)
			return id
		},
		text: func(of Name, f Field, text string) string {
			id, d := find(of)
			if text == "" || !trade.IsSealed(id) {
				return text
			} else if d == nil {
				err = cmp.Or(err, fmt.Errorf("no %s can be named for %v %s: %w", f, of.Kind, id, ErrUnreadable))
				return ""
			}
			token, invalid := d.Hide(f, text)
			err = cmp.Or(err, invalid)
			return token
		},
	}.event(e)
	return sealed, err
}
