package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
)

// This file finds where a transport document may say more of its title than isToOrder, its consignee and its endorsee do.
// A doubt only makes a caller give the title for this very document. No list can be whole, so the lack of one never makes a bill blank.

// ownFields may stand beside DCSA's, where a line of a bulk issue is its own document. They have no part in the title.
var ownFields = setOf("number version")

// doubtIn returns the path of the first field of a transport document that is not read and may bear on its title, or "".
// A carrier's standard terms speak of "the consignee" on every bill, so they do not count.
func doubtIn(document object) string {
	for _, name := range document.names() {
		switch value := document[name]; {
		case name == "documentParties":
			if party := doubtAmong(objectOf(value)); party != "" {
				return name + "." + party
			}
		case name == "transportDocumentStatus" && !issuableStatuses[codeOf(value)]:
			return name
		case name == "isToOrder", name == "termsAndConditions", roleOf(name) != "", ownFields[name], isEmpty(value):
		case name == "transportDocumentTypeCode" && codeOf(value) != "BOL" && codeOf(value) != waybill,
			!optional[name] && !isRequired(name), speaksOfTitle(value):
			return name
		}
	}
	return ""
}

func doubtAmong(parties object) string {
	for _, name := range parties.names() {
		value := parties[name]
		if role := roleOf(name); role == Consignee || role == Endorsee || isEmpty(value) {
			continue
		}
		if !bystanders[name] || name == "other" && value.Value.Kind() != '[' || speaksOfTitle(value) {
			return name
		}
	}
	for party := range parties["other"].Items() {
		if !bystanderFunctions[codeOf(party.Member("partyFunction"))] {
			return "other"
		}
	}
	return ""
}

// requestFields are those of DCSA's IssuanceRequest. Its document is read by itself, and the rest name a holder or are encoded.
var requestFields = setOf("document issueTo issuanceManifestSignedContent eBLVisualisationByCarrier transportDocumentReplacements")

func doubtInRequest(request object) string {
	for _, name := range request.names() {
		if !requestFields[name] && !ownFields[name] && roleOf(name) == "" && !isEmpty(request[name]) {
			return name
		}
	}
	return ""
}

// doubtInUnread is doubtIn for JSON of an unknown form. A bill that is wrapped in it is a doubt, and one that it only cites is none.
func doubtInUnread(whole canonical.Span, hasReference bool) (first string) {
	isDoubt := func(value canonical.Span) bool {
		return speaksOfTitle(value) || hasReference && len(referencesIn(value.Value)) > 0 && !onlyCites(objectOf(value))
	}
	index := 0
	for item := range whole.Items() {
		if isDoubt(item) {
			return fmt.Sprintf("[%d]", index)
		}
		index++
	}
	for name, value := range whole.Members() {
		name = cmp.Or(name, `""`)
		if (first == "" || name < first) && name != "isToOrder" && roleOf(name) != Holder && !isEmpty(value) && (hasTitleWord(name) || isDoubt(value)) {
			first = name
		}
	}
	return first
}

func onlyCites(o object) bool { return o[referenceField].Value != nil && doubtIn(o) == "" }

// isEmpty is namesNobody, except that false says something.
func isEmpty(s canonical.Span) bool { return namesNobody(s) && s.Value.Kind() != 'f' }

var (
	titleWords = []string{"consignee", "consigned", "cnee", "endors", "indors", "bearer", "negotiab", "order", "ordre", "orden"}
	// otherOrders removes the phrases in which "order" has another sense.
	otherOrders = strings.NewReplacer("purchaseorder", "", "purchase order", "", "good order", "")
)

// speaksOfTitle tells whether any name or text in a value, at any depth, has one of the words in which a title is given.
func speaksOfTitle(s canonical.Span) bool {
	text := s.Value
	if bytes.Contains(text, []byte(`\`)) { // A document's escapes are no part of it, and must not change the answer.
		text = text.Clone()
		_ = text.Format(jsontext.PreserveRawStrings(false)) // the document has been checked
	}
	return hasTitleWord(string(text))
}

func hasTitleWord(text string) bool {
	lower := strings.ToLower(text)
	return slices.ContainsFunc(titleWords, func(word string) bool {
		return strings.Contains(lower, word) && strings.Contains(otherOrders.Replace(lower), word)
	})
}
