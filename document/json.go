package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNotJSON means that content is not one JSON object or array.
var ErrNotJSON = errors.New("not a JSON object or array")

// maxExponent bounds the exponent with which a number other than zero is written.
const maxExponent = 400

var (
	errNoOpening = fmt.Errorf("%w: it does not begin with { or [", ErrNotJSON)
	errTooDeep   = fmt.Errorf("objects and arrays are nested deeper than the limit of %d", MaxDepth)
)

// ParseJSON is Parse for content that must be JSON.
func ParseJSON(content []byte) (*Document, error) {
	switch {
	case len(content) == 0:
		return nil, errors.New("the document is empty")
	case len(content) > MaxSize:
		return nil, fmt.Errorf("the document is larger than the limit of %d MiB", MaxSize>>20)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotJSON, err)
	}
	if err := checkSyntax(text); err != nil {
		return nil, err
	}
	if err := checkUTF16(content, text); err != nil {
		return nil, err
	}
	if err := checkFaithful(text); err != nil {
		return nil, err
	}
	canonical := jsontext.Value(text) // the transform's own copy, which may be overwritten
	if err := canonical.Canonicalize(); err != nil {
		return nil, fmt.Errorf("the JSON has no RFC 8785 form: %w", err)
	}
	d := &Document{Checksum: sha256.Sum256(canonical), JSON: true}
	return d, d.readDCSA(canonical)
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
		return errTooDeep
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

// checkFaithful refuses valid JSON whose canonical form could stand for another document too.
func checkFaithful(text []byte) error {
	for offset := 0; offset < len(text); {
		character, size := utf8.DecodeRune(text[offset:])
		if character == utf8.RuneError && size == 1 {
			return fmt.Errorf("line %d: byte 0x%02X is not UTF-8: save the file as UTF-8", lineAt(text, int64(offset)), text[offset])
		}
		offset += size
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for {
		token, err := decoder.ReadToken()
		offset := decoder.InputOffset()
		switch syntax, invalid := errors.AsType[*jsontext.SyntacticError](err); {
		case errors.Is(err, io.EOF):
			return nil
		case invalid && errors.Is(err, jsontext.ErrDuplicateName):
			offset, err = syntax.ByteOffset, fmt.Errorf("duplicate key %.80q: readers would differ on which value counts, so keep only one", syntax.JSONPointer.LastToken())
		case invalid:
			offset, err = syntax.ByteOffset, fmt.Errorf("the JSON has no RFC 8785 form: %w", syntax.Err)
		case decoder.StackDepth() > MaxDepth:
			err = errTooDeep
		case token.Kind() == '0':
			err = checkNumber(token.String())
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineAt(text, offset), err)
		}
	}
}

// checkNumber refuses a number whose value would change on the way through a 64-bit float, as RFC 8785
// sends it. Another spelling of the same value, such as 1.50 for 1.5, is fine.
func checkNumber(number string) error {
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return fmt.Errorf("the number %.80s is too large for RFC 8785: write it as a string", number)
	}
	if rounded := strconv.FormatFloat(value, 'g', -1, 64); significantDigits(rounded) != significantDigits(number) {
		return fmt.Errorf("RFC 8785 would change the number %.80s to %s: write it as a string", number, jsontext.Float(value))
	}
	// strconv misreads a very long exponent or mantissa, which zeros can balance: it takes one spelling of
	// 1e90004 for 0.1. No double needs an exponent beyond 324.
	if _, exponent, ok := strings.Cut(strings.ToLower(number), "e"); ok && value != 0 {
		if power, err := strconv.Atoi(exponent); err != nil || power < -maxExponent || power > maxExponent {
			return fmt.Errorf("the number %.80s has an exponent beyond %d: write it as a string", number, maxExponent)
		}
	}
	return nil
}

func significantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}
