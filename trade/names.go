package trade

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"tidewater.example/tidewater/entry"
)

// Limits, in bytes.
const (
	MaxNumberLength   = 100 // of the number of a bill, credit or drawing
	MaxCustomerLength = 64
	MaxValueSize      = 64000 // of a record
)

// NormalizeNumber trims and upper-cases the number of a bill, credit or drawing. It changes only ASCII
// and refuses the rest, so that each number has one spelling under every version of Unicode.
func NormalizeNumber(number string) (string, error) {
	normal := []byte(strings.Trim(number, " \t\r\n"))
	for i, c := range normal {
		if 'a' <= c && c <= 'z' {
			normal[i] = c - 'a' + 'A'
		}
	}
	return string(normal), checkNumber(string(normal))
}

func checkNumber(number string) error {
	if number == "" || len(number) > MaxNumberLength {
		return fmt.Errorf("a number has 1 to %d characters, not %d", MaxNumberLength, len(number))
	}
	if allWithin(number, '!', 'a'-1) { // as nearly all are
		return nil
	}
	for i := range len(number) {
		switch c := number[i]; {
		case c < ' ' || c > '~':
			character, _ := utf8.DecodeRuneInString(number[i:])
			return fmt.Errorf("the number %+q holds %U, which is not printable ASCII", number, character)
		case 'a' <= c && c <= 'z', c == ' ' && (i == 0 || i == len(number)-1):
			return fmt.Errorf("the number %q is not trimmed and in upper case", number)
		}
	}
	return nil
}

// ID returns the id of a bill or credit, ISSUER/NUMBER, with the number normalized.
func ID(issuer, number string) (string, error) {
	if err := entry.CheckName(issuer); err != nil {
		return "", err
	}
	number, err := NormalizeNumber(number)
	return issuer + "/" + number, err
}

// NormalizeID returns the one spelling of an id that a person has typed. A sealed id is typed as the ledger has it.
func NormalizeID(id string) (string, error) {
	issuer, number, ok := strings.Cut(id, "/")
	if !ok {
		return "", fmt.Errorf("%.60q is not an id: write ISSUER/NUMBER", id)
	}
	if issuer, number = strings.TrimSpace(issuer), strings.Trim(number, " \t\r\n"); isSealedNumber(number) {
		return issuer + "/" + number, entry.CheckName(issuer)
	}
	return ID(issuer, number)
}

func checkID(id string) error {
	issuer := Issuer(id)
	number := id[min(len(issuer)+1, len(id)):]
	if err := entry.CheckName(issuer); err != nil || isSealedNumber(number) {
		return err
	}
	return checkNumber(number)
}

// Issuer returns the member in the id of a bill or credit: its carrier or its issuing bank.
func Issuer(id string) string {
	if end := strings.IndexByte(id, '/'); end >= 0 { // This takes half as long as strings.Cut.
		return id[:end]
	}
	return id
}

// CheckRecordKey accepts 1 to entry.MaxDocumentLength bytes of UTF-8 with no ASCII control character.
func CheckRecordKey(key string) error {
	if key == "" || len(key) > entry.MaxDocumentLength {
		return fmt.Errorf("a record's key has 1 to %d bytes, not %d", entry.MaxDocumentLength, len(key))
	}
	if !utf8.ValidString(key) || strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r == 0x7f }) {
		return fmt.Errorf("the key %q is not UTF-8, or holds a control character", key)
	}
	return nil
}

func failOn(r *entry.Reader, err error) {
	if err != nil {
		r.Failf("%w", err)
	}
}
