package document

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
)

var spelling = strings.NewReplacer("_", "", "-", "", " ", "")

// doubtIn names the first field, at any depth and in any spelling, that speaks against a blank bill. No list has
// every envelope that a system puts around a document, and what such a field belongs to cannot be told. So it
// gives no terms, and only makes the caller give them.
func doubtIn(text []byte) string {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return ""
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 {
			continue
		}
		name := token.String()
		doubtful := doubts[strings.ToLower(spelling.Replace(name))]
		if doubtful == nil {
			continue
		}
		if value, err := decoder.ReadValue(); err == nil && doubtful(canonical.Span{Value: value}) {
			return fmt.Sprintf("%.200q", decoder.StackPointer())
		}
	}
}

var doubts = map[string]func(canonical.Span) bool{
	"consignee": namesSomebody, "consigneename": namesSomebody, "endorsee": namesSomebody, "endorseename": namesSomebody,
	"surrenderrequestcode":      namesSomebody,
	"istoorder":                 func(s canonical.Span) bool { return s.Value.Kind() != 't' && s.Value.Kind() != 'n' },
	"partyfunction":             func(s canonical.Span) bool { return partyFunctions[codeOf(s)] != "" },
	"transportdocumenttypecode": func(s canonical.Span) bool { return codeOf(s) == waybill },
	"transportdocumentstatus":   func(s canonical.Span) bool { return hasEnded(codeOf(s)) },
}

func namesSomebody(s canonical.Span) bool { return !namesNobody(s) }
