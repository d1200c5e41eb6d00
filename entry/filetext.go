package entry

import (
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// FileText returns a file's text in UTF-8. Windows adds a byte-order mark when it saves one, and its shell writes UTF-16.
func FileText(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // it replaces what it cannot decode
	return text
}
