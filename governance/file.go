package governance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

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
// repeated or in another case, so that nothing in the file is dropped unseen.
func UnmarshalFile(text []byte, into any) error {
	return unmarshalWithin(text, into, func(text []byte, into any) error {
		err := jsonv2.Unmarshal(text, into, jsonv2.RejectUnknownMembers(true))
		var offset int64
		if meaning, ok := errors.AsType[*jsonv2.SemanticError](err); ok {
			offset = meaning.ByteOffset
		} else if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			offset = syntax.ByteOffset
		} else {
			return err
		}
		return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), err)
	})
}

func unmarshalWithin(text []byte, into any, unmarshal func([]byte, any) error) error {
	if len(text) > MaxFileSize {
		return fmt.Errorf("it is larger than the limit of %d bytes", MaxFileSize)
	}
	return unmarshal(text, into)
}
