package entry

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// MarshalCanonical encodes the rare, readable formats: compact JSON with fields in their declared
// order. It panics on a type that JSON cannot hold.
func MarshalCanonical(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", v, err))
	}
	return b
}

// UnmarshalCanonical decodes into v, and accepts only the bytes that MarshalCanonical gives for the
// result. So no leniency of a JSON parser can make two nodes read one entry differently.
func UnmarshalCanonical(b []byte, v any) error {
	if err := json.Unmarshal(b, v); err != nil {
		return err
	}
	if again, err := json.Marshal(v); err != nil || !bytes.Equal(again, b) {
		return errors.New("the JSON is not in canonical form, or has fields unknown to this release")
	}
	return nil
}
