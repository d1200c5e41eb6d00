package document

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
	"tidewater.example/tidewater/trade"
)

var spelling = strings.NewReplacer("_", "", "-", "", " ", "")

// doubtIn names the first field, at any depth and in any spelling, that speaks against a blank bill. No list has
// every envelope that a system puts around a document, and what such a field belongs to cannot be told. So it
// gives no terms, and only makes the caller give them.
func doubtIn(text []byte) string {
	if at := search(text, doubts); at != "" {
		return fmt.Sprintf("%.200q", at)
	}
	return ""
}

// referencesIn returns the transportDocumentReference of whatever an envelope holds, and a second if there is one that differs.
func referencesIn(text []byte) (found []string) {
	search(text, fieldTests{"transportdocumentreference": func(s canonical.Span) bool {
		reference := textOf(s)
		if s.Value.Kind() == '0' {
			reference = string(s.Value)
		}
		if normal, err := trade.NormalizeNumber(reference); err == nil {
			reference = normal
		}
		if reference != "" && !slices.Contains(found, reference) {
			found = append(found, reference)
		}
		return len(found) == 2
	}})
	return found
}

// fieldTests holds a test of a field's value by its name, in lower case and without separators.
type fieldTests map[string]func(canonical.Span) bool

// search returns the place of the first field, at any depth, that passes its test.
func search(text []byte, tests fieldTests) jsontext.Pointer {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return ""
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 {
			continue
		}
		passes := tests[strings.ToLower(spelling.Replace(token.String()))]
		if passes == nil {
			continue
		}
		if value, err := decoder.ReadValue(); err == nil && passes(canonical.Span{Value: value}) {
			return decoder.StackPointer()
		}
	}
}

var doubts = fieldTests{
	"consignee": namesSomebody, "consigneename": namesSomebody, "endorsee": namesSomebody, "endorseename": namesSomebody,
	"surrenderrequestcode":      namesSomebody,
	"istoorder":                 func(s canonical.Span) bool { return s.Value.Kind() != 't' && s.Value.Kind() != 'n' },
	"partyfunction":             func(s canonical.Span) bool { return partyFunctions[codeOf(s)] != "" },
	"transportdocumenttypecode": func(s canonical.Span) bool { return codeOf(s) == waybill },
	"transportdocumentstatus":   func(s canonical.Span) bool { return hasEnded(codeOf(s)) },
}

func namesSomebody(s canonical.Span) bool { return !namesNobody(s) }
