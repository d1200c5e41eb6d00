package gateway

import (
	"bytes"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
)

// field is a parameter of a query, or a member of a body. Its json tag names it, and says whether it may
// be left out. One that is required and may be 0 is a pointer.
type field struct {
	reflect.StructField
	name     string
	required bool
}

func fieldsOf(t reflect.Type) (fields []field) {
	for _, f := range reflect.VisibleFields(t) {
		if !f.Anonymous {
			name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
			fields = append(fields, field{f, name, options == ""})
		}
	}
	return fields
}

// decode fills in a route's input. It refuses what it does not know, so that a misspelt option cannot
// pass for one that was left out.
func (c *call) decode(in any, fields []field) (err error) {
	value := reflect.ValueOf(in).Elem()
	var body []byte
	switch {
	case c.route.method == http.MethodGet:
		err = decodeQuery(c.r.URL.RawQuery, value, fields)
	case c.r.URL.RawQuery != "":
		err = malformed("%s takes no query; its fields go in the body", c.route.path)
	default:
		if body, err = c.readBody(); err != nil {
			return err
		}
		if body = bytes.TrimPrefix(body, []byte("\ufeff")); len(body) > maxBody { // Windows saves a file with that mark
			err = decodeLarge(body, in)
		} else {
			err = decodeBody(body, in)
		}
	}
	for i := 0; err == nil && i < len(fields); i++ {
		if f := &fields[i]; f.required && value.FieldByIndex(f.Index).IsZero() {
			err = malformed("%q is missing. %s", f.name, f.Tag.Get("doc"))
		}
	}
	if err != nil || !bytes.Contains(body, []byte(`""`)) && !bytes.Contains(body, []byte("null")) {
		return err
	}
	return checkNoneEmpty("", canonical.Span{Value: body})
}

// mayBeEmpty names the fields for which an empty text is plainly meant. Any other is most likely a variable that
// was not set, and must not pass for a field that was left out: an honour would skip its check of the amount.
var mayBeEmpty = []string{"after", "cursor", "node", "note", "value"}

// mayBeNull names the fields for which null plainly says "nobody" or "none". Any other, such as an amount or a
// version, guards the write or decides what it does.
var mayBeNull = []string{"to", "holder", "endorsee", "nominated", "advising", "confirming", "file", "add", "revoke", "note", "node"}

// checkNoneEmpty looks at all that a value holds. path leads to that value, and ends in a slash unless it is the body.
// The route's type has bounded the depth, since what a file or a receipt holds is left to its own parser.
func checkNoneEmpty(path string, value canonical.Span) error {
	for name, part := range partsOf(value) {
		switch kind := part.Value.Kind(); {
		case string(part.Value) == `""` && !slices.Contains(mayBeEmpty, path+name):
			return isEmpty(path + name)
		case kind == 'n' && !slices.Contains(mayBeNull, path+name):
			return malformed("%.100q is null; give it a value, or leave it out", path+name)
		case (kind == '{' || kind == '[') && path != "files/" && !slices.Contains([]string{"file", "original_from", "receipt"}, path+name):
			if err := checkNoneEmpty(path+name+"/", part); err != nil {
				return err
			}
		}
	}
	return nil
}

// partsOf yields the members of an object by name, or the items of an array by number.
func partsOf(value canonical.Span) iter.Seq2[string, canonical.Span] {
	if value.Value.Kind() != '[' {
		return value.Members()
	}
	return func(yield func(string, canonical.Span) bool) {
		number := 0
		for item := range value.Items() {
			if !yield(strconv.Itoa(number), item) {
				return
			}
			number++
		}
	}
}

// singleHeaders take one value each. Of two, the gateway would read the first, and the caller may have meant the last.
var singleHeaders = []string{"Authorization", "Content-Encoding", "Content-Type", "Last-Event-Id", positionHeader}

func checkNoneRepeated(header http.Header) error {
	for _, name := range singleHeaders {
		if values := header[name]; len(values) > 1 && slices.ContainsFunc(values, func(v string) bool { return v != values[0] }) {
			return malformed("the header %s is given twice, with different values", name)
		}
	}
	return nil
}

func isEmpty(name string) error {
	return malformed("%q is empty; give it a value, or leave it out", name)
}

// decodeBody is strict where encoding/json is not: a name twice or in another case, or bytes that are not
// UTF-8, would let the caller and the gateway read one request in two ways.
func decodeBody(body []byte, in any) error {
	return bodyProblem(json.Unmarshal(body, in, json.RejectUnknownMembers(true)))
}

func bodyProblem(err error) error {
	if err == nil {
		return nil
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return malformed("the body is not valid JSON at byte %d, in %.100q: %v", syntax.ByteOffset, syntax.JSONPointer, syntax.Err)
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return malformed("%.300v", err.Error())
	case meaning.Err == nil:
		return malformed("%.100q has the wrong JSON type; /openapi.json gives the right one", meaning.JSONPointer)
	}
	return malformed("%.100q: %.300v", meaning.JSONPointer, meaning.Err.Error())
}

func decodeQuery(query string, in reflect.Value, fields []field) error {
	values, err := url.ParseQuery(query)
	if err != nil {
		return malformed("the query is not valid: %v", err)
	}
	for name, texts := range values {
		i := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		switch {
		case i < 0:
			return malformed("there is no parameter %.40q", name)
		case len(texts) > 1:
			return malformed("the parameter %q is given twice", name)
		}
		if err := fields[i].set(in.FieldByIndex(fields[i].Index), texts[0]); err != nil {
			return err
		}
	}
	return nil
}

// set parses a parameter, and holds it to the enum and maximum that the OpenAPI document shows.
func (f *field) set(value reflect.Value, text string) error {
	if value.Kind() == reflect.Pointer {
		value.Set(reflect.New(value.Type().Elem()))
		value = value.Elem()
	}
	switch value.Kind() {
	case reflect.Bool:
		if text != "true" && text != "false" {
			return malformed("%q is true or false, not %.40q", f.name, text)
		}
		value.SetBool(text == "true")
	case reflect.Uint64:
		number, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return malformed("%q is a whole number from 0 up, not %.40q", f.name, text)
		}
		if most, err := strconv.ParseUint(f.Tag.Get("maximum"), 10, 64); err == nil && number > most {
			return malformed("%q is %d at most", f.name, most)
		}
		value.SetUint(number)
	default:
		if enum := f.Tag.Get("enum"); enum != "" && !slices.Contains(strings.Split(enum, ","), text) {
			return malformed("%q is one of %s, not %.40q", f.name, enum, text)
		}
		if text == "" && !f.required && !slices.Contains(mayBeEmpty, f.name) {
			return isEmpty(f.name)
		}
		value.SetString(text)
	}
	return nil
}
