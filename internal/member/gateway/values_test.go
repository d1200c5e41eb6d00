package gateway

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestOnlyJSONOfTooManyValuesIsRefused(t *testing.T) {
	list := func(values int) string { return "[" + strings.Repeat("0,", values-1) + "0]" }
	for name, c := range map[string]struct {
		file    string
		refused bool
	}{
		"at the limit":     {list(maxValues), false},
		"one more":         {list(maxValues + 1), true},
		"with a mark":      {"\ufeff" + list(maxValues+1), true},
		"commas in a text": {`["\"` + list(maxValues+1) + `"]`, false},
		"nested arrays":    {"[" + strings.Repeat("[[[0]]],", maxValues/4) + "0]", true},
		"nested objects":   {"[" + strings.Repeat(`{"a":{"a":{"a":0}}},`, maxValues/4) + "0]", true},
		"empty ones":       {"[" + strings.Repeat("[ ],{},", maxValues/2-1) + "0,0]", false},
		"a spreadsheet":    {list(maxValues + 1)[1:], false},
	} {
		if _, err := (&File{Base64: []byte(c.file)}).parse(); errors.Is(err, errTooManyValues) != c.refused || !c.refused && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := decodeLarge([]byte(`{"file":{"json":`+list(maxValues+1)+`}}`), new(BillCheck)); !errors.Is(err, errTooManyValues) {
		t.Errorf("a document in place: %v", err)
	}
}

func FuzzValuesAreCountedAsADecoderWould(f *testing.F) {
	f.Add([]byte(`{"a,[":[[ ],{},"\\\"",[1, {"b":null}]]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		got := countValues(text)
		if !jsontext.Value(text).IsValid() {
			return
		}
		want, decoder := 0, jsontext.NewDecoder(bytes.NewReader(text))
		for {
			inside, tokens := decoder.StackIndex(decoder.StackDepth())
			token, err := decoder.ReadToken()
			if err != nil {
				break
			}
			if inside == '[' && token.Kind() != ']' || inside == '{' && tokens%2 == 1 {
				want++
			}
		}
		if got != want {
			t.Errorf("%d values, want %d", got, want)
		}
	})
}
