package document

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"tidewater.example/tidewater/internal/canonical"
)

// ErrOtherMessage is in the Unfit of a DCSA message that may cite a bill, such as a booking, but is none.
var ErrOtherMessage = errors.New("the file is no transport document")

const (
	referenceField = "transportDocumentReference"
	waybill        = "SWB"
)

// object is the members of a JSON object whose names mean something here. Any other value has none.
type object map[string]canonical.Span

// objectOf also keeps one unknown member that is not empty, the first by name. One is enough for a doubt, and there may be millions.
func objectOf(s canonical.Span) object {
	o, unknown, hasUnknown := object{}, "", false
	for name, value := range s.Members() {
		if isKnown(name) {
			o[name] = value
		} else if (!hasUnknown || name < unknown) && !isEmpty(value) {
			delete(o, unknown)
			o[name], unknown, hasUnknown = value, name, true
		}
	}
	return o
}

func isKnown(name string) bool {
	return isRequired(name) || optional[name] || bystanders[name] || otherMessages[name] != "" || acknowledgements[name] ||
		requestFields[name] || ownFields[name] || roleOf(name) != "" || name == "data" || name == "credentialSubject"
}

// names are sorted, so that the order of a document's keys decides nothing.
func (o object) names() []string { return slices.Sorted(maps.Keys(o)) }

// describe reads a JSON document. It fails only where docs/formats.md gives a file no checksum. What else
// is wrong goes in Unfit, since a receipt that was once given must verify for ever.
func describe(form *canonical.Text, whole canonical.Span) (*Document, error) {
	d, outer := &Document{Checksum: form.Sum(0), JSON: true}, objectOf(whole)
	if outer[referenceField].Value != nil {
		return d, d.readCited(whole, outer)
	}
	inside := outer["document"]
	inner := objectOf(inside)
	if inner[referenceField].Value == nil {
		// TradeTrust puts a document in data or credentialSubject. What is read there gives no terms, but can refuse them.
		for _, part := range [...]object{outer, inner, objectOf(outer["data"]), objectOf(outer["credentialSubject"])} {
			d.addTitle(part)
			d.readTerms(part)
		}
		d.References, d.Unfit = referencesIn(whole.Value), cmp.Or(otherMessageIn(whole, outer), d.Unfit)
		d.Doubt = doubtInUnread(whole, len(d.References) > 0)
		return d, nil
	}
	transport := &Document{Checksum: form.Sum(inside.Offset), JSON: true}
	if err := transport.readCited(inside, inner); err != nil {
		return nil, err
	}
	request := *transport
	foreign, hasForeign := foreignField(whole)
	request.Checksum, request.Transport, request.Request = d.Checksum, transport, !hasForeign
	if hasForeign && transport.DCSA { // Its issuer may send on either the file or the document, and a bill can commit to only one.
		request.Unfit = cmp.Or(request.Unfit, fmt.Errorf(`the file has the field %.80q beside its transport document, and no issuance request has that: remove the field, or issue the "document" alone`, foreign))
	}
	request.addReplacements(outer)
	request.addParty(Holder, outer["issueTo"])
	request.addOwn(outer)
	if request.Doubt == "" {
		request.Doubt = doubtInRequest(outer)
	}
	return &request, nil
}

// foreignField returns the first field of a wrapper, by name, that is neither an issuance request's nor a term.
func foreignField(wrapper canonical.Span) (first string, found bool) {
	for name := range wrapper.Members() {
		if !requestFields[name] && !isTerm(name) && (!found || name < first) {
			first, found = name, true
		}
	}
	return first, found
}

// isTerm tells whether a field is one by which a line of a bulk issue says who gets its bill.
func isTerm(name string) bool {
	name = strings.ToLower(strings.TrimSpace(name))
	return ownFields[name] || roleOf(name) != "" || name == "straight" || name == "blank"
}

// readCited reads an object that has a bill's number, as a transport document does and many other messages do too.
func (d *Document) readCited(whole canonical.Span, o object) error {
	if reference := o[referenceField].Value; json.Unmarshal(reference, &d.Number) != nil {
		return fmt.Errorf("transportDocumentReference is %.80s, but DCSA makes it a string", reference)
	}
	if toOrder := o["isToOrder"].Value; toOrder != nil && json.Unmarshal(toOrder, &d.ToOrder) != nil {
		return fmt.Errorf("isToOrder is %.80s, but DCSA makes it true or false", toOrder)
	}
	d.readTerms(o)
	d.addOwn(o)
	d.Unfit, d.Lacks = cmp.Or(otherMessageIn(whole, o), d.Unfit), o.lacking()
	d.DCSA, d.Doubt = len(d.Lacks) == 0, doubtIn(o)
	return nil
}

// readTerms takes the parties, the kind, the status and the replacements from DCSA's fields.
func (d *Document) readTerms(o object) {
	if kind := o["isToOrder"].Value.Kind(); kind == 'f' || kind == 't' && d.ToOrder == nil {
		d.ToOrder = new(kind == 't')
	}
	d.addTitle(objectOf(o["documentParties"]))
	d.addListed(o["documentParties"])
	d.Waybill = d.Waybill || codeOf(o["transportDocumentTypeCode"]) == waybill
	switch status, electronic := codeOf(o["transportDocumentStatus"]), o["isElectronic"]; {
	case status == "VOIDED" || strings.Contains(status, "SURRENDER"):
		d.Unfit = fmt.Errorf("the document's transportDocumentStatus is %.80q, so it cannot be issued", status)
	case !isEmpty(electronic) && electronic.Value.Kind() != 't':
		d.Unfit = fmt.Errorf("the document's isElectronic is %.80s, and not true: issuing a paper document here would give its goods a second title", electronic.Value)
	case d.Waybill && d.ToOrder != nil && *d.ToOrder:
		d.Unfit = errors.New("the document is a sea waybill (SWB), which cannot be to order, yet its isToOrder is true")
	}
	d.addReplacements(o)
}

// textOf returns a string's text, and "" for any other value.
func textOf(s canonical.Span) (text string) {
	if s.Value.Kind() == '"' {
		_ = json.Unmarshal(s.Value, &text) // the document has been checked
	}
	return strings.TrimSpace(text)
}

func codeOf(s canonical.Span) string { return strings.ToUpper(textOf(s)) }
