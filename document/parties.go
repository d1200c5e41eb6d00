package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/canonical"
	"tidewater.example/tidewater/trade"
)

// Role is what a party is to a bill.
type Role string

// The roles that a document can give.
const (
	Holder    Role = "holder"
	Consignee Role = "consignee"
	Endorsee  Role = "endorsee"
)

// CodeList is the codeListName of the DCSA identifying code whose partyCode is MEMBER or MEMBER:CUSTOMER.
const CodeList = "Tidewater"

// maxParties bounds what is kept of one document. A sound one names three at most.
const maxParties = 16

// Party is somebody whom a document names.
type Party struct {
	Role Role
	Name string // as written, cut short; it may be empty
	// OnLedger is who that is, or nobody if the document does not say. A name is never taken for a
	// member's, since two firms can share one.
	OnLedger trade.Party
}

// addTitle adds the consignees and endorsees among some fields.
func (d *Document) addTitle(fields []roleField) {
	for _, f := range fields {
		if f.role != Holder {
			d.addParty(f.role, f.Span)
		}
	}
}

// addOwn adds roles that stand beside DCSA's fields. DCSA has none there, so they were written for this ledger.
func (d *Document) addOwn(fields []roleField) {
	for _, f := range fields {
		party, err := trade.ParseParty(textOf(f.Span))
		switch {
		case err == nil:
			d.add(Party{f.role, party.String(), party})
		case f.role == Holder && f.Value.Kind() != 'n' && string(f.Value) != `""`:
			d.Unfit = fmt.Errorf("the document's holder, %.80s, is not MEMBER or MEMBER:CUSTOMER", f.Value)
		default:
			d.addParty(f.role, f.Span)
		}
	}
}

// addParty adds a DCSA party, or whatever else stands in its place.
func (d *Document) addParty(role Role, value canonical.Span) {
	if namesNobody(value) {
		return
	}
	name := cmp.Or(textOf(value.Member("partyName")), textOf(value.Member("name")), textOf(value))
	if value.Value.Kind() == '0' {
		name = string(value.Value)
	}
	party := Party{Role: role, Name: fmt.Sprintf("%.100s", name)}
	for code := range value.Member("identifyingCodes").Items() {
		if !strings.EqualFold(textOf(code.Member("codeListName")), CodeList) {
			continue
		}
		var err error
		if party.OnLedger, err = trade.ParseParty(textOf(code.Member("partyCode"))); err != nil {
			d.Unfit = fmt.Errorf("the %s code of the document's %s: %w", CodeList, role, err)
			return
		}
		d.add(party)
	}
	if party.OnLedger.IsZero() {
		d.add(party)
	}
}

func (d *Document) add(p Party) {
	if len(d.Parties) == maxParties {
		d.Unfit = fmt.Errorf("the document names more than %d holders, consignees and endorsees", maxParties)
		return
	}
	d.Parties = append(slices.Clip(d.Parties), p) // a request begins with its transport document's
}

func namesNobody(s canonical.Span) bool {
	switch s.Value.Kind() {
	case '"':
		return textOf(s) == ""
	case '{', '[':
		return len(bytes.TrimSpace(s.Value[1:])) == 1
	}
	return s.Value.Kind() != '0' && s.Value.Kind() != 't' // A customer's number names somebody, and so does a bare "true".
}
