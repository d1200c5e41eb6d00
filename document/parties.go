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

// NamesTitle tells whether the document names a consignee or an endorsee, be it a member or not.
func (d *Document) NamesTitle() bool {
	return slices.ContainsFunc(d.Parties, func(p Party) bool { return p.Role != Holder })
}

// roleOf returns the role that a field's name gives, or "".
func roleOf(name string) Role {
	for _, role := range [...]Role{Holder, Consignee, Endorsee} {
		if strings.EqualFold(name, string(role)) {
			return role
		}
	}
	return ""
}

// addTitle adds the consignees and endorsees among an object's fields.
func (d *Document) addTitle(o object) {
	for _, name := range o.names() {
		if role := roleOf(name); role == Consignee || role == Endorsee {
			d.addParty(role, o[name])
		}
	}
}

var partyFunctions = map[string]Role{"CN": Consignee, "END": Endorsee}

// addListed adds those of a list whose items name their function, which documentParties was before DCSA's eBL 3.0.
func (d *Document) addListed(parties canonical.Span) {
	for item := range parties.Items() {
		if role, ok := partyFunctions[codeOf(item.Member("partyFunction"))]; ok {
			if party := item.Member("party"); !namesNobody(party) {
				item = party
			}
			d.addParty(role, item)
		}
	}
}

// addOwn adds roles that stand beside DCSA's fields. DCSA has none there, so they were written for this ledger.
func (d *Document) addOwn(o object) {
	for _, name := range o.names() {
		role, field := roleOf(name), o[name]
		if role == "" {
			continue
		}
		switch party, err := trade.ParseParty(textOf(field)); {
		case err == nil:
			d.add(Party{role, party.String(), party})
		case role == Holder && field.Value.Kind() != 'n' && string(field.Value) != `""`:
			d.Unfit = fmt.Errorf("the document's holder, %.80s, is not MEMBER or MEMBER:CUSTOMER", field.Value)
		default:
			d.addParty(role, field)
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
