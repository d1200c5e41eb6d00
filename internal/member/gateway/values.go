package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"

	"tidewater.example/tidewater/entry"
)

// maxValues bounds the work of putting a JSON document in canonical form, which for the largest takes ten
// seconds. The commands have no such limit, since a receipt must verify with any document.
const maxValues = 1_000_000

var errTooManyValues = refuse(http.StatusRequestEntityTooLarge, "too-large",
	"the gateway takes JSON of at most %d values; use the tidewater command or the SDK for this document", maxValues)

// hasTooManyValues counts the commas between a JSON text's values. It does not check the syntax.
func hasTooManyValues(text []byte) bool {
	commas, quoted := 0, false
	for i := 0; i < len(text) && commas < maxValues; i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			commas++
		}
	}
	return commas == maxValues
}

// isJSONOfTooManyValues is hasTooManyValues for a file that may be of any kind.
func isJSONOfTooManyValues(file []byte) bool {
	if bytes.Count(file, []byte{','}) < maxValues {
		return false
	}
	text := entry.FileText(file)
	return hasTooManyValues(text) && json.Valid(text)
}
