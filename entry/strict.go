package entry

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxExactNumber is the largest number up to which a double is exact. Files hold no larger position or
// size, so that a verifier in any language reads the same one.
const MaxExactNumber = 1<<53 - 1

// UnmarshalStrict decodes a file that verifiers must all read alike. Its layout, the order of its fields
// and the escapes in its strings are free, and nothing else is. Go's JSON decoders take a missing or null
// number for 0, and let base64 be spelled in several ways.
//
// A field's json tag names it. It may be absent or null only if it is a list, or has omitempty or
// omitzero. Byte slices and arrays are base64.
func UnmarshalStrict(text []byte, into any) error {
	if bytes.HasPrefix(text, []byte("\uFEFF")) {
		return errors.New("it begins with a byte-order mark: save it as UTF-8 without one")
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(text))
	err := readValue(d, reflect.ValueOf(into).Elem())
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("it is not valid JSON at byte %d, in %.100q: %w", syntax.ByteOffset, syntax.JSONPointer, syntax.Err)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("it is empty")
	}
	if err != nil {
		if where := d.StackPointer(); where != "" {
			return fmt.Errorf("%.100q %w", where, err)
		}
		return fmt.Errorf("it %w", err)
	}
	if _, err := d.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("there is more text after the JSON value")
	}
	return nil
}

func readValue(d *jsontext.Decoder, v reflect.Value) error {
	if v.Kind() == reflect.Pointer {
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	token, err := d.ReadToken()
	if err != nil {
		return err
	}
	switch kind, given := v.Kind(), token.Kind(); {
	case kind == reflect.Struct && given == '{':
		return readStruct(d, v)
	case kind == reflect.Map && given == '{':
		return readMap(d, v)
	case isList(v.Type()) && given == '[':
		return readList(d, v)
	case isBytes(v.Type()) && given == '"':
		return setBytes(v, token.String())
	case (v.CanUint() || v.CanInt()) && given == '0':
		return setNumber(v, token.String())
	case kind == reflect.String && given == '"':
		v.SetString(token.String())
	case kind == reflect.Bool && (given == 't' || given == 'f'):
		v.SetBool(token.Bool())
	default:
		return errors.New("has the wrong JSON type")
	}
	return nil
}

func isBytes(t reflect.Type) bool {
	return (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && t.Elem().Kind() == reflect.Uint8
}

func isList(t reflect.Type) bool { return t.Kind() == reflect.Slice && !isBytes(t) }

func setBytes(v reflect.Value, text string) error {
	b, err := base64.StdEncoding.Strict().DecodeString(text)
	switch {
	case err != nil || base64.StdEncoding.EncodedLen(len(b)) != len(text): // even Strict skips line breaks
		return errors.New("is not standard base64")
	case v.Kind() == reflect.Slice:
		v.SetBytes(b)
	case len(b) != v.Len():
		return fmt.Errorf("has %d bytes, not %d", len(b), v.Len())
	default:
		copy(v.Bytes(), b)
	}
	return nil
}

func setNumber(v reflect.Value, text string) error {
	switch n, err := strconv.ParseUint(text, 10, 63); {
	case err == nil && v.CanInt() && !v.OverflowInt(int64(n)):
		v.SetInt(int64(n))
	case err == nil && v.CanUint() && !v.OverflowUint(n) && n <= MaxExactNumber:
		v.SetUint(n)
	default:
		return errors.New("is not a whole number from 0 to 2^53 − 1")
	}
	return nil
}

// readEach calls read for each element or member, and then reads the closing bracket.
func readEach(d *jsontext.Decoder, read func() error) error {
	for d.PeekKind() != ']' && d.PeekKind() != '}' {
		if err := read(); err != nil {
			return err
		}
	}
	_, err := d.ReadToken()
	return err
}

func readList(d *jsontext.Decoder, v reflect.Value) error {
	return readEach(d, func() error {
		v.Grow(1)
		v.SetLen(v.Len() + 1)
		return readValue(d, v.Index(v.Len()-1))
	})
}

func readMap(d *jsontext.Decoder, v reflect.Value) error {
	v.Set(reflect.MakeMap(v.Type()))
	return readEach(d, func() error {
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if err := readValue(d, key); err != nil {
			return err
		}
		err := readValue(d, value)
		v.SetMapIndex(key, value)
		return err
	})
}

// readStruct leaves it to the decoder to refuse a repeated name.
func readStruct(d *jsontext.Decoder, v reflect.Value) error {
	fields := fieldsOf(v.Type())
	given := make([]bool, len(fields))
	err := readEach(d, func() error {
		token, err := d.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		i := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if i < 0 {
			return errors.New("is an unknown field")
		}
		if given[i] = true; fields[i].optional && d.PeekKind() == 'n' {
			return d.SkipValue()
		}
		return readValue(d, v.FieldByIndex(fields[i].index))
	})
	for i, f := range fields {
		if err == nil && !given[i] && !f.optional {
			return fmt.Errorf("has no %q", f.name)
		}
	}
	return err
}

type field struct {
	name     string
	index    []int
	optional bool
}

var knownFields sync.Map // of []field, by reflect.Type

func fieldsOf(t reflect.Type) (fields []field) {
	if known, ok := knownFields.Load(t); ok {
		return known.([]field)
	}
	for _, f := range reflect.VisibleFields(t) {
		if name, omission, _ := strings.Cut(f.Tag.Get("json"), ","); name != "" && name != "-" {
			fields = append(fields, field{name, f.Index, omission != "" || isList(f.Type)})
		}
	}
	knownFields.Store(t, fields)
	return fields
}
