package document

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/go-json-experiment/json"

	"tidewater.example/tidewater/internal/canonical"
)

// fields are the members of a JSON object that say what it is, and whom it names.
type fields struct {
	number, toOrder, kind, status, parties canonical.Span // of a transport document
	document, issueTo                      canonical.Span // of an issuance request
	surrender                              canonical.Span // of a surrender request
	data, subject                          canonical.Span // of a TradeTrust document
	roles                                  []roleField
}

type roleField struct {
	role Role
	canonical.Span
}

func fieldsOf(object canonical.Span) (f fields) {
	for name, value := range object.Members() {
		switch name {
		case "transportDocumentReference":
			f.number = value
		case "isToOrder":
			f.toOrder = value
		case "transportDocumentTypeCode":
			f.kind = value
		case "transportDocumentStatus":
			f.status = value
		case "documentParties":
			f.parties = value
		case "document":
			f.document = value
		case "issueTo":
			f.issueTo = value
		case "surrenderRequestCode":
			f.surrender = value
		case "data":
			f.data = value
		case "credentialSubject":
			f.subject = value
		default:
			for _, role := range [...]Role{Holder, Consignee, Endorsee} {
				if strings.EqualFold(name, string(role)) {
					f.roles = append(f.roles, roleField{role, value})
				}
			}
		}
	}
	return f
}

// describe reads a JSON document. It fails only where docs/formats.md gives a file no checksum. What else
// is wrong goes in Unfit, since a receipt that was once given must verify for ever.
func describe(form *canonical.Text, whole canonical.Span) (*Document, error) {
	d, outer := &Document{Checksum: form.Sum(0), JSON: true}, fieldsOf(whole)
	if outer.number.Value != nil {
		return d, d.readDCSA(outer)
	}
	inner := fieldsOf(outer.document)
	if inner.number.Value == nil {
		data, subject := fieldsOf(outer.data), fieldsOf(outer.subject)
		for _, f := range [...]fields{outer, inner, data, subject} {
			d.readOther(f)
		}
		if disagree(data, subject) {
			d.Unfit = errors.New("the file's data and its credentialSubject give different terms, so it is not plain which is the bill")
		}
		d.References = referencesIn(whole.Value)
		return d, nil
	}
	transport := &Document{Checksum: form.Sum(outer.document.Offset), JSON: true}
	if err := transport.readDCSA(inner); err != nil {
		return nil, err
	}
	request := *transport
	request.Checksum, request.Transport = d.Checksum, transport
	request.addParty(Holder, outer.issueTo)
	request.addOwn(outer.roles)
	return &request, nil
}

// readOther reads a part of JSON that is no DCSA transport document.
func (d *Document) readOther(f fields) {
	d.addTitle(f.roles)
	if kind := f.toOrder.Value.Kind(); kind == 'f' || kind == 't' && d.ToOrder == nil {
		d.ToOrder = new(kind == 't')
	}
	d.readTerms(f)
}

// disagree tells whether two parts both give terms, and not the same.
func disagree(one, other fields) bool {
	a, b := termsOf(one), termsOf(other)
	return len(a) > 0 && len(b) > 0 && !maps.Equal(a, b)
}

func termsOf(f fields) map[any]bool {
	var d Document
	d.readOther(f)
	terms := map[any]bool{}
	for _, p := range d.Parties {
		terms[p] = true
	}
	if d.ToOrder != nil {
		terms["to order"] = *d.ToOrder
	}
	if d.Waybill {
		terms[waybill] = true
	}
	return terms
}

func (d *Document) readDCSA(f fields) error {
	if json.Unmarshal(f.number.Value, &d.Number) != nil {
		return fmt.Errorf("transportDocumentReference is %.80s, but DCSA makes it a string", f.number.Value)
	}
	if f.toOrder.Value != nil && json.Unmarshal(f.toOrder.Value, &d.ToOrder) != nil {
		return fmt.Errorf("isToOrder is %.80s, but DCSA makes it true or false", f.toOrder.Value)
	}
	d.readTerms(f)
	d.addOwn(f.roles)
	return nil
}

// readTerms takes the parties, the type and the status from DCSA's fields, whether or not the number is among them.
func (d *Document) readTerms(f fields) {
	d.addTitle(rolesIn(f.parties))
	d.Waybill = d.Waybill || codeOf(f.kind) == waybill
	switch status := codeOf(f.status); {
	case f.surrender.Value != nil:
		d.Unfit = errors.New("the file is a DCSA surrender request, not a transport document")
	case hasEnded(status):
		d.Unfit = fmt.Errorf("the document's transportDocumentStatus is %.80q, so it cannot be issued", status)
	case d.Waybill && d.ToOrder != nil && *d.ToOrder:
		d.Unfit = errors.New("the document is a sea waybill (SWB), which cannot be to order, yet its isToOrder is true")
	}
}

const waybill = "SWB"

func hasEnded(status string) bool { return status == "VOIDED" || strings.Contains(status, "SURRENDER") }

// rolesIn reads documentParties. In older forms of DCSA's standard that is a list, whose items name their function.
func rolesIn(parties canonical.Span) []roleField {
	roles := fieldsOf(parties).roles
	for item := range parties.Items() {
		if role, ok := partyFunctions[codeOf(item.Member("partyFunction"))]; ok && len(roles) <= maxParties {
			if party := item.Member("party"); !namesNobody(party) {
				item = party
			}
			roles = append(roles, roleField{role, item})
		}
	}
	return roles
}

var partyFunctions = map[string]Role{"CN": Consignee, "END": Endorsee}

// textOf returns a string's text, and "" for any other value.
func textOf(s canonical.Span) (text string) {
	if s.Value.Kind() == '"' {
		_ = json.Unmarshal(s.Value, &text) // the document has been checked
	}
	return strings.TrimSpace(text)
}

func codeOf(s canonical.Span) string { return strings.ToUpper(textOf(s)) }
