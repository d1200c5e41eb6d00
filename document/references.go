package document

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
	"tidewater.example/tidewater/trade"
)

var separators = strings.NewReplacer("_", "", "-", "", " ", "")

// referencesIn returns the transportDocumentReference of whatever an envelope holds, at any depth, and a second if there is one that differs.
func referencesIn(text []byte) (found []string) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	for len(found) < 2 {
		token, err := decoder.ReadToken()
		if err != nil {
			break
		}
		kind, length := decoder.StackIndex(decoder.StackDepth())
		if kind != '{' || length%2 == 0 || !strings.EqualFold(separators.Replace(token.String()), referenceField) {
			continue
		}
		value, _ := decoder.ReadValue() // the document has been checked
		reference := textOf(canonical.Span{Value: value})
		if value.Kind() == '0' {
			reference = string(value)
		}
		if normal, err := trade.NormalizeNumber(reference); err == nil {
			reference = normal
		}
		if reference != "" && !slices.Contains(found, reference) {
			found = append(found, reference)
		}
	}
	return found
}
