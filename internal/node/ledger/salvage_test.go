package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
)

// recordOffsets returns where each record of a pack begins, and then where its index does.
func recordOffsets(data []byte) []int {
	offsets := []int{0}
	for h, ok := pack.ParseHeader(data); ok; h, ok = pack.ParseHeader(data[offsets[len(offsets)-1]:]) {
		offsets = append(offsets, offsets[len(offsets)-1]+int(h.Length))
	}
	return offsets
}

func flipped(data []byte, offsets ...int) []byte {
	data = slices.Clone(data)
	for _, at := range offsets {
		data[at] ^= 1
	}
	return data
}

// lastCopyHarms are for the pack of positions 32 to 63, which has eight records and two pages.
var lastCopyHarms = map[string]struct {
	harm func(data []byte, offsets []int) []byte
	lost []Span
}{
	"the last record of a page": {func(b []byte, at []int) []byte { return flipped(b, at[4]-1) }, []Span{{44, 48}}},
	"the last record":           {func(b []byte, at []int) []byte { return flipped(b, at[8]-1) }, []Span{{60, 64}}},
	"the last page":             {func(b []byte, _ []int) []byte { return flipped(b, len(b)-1) }, nil},
	"both pages":                {func(b []byte, at []int) []byte { return flipped(b, at[8], len(b)-1) }, nil},
	"a cut in the index":        {func(b []byte, _ []int) []byte { return b[:len(b)-1] }, nil},
	"a cut in the records":      {func(b []byte, at []int) []byte { return b[:at[4]+1] }, []Span{{48, 64}}},
}

func (d *driver) checkLacksOnly(lost []Span) {
	d.t.Helper()
	if must(d.t, serves(d.Ledger, d.synced, true)); !slices.Equal(d.Lacking(), lost) {
		d.t.Fatalf("it lacks %v, and only %v are damaged", d.Lacking(), lost)
	}
}

func TestDamageToTheLastCopyInABucketCostsNoSoundPart(t *testing.T) {
	for name, c := range lastCopyHarms {
		t.Run(name, func(t *testing.T) {
			d, b, objects := offloaded(t, 200)
			o := objects[1]
			b.packs[o.Name] = c.harm(b.packs[o.Name], recordOffsets(b.packs[o.Name]))
			o.Size = int64(len(b.packs[o.Name]))
			d.Release(Span{32, 64})
			if err := d.Restore(o, func(*entry.Certificate) bool { return false }, unpaced); !errors.Is(err, ErrRemoteDamaged) {
				t.Fatalf("copying it gives %v", err)
			}
			d.checkLacksOnly(c.lost)
			if w := d.Waypoint(32); w.Size <= 64 {
				t.Error("it has kept a waypoint that is not signed")
			}
			must(t, d.Inspect())
			d.reopenWith(b)
			d.checkLacksOnly(c.lost)
		})
	}
}

func TestDamageToTheLastCopyOnADiskCostsNoSoundPart(t *testing.T) {
	for name, c := range lastCopyHarms {
		t.Run(name, func(t *testing.T) {
			d := harmedOnDisk(t, c.harm)
			d.checkLacksOnly(c.lost)
			d.reopen()
			d.checkLacksOnly(c.lost)
		})
	}
}

// harmedOnDisk returns a ledger that has taken back all that it could of its second pack.
func harmedOnDisk(t *testing.T, harm func(data []byte, offsets []int) []byte) *driver {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(200)
	for range 2 { // until no base has the hashes of the packs that were merged
		must(t, errors.Join(d.moveBase(), d.Inspect(), d.Inspect(), d.moveBase()))
		d.reopen()
	}
	path := d.packAt(40).path
	must(t, d.Close())
	data := d.backup()[path]
	d.put(map[string][]byte{path: harm(data, recordOffsets(data))})
	d.open()
	_, err := d.Reclaim(Span{End: d.Archived()})
	must(t, errors.Join(err, d.Inspect()))
	scrub(t, d.Ledger)
	_, err = d.Reclaim(Span{End: d.Archived()})
	must(t, errors.Join(err, d.moveBase()))
	return d
}
