package checked

import (
	"errors"
	"reflect"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func TestTwoPagesAgreeOnlyOnWhatBothHaveCovered(t *testing.T) {
	page := func(next uint64, entries ...Entry) Word[*Page] {
		return Word[*Page]{Answer: &Page{Entries: entries, Next: next, Certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: next}}}}
	}
	first, second, later := Entry{2, []byte("a"), 1}, Entry{5, []byte("b"), 1}, Entry{9, []byte("c"), 1}
	keyless := Entry{5, []byte("b"), protocol.UnknownKey}
	for name, test := range map[string]struct {
		other Word[*Page]
		want  []Entry // nil if they differ
	}{
		"the same":             {page(8, first, second), []Entry{first, second}},
		"a longer one":         {page(10, first, second, later), []Entry{first, second}},
		"one that lacks a key": {page(8, first, keyless), []Entry{first, keyless}},
		"an omission":          {page(10, first, later), nil},
		"an addition":          {page(8, first, second, Entry{6, []byte("x"), 1}), nil},
		"other bytes":          {page(8, first, Entry{5, []byte("x"), 1}), nil},
		"another position":     {page(8, first, Entry{4, []byte("b"), 1}), nil},
		"another key":          {page(8, first, Entry{5, []byte("b"), 2}), nil},
	} {
		honest := page(8, first, second)
		for _, pair := range [][2]Word[*Page]{{honest, test.other}, {test.other, honest}} {
			got, err := new(pageMatter).Agree(t.Context(), pair[0], pair[1])
			if test.want == nil && !errors.Is(err, ErrDiffer) || test.want != nil && (err != nil || got.Next != 8 || !reflect.DeepEqual(got.Entries, test.want)) {
				t.Errorf("%s: %+v, %v", name, got, err)
			}
		}
	}
}

func TestRowsOfOneSizeAgreeOnlyInEveryByte(t *testing.T) {
	rows := func(body string) Word[RowsReply] { return Word[RowsReply]{Answer: RowsReply{body: []byte(body)}} }
	if _, err := new(Rows).Agree(t.Context(), rows("a"), rows("a")); err != nil {
		t.Errorf("equal answers: %v", err)
	}
	if _, err := new(Rows).Agree(t.Context(), rows("a"), rows("b")); !errors.Is(err, ErrDiffer) {
		t.Errorf("different answers: %v", err)
	}
}
