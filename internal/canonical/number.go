package canonical

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxExponent bounds the exponent with which a number other than zero is written.
const maxExponent = 400

// isPlain picks out the usual numbers, which are their own canonical form: a double keeps any 15 digits.
func isPlain(number []byte) bool {
	digits := bytes.TrimPrefix(number, []byte("-"))
	switch {
	case len(digits) > 15 || bytes.ContainsAny(digits, "eE"):
		return false
	case bytes.IndexByte(digits, '.') < 0:
		return string(number) != "-0"
	}
	return digits[len(digits)-1] != '0' && !bytes.HasPrefix(digits, []byte("0.000000"))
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
