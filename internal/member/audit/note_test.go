package audit

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
)

func FuzzNote(f *testing.F) {
	l := found().grow("A", 50)
	first := l.newest
	l.replace("n4")
	trust := must(l.anchor().Verify(l.id()))
	var notes [][]byte
	for _, c := range []*entry.Certificate{first, l.newest, l.links[0].Certificate} {
		note := must(trust.Note(c))
		if got := parseNote(note); got.Checkpoint != c.Checkpoint || !slices.Equal(got.Signers, c.Signers) {
			f.Fatalf("%s is read as %+v", note, got)
		}
		notes = append(notes, note)
		f.Add(note)
	}
	f.Fuzz(func(t *testing.T, note []byte) {
		again, err := trust.Note(parseNote(note))
		if err == nil && !slices.ContainsFunc(notes, func(signed []byte) bool { return bytes.Equal(signed, again) }) {
			t.Fatalf("%q passes for %q", note, again)
		}
	})
}
