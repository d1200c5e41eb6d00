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

func hasTooManyValues(text []byte) bool { return countValues(text) > maxValues }

// countValues counts the values inside a JSON text's arrays and objects, up to one past the limit. It does
// not check the syntax.
func countValues(text []byte) (values int) {
	quoted, due := false, false // one is due after a comma or an opening bracket
	for i := 0; i < len(text) && values <= maxValues; i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case quoted:
			quoted = c != '"'
		case c > ' ':
			if due && c != ']' && c != '}' {
				values++
			}
			quoted, due = c == '"', c == ',' || c == '[' || c == '{'
		}
	}
	return values
}

// isJSONOfTooManyValues is hasTooManyValues for a file that may be of any kind.
func isJSONOfTooManyValues(file []byte) bool {
	if bytes.Count(file, []byte{','})+bytes.Count(file, []byte{'['})+bytes.Count(file, []byte{'{'}) <= maxValues {
		return false
	}
	text := entry.FileText(file)
	return hasTooManyValues(text) && json.Valid(text)
}
