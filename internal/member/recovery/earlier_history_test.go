package recovery_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// lackedBy returns the history before its start that a base does not carry.
func lackedBy(t *testing.T, base []byte) []copies.Span {
	var carried []copies.Span
	b := must(basefile.Open(bytes.NewReader(base)))
	check(t, b.SkipRows(), "")
	check(t, b.EachEarlier(func(s *ledger.Stretch, _ []merkle.Hash) error {
		carried = append(carried, copies.Span{First: s.First, End: s.End()})
		return nil
	}), "")
	return copies.Without([]copies.Span{{End: b.Start.First}}, copies.Union(carried))
}

func TestABaseCarriesTheEarlierHistoryOfEverySource(t *testing.T) {
	h := newHistory(t, 130, cargo)
	disk := func(last int, damaged ...uint64) string {
		dir := h.disk(newPath(t), last-4, last)
		for _, bundle := range append(damaged, 1) {
			h.damageBundle(filepath.Join(dir, "ledger", "archive"), bundle)
		}
		return dir
	}
	base := func(last int, from string, damaged ...uint64) string {
		_, file := h.mustKeep(last, from)
		for _, position := range damaged {
			e := must(h.ledger.Entry(position))
			flipBit(file, bytes.LastIndex(file, e)+len(e)/2)
		}
		return h.fileOf(file)
	}
	sound := disk(120)
	for name, sources := range map[string][]string{
		"two disks":                 {disk(120, 3), disk(120, 5)},
		"a disk and an older one":   {disk(120, 3), disk(100)},
		"a damaged and a sound one": {base(120, sound, 100), base(120, sound)},
		"two damaged bases":         {base(120, sound, 100, 171), base(120, sound, 141)},
		"a disk and an older base":  {disk(120, 3), base(100, disk(100))},
		"bases of different ages":   {base(120, disk(120, 3)), base(100, disk(100))},
	} {
		for range 2 {
			slices.Reverse(sources)
			_, file := h.mustKeep(120, sources...)
			if lacked := lackedBy(t, file); !slices.Equal(lacked, []copies.Span{{First: 32, End: 64}}) {
				t.Errorf("the base from %s lacks %v", name, lacked)
			}
		}
	}
}
