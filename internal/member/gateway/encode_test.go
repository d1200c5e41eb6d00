package gateway

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
)

// savedVectors returns an answer for each receipt among the format's test vectors.
func savedVectors(t testing.TB) (all []*Saved) {
	paths, err := filepath.Glob("../../../receipt/testdata/cases/*.json")
	check(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		check(t, err)
		if r, err := receipt.Parse(text); err == nil {
			all = append(all, &Saved{Position: r.Position, ID: `a/"null}<`, Version: 2, Checksum: new(document.Checksum), Receipt: r})
		}
	}
	if len(all) < 20 {
		t.Fatalf("only %d vectors", len(all))
	}
	return all
}

func TestSavedIsEncodedAsEncodingJSONWould(t *testing.T) {
	var e encoder
	for _, saved := range savedVectors(t) {
		for range 2 { // the second time from the kept text
			var got bytes.Buffer
			e.encode(&got, saved)
			if want := string(mustEncode(json.Marshal(saved))) + "\n"; got.String() != want {
				t.Fatalf("got  %s\nwant %s", &got, want)
			}
		}
	}
}

func BenchmarkEncodeSaved(b *testing.B) {
	saved, body, e := savedVectors(b)[0], new(bytes.Buffer), new(encoder)
	for name, answer := range map[string]any{"shared": saved, "plain": *saved} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				body.Reset()
				e.encode(body, answer)
			}
		})
	}
}
