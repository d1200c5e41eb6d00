package book

import (
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/trade"
)

func TestGrantedNamesMoveTheirPlaceOnlyWithoutAGap(t *testing.T) {
	b, name := Book(filepath.Join(t.TempDir(), "book")), Name{trade.KindBill, "m1/~sA", "m1/1", []byte("key")}
	check(t, b.Add(Place{}, Place{Basis: "a", Next: 10}, nil))
	for _, step := range []struct{ from, end, named uint64 }{{11, 20, 0}, {10, 20, 20}, {5, 15, 20}, {21, 40, 20}, {20, 30, 30}} {
		check(t, b.KeepGranted(step.from, step.end, []Name{name}))
		found, place, err := b.ByNumbers([]Name{name})
		if check(t, err); place.Named != step.named || place.Next != 10 || len(found[0]) != 1 {
			t.Errorf("after %+v the book is at %+v, with %v", step, place, found)
		}
	}
}
