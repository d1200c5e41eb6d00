package recovery_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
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

// The other disk has short segments, and knows only their hashes.
func TestABaseCarriesTheHashesOfEarlierPacks(t *testing.T) {
	h, fs := newHistory(t, 130, cargo), vfs.NewMem()
	dir, height := h.disk(newPath(t), 116, 120), ledger.Tiny().SegmentHeight
	for bundle := range uint64(6) {
		h.damageBundle(filepath.Join(dir, "ledger", "archive"), bundle)
	}
	h.ledger.Commit(h.certificates[120])
	check(t, ledger.Rebase(fs, "ledger", ledger.Tiny(), must(h.ledger.Base(h.sizeAfter(110)))), "")
	hashesOnly := must(ledger.Open(fs, "ledger", ledger.Tiny()))
	for outline := range ledger.SegmentOutlines(h.ledger, hashesOnly.Archived(), height) {
		check(t, hashesOnly.LearnOutline(outline), "")
	}
	d := h.inputs(newVoters)
	d.Pool = must(pool.Open(t.Context(), h.Genesis, d.Trust, dir))
	defer d.Pool.Close()
	check(t, d.Pool.AddLedger("hashes", hashesOnly), "")
	folder := filepath.Join(t.TempDir(), "plan")
	plan, file := must(d.Save(t.Context(), folder)), must(os.ReadFile(filepath.Join(folder, recovery.BaseFile)))
	h.checkInstalls(t, plan, file)

	carried, base := pack.Hashes{}, must(basefile.Open(bytes.NewReader(file)))
	check(t, base.SkipRows(), "")
	check(t, base.EachOutline(func(outline []byte) error { maps.Copy(carried, must(ledger.ParseOutline(outline))); return nil }), "")
	for segment := range uint64(6) {
		if carried[pack.Subtree{Level: height, Index: segment}] != must(h.ledger.Node(height, segment)) {
			t.Errorf("the base lacks the hash of segment %d", segment)
		}
	}
	h.mustKeep(120, h.fileOf(file))
}
