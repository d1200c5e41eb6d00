package governance

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// describeSlip puts the decoder's error into the words of the person who edited the file, and adds the line.
func describeSlip(text []byte, err error) error {
	var offset int64
	var words string
	if meaning, ok := errors.AsType[*jsonv2.SemanticError](err); ok {
		offset, words = meaning.ByteOffset, describeMeaning(meaning)
	} else if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, words = syntax.ByteOffset, describeSyntax(text, syntax)
	} else {
		return err
	}
	return fmt.Errorf("line %d: %s", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), words)
}

func describeSyntax(text []byte, e *jsontext.SyntacticError) string {
	rest := bytes.TrimSpace(text[min(e.ByteOffset, int64(len(text))):])
	switch {
	case len(bytes.TrimSpace(text)) == 0:
		return "the file is empty"
	case errors.Is(e, io.ErrUnexpectedEOF):
		return "the file ends too soon: it was cut short, or lacks a closing bracket or quotation mark"
	case errors.Is(e, jsontext.ErrDuplicateName):
		return fmt.Sprintf("%s is given twice: remove one", fieldAt(e.JSONPointer))
	}
	rest, _, _ = bytes.Cut(rest, []byte("\n"))
	return fmt.Sprintf("this is not valid JSON, at %.20q: JSON is UTF-8, with text in straight double quotation marks, a comma between items but none after the last, and no comments", rest)
}

func describeMeaning(e *jsonv2.SemanticError) string {
	field := fieldAt(e.JSONPointer)
	_, isNumber := errors.AsType[*strconv.NumError](e.Err)
	switch {
	case errors.Is(e, jsonv2.ErrUnknownName):
		return fmt.Sprintf("%s is not a known field: check its spelling, and that it is in lower case", field)
	case e.GoType == nil:
		return field + " has a value that it cannot take"
	case e.Err == nil, isNumber, errors.Is(e, strconv.ErrSyntax), errors.Is(e, strconv.ErrRange), isText(e.GoType) && e.JSONKind != '"' && e.JSONKind != 0:
		return fmt.Sprintf("%s must be %s", field, describeType(e.GoType))
	}
	return fmt.Sprintf("%s: %v", field, e.Err)
}

func fieldAt(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "the file"
	}
	return fmt.Sprintf("%.100q", pointer)
}

// isText tells whether JSON has a type's values as strings.
func isText(t reflect.Type) bool {
	isBytes := (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && t.Elem().Kind() == reflect.Uint8
	return t.Kind() == reflect.String || isBytes || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func describeType(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case isText(t):
		return "text in double quotation marks"
	case t.Kind() == reflect.Bool:
		return "true or false, with no quotation marks"
	case zero.CanUint():
		return fmt.Sprintf("a whole number from 0 to 2^%d − 1, with no quotation marks", t.Bits())
	case zero.CanInt():
		return fmt.Sprintf("a whole number below 2^%d, with no quotation marks", t.Bits()-1)
	case zero.CanFloat():
		return "a number, with no quotation marks"
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		return "a list in square brackets"
	}
	return "an object in curly brackets"
}
