package governance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/entry"
)

// MaxFileSize bounds the JSON files that members exchange, in bytes.
const MaxFileSize = 1 << 20

// MarshalFile returns JSON for people to read and pass around.
func MarshalFile(v any) []byte {
	var text bytes.Buffer
	_ = json.Indent(&text, entry.MarshalCanonical(v), "", "  ") // the input is valid
	return append(text.Bytes(), '\n')
}

// UnmarshalFile reads such a file, which a person may have written. It refuses a field that is unknown,
// repeated or in another case, so that nothing in the file is dropped unseen, and a null that would be read as zero.
func UnmarshalFile(text []byte, into any) error {
	return unmarshalWithin(text, into, func(text []byte, into any) error {
		return describeSlip(text, jsonv2.Unmarshal(text, into, jsonv2.RejectUnknownMembers(true), jsonv2.WithUnmarshalers(noNullForZero)))
	})
}

// noNullForZero lets null stand only for what can be absent: a list, a map or a pointer.
var noNullForZero = jsonv2.UnmarshalFromFunc(func(decoder *jsontext.Decoder, into any) error {
	kind := reflect.TypeOf(into).Elem().Kind()
	if decoder.PeekKind() == 'n' && kind != reflect.Slice && kind != reflect.Map && kind != reflect.Pointer {
		return errors.New("null is not a value here; give one, or leave the field out")
	}
	return errors.ErrUnsupported // which has the value decoded as usual
})

// UnmarshalJSON wants both numbers. One that was missing or null would count as 0, and make a rule far weaker than was meant.
func (f *Fraction) UnmarshalJSON(text []byte) error {
	type fraction Fraction // without this method
	return entry.UnmarshalStrict(text, (*fraction)(f))
}

// UnmarshalJSON wants both ends, or a slip would give up the history from its start.
func (s *Span) UnmarshalJSON(text []byte) error {
	type span Span
	return entry.UnmarshalStrict(text, (*span)(s))
}

func unmarshalWithin(text []byte, into any, unmarshal func([]byte, any) error) error {
	if len(text) > MaxFileSize {
		return fmt.Errorf("it is larger than the limit of %d bytes", MaxFileSize)
	}
	return unmarshal(text, into)
}
