package entry_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
)

type sample struct {
	entry.Checkpoint
	Bytes   []byte         `json:"bytes"`
	Counts  map[string]int `json:"counts,omitempty"`
	Nested  []*sample      `json:"nested,omitempty"`
	Comment string         `json:"comment,omitempty"`
}

const sampleText = `{"size": 9007199254740991, "root": "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "set": 0, "bytes": "/w==", "counts": {"a": 1}}`

func TestStrictRefusalsNameThePlace(t *testing.T) {
	for _, c := range []struct{ old, with, want string }{
		{`"set": 0,`, ``, `it has no "set"`},
		{`"set": 0`, `"set": null`, `"/set" has the wrong JSON type`},
		{`"set": 0`, `"set": -0`, `"/set" is not a whole number`},
		{`"set": 0`, `"set": 0, "Set": 0`, `"/Set" is an unknown field`},
		{`"set": 0`, `"set": 0, "s\u0065t": 0`, `duplicate`},
		{`991`, `992`, `"/size" is not a whole number`},
		{`/w==`, `/x==`, `"/bytes" is not standard base64`},
		{`/w==`, `/w\n==`, `"/bytes" is not standard base64`},
		{`"AAAA`, `"`, `"/root" has 29 bytes, not 32`},
		{`"a": 1`, `"a": 1.0`, `"/counts/a" is not a whole number`},
		{`"a": 1}`, `"a": 1}, "nested": [null]`, `"/nested/0" has the wrong JSON type`},
		{`}}`, `}`, `not valid JSON`},
		{`}}`, `}]`, `not valid JSON`},
		{`}}`, `}} 1`, `more text`},
		{`{`, "\uFEFF{", `byte-order mark`},
		{sampleText, ` `, `empty`},
	} {
		err := entry.UnmarshalStrict([]byte(strings.Replace(sampleText, c.old, c.with, 1)), new(sample))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.with, err, c.want)
		}
	}
}

// FuzzStrict holds all that UnmarshalStrict accepts to the standard library's reading of it.
func FuzzStrict(f *testing.F) {
	f.Add(sampleText)
	f.Add(strings.Replace(sampleText, `"/w=="`, `"\/w==", "joint": null, "comment": "\u00e9", "nested": [`+sampleText+`]`, 1))
	f.Fuzz(func(t *testing.T, text string) {
		var got sample
		if entry.UnmarshalStrict([]byte(text), &got) != nil {
			return
		}
		var given, again any
		if err := json.Unmarshal([]byte(text), &given); err != nil {
			t.Fatal(err)
		}
		if err := json.Unmarshal(entry.MarshalCanonical(got), &again); err != nil || !reflect.DeepEqual(withoutEmpty(given), withoutEmpty(again)) {
			t.Fatalf("%s is read as %+v: %v", text, got, err)
		}
	})
}

// withoutEmpty drops the fields of a sample that omitempty may.
func withoutEmpty(value any) any {
	fields := value.(map[string]any)
	for name, field := range fields {
		if nested, ok := field.([]any); ok {
			for _, each := range nested {
				withoutEmpty(each)
			}
		}
		if text := string(entry.MarshalCanonical(field)); strings.Contains(`null false "" [] {}`, text) {
			delete(fields, name)
		}
	}
	return fields
}
