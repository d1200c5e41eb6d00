package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/canonical"
)

// ErrNotJSON means that content is not one JSON object or array.
var ErrNotJSON = errors.New("not a JSON object or array")

var errNoOpening = fmt.Errorf("%w: it does not begin with { or [", ErrNotJSON)

// ParseJSON is Parse for content that must be JSON.
func ParseJSON(content []byte) (*Document, error) {
	switch {
	case len(content) == 0:
		return nil, errors.New("the document is empty")
	case len(content) > MaxSize:
		return nil, fmt.Errorf("the document is larger than the limit of %d MiB", MaxSize>>20)
	}
	text := entry.FileText(content)
	if err := checkSyntax(text); err != nil {
		return nil, err
	}
	if err := checkUTF16(content, text); err != nil {
		return nil, err
	}
	if err := checkUTF8(text); err != nil {
		return nil, err
	}
	form, fault := canonical.Read(text)
	if fault != nil {
		return nil, fmt.Errorf("line %d: %w", lineAt(text, fault.Offset), fault)
	}
	return describe(form, canonical.Span{Value: text})
}

// TransportText returns the text of a document's Transport, given the content from which that was parsed.
func TransportText(request []byte) []byte {
	return canonical.Span{Value: entry.FileText(request)}.Member("document").Value
}

func checkSyntax(text []byte) error {
	if trimmed := bytes.TrimLeft(text, " \t\r\n"); len(trimmed) == 0 || trimmed[0] != '{' && trimmed[0] != '[' {
		return errNoOpening
	}
	if json.Valid(text) {
		return nil
	}
	var syntax *json.SyntaxError
	if err := json.Unmarshal(text, new(json.RawMessage)); !errors.As(err, &syntax) {
		return ErrNotJSON
	}
	// The decoder gives up at a depth of its own, and says so only in words. Such a file must not pass for plain bytes.
	if strings.Contains(syntax.Error(), "exceeded max depth") {
		return canonical.ErrTooDeep
	}
	return fmt.Errorf("%w: line %d: %w", ErrNotJSON, lineAt(text, syntax.Offset), syntax)
}

func lineAt(text []byte, offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }

// checkUTF16 refuses UTF-16 content that does not come back from its decoded text. The decoder turns
// a lone surrogate into U+FFFD, which would give different files one checksum.
func checkUTF16(content, text []byte) error {
	for mark, order := range map[string]unicode.Endianness{"\xff\xfe": unicode.LittleEndian, "\xfe\xff": unicode.BigEndian} {
		if !bytes.HasPrefix(content, []byte(mark)) {
			continue
		}
		if again, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().Bytes(text); err != nil || !bytes.Equal(again, content) {
			return errors.New("the UTF-16 text holds a lone surrogate: save the file as UTF-8")
		}
	}
	return nil
}

func checkUTF8(text []byte) error {
	if utf8.Valid(text) {
		return nil
	}
	for offset := 0; ; {
		character, size := utf8.DecodeRune(text[offset:])
		if character == utf8.RuneError && size == 1 {
			return fmt.Errorf("line %d: byte 0x%02X is not UTF-8: save the file as UTF-8", lineAt(text, int64(offset)), text[offset])
		}
		offset += size
	}
}
