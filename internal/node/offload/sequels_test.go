package offload

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// hasSequel tells whether the bucket has the entries from a position up to the ledger's only certificate.
func (r *rig) hasSequel(end uint64) bool {
	listed, err := bucket.Sequels.List(r.t.Context(), r.Store)
	must(r.t, err)
	return slices.ContainsFunc(listed, func(o bucket.Supplement) bool {
		data, err := o.Read(r.t.Context(), r.Store)
		must(r.t, err)
		s := ledger.ReadStretch(new(entry.NewReader(data)))
		return o.Position == end && s.First == end && s.End() == r.Ledger.Committed() && s.Waypoints[0].Size == s.End()
	})
}

// A node may be destroyed at any moment.
func TestNoPackIsInTheBucketBeforeItsSequel(t *testing.T) {
	r := newRig(t, badbucket.Condition{})
	r.await("the uploads", func() bool {
		packs, err := bucket.ListPacks(t.Context(), r.Store)
		must(t, err)
		for _, o := range packs {
			if !r.hasSequel(o.Name.End) {
				t.Fatalf("%v has no sequel", o.Name)
			}
		}
		return len(packs) == fullPacks
	})
}

func TestABucketThatAnEarlierReleaseFilledGetsASequel(t *testing.T) {
	r := newRigOn(t, fullLedger(t, math.MaxUint64), badbucket.Condition{}, func(k *Keeper) {
		for number := range uint64(fullPacks) {
			storePacks(t, k, k.Ledger, k.Ledger.Segment(number).Span)
		}
		void := New(Config{Ledger: fullLedger(t, 0), Store: k.Store})
		must(t, void.storeSequel(t.Context(), k.Ledger.Segment(fullPacks-1).End))
	})
	end := r.Ledger.Segment(fullPacks - 1).End
	r.await("the sequel", func() bool { return len(r.bucket.Keys(string(bucket.Sequels))) > 1 })
	r.stop()
	r.Ledger.Append([][]byte{{0}}, []merkle.Hash{merkle.LeafHash([]byte{0})})
	r.Ledger.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: r.Ledger.Size(), Root: r.Ledger.Root()}})
	must(t, r.keepSequel(t.Context(), end))
	if keys := r.bucket.Keys(string(bucket.Sequels)); len(keys) != 2 {
		t.Errorf("beside the void sequel, the newest pack needs one, and the bucket has %v", keys)
	}
}

func TestASequelWithNoCertificateNearIsTheRestOfTheRequest(t *testing.T) {
	l, err := ledger.Open(vfs.NewMem(), "ledger", ledger.Tiny())
	const writes = 20
	for must(t, err); l.Size() < 2*certifiedWithin; {
		header := entry.Header{Time: 1, Member: "a", Sealed: l.Size()%writes == 0, Seal: entry.Seal{Entries: writes, Expiry: 2}}
		data := header.Append(nil)
		l.Append([][]byte{data}, []merkle.Hash{merkle.LeafHash(data)})
	}
	l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}})
	must(t, l.Write(l.Cut(platform.Stamp{})))
	for end, rest := range map[uint64]uint64{32: 8, 64: 16, 160: 0} {
		s, err := New(Config{Ledger: l}).sequelOf(end)
		want, failed := l.Read(end, end+rest, math.MaxInt)
		if must(t, errors.Join(err, failed)); !slices.EqualFunc(s.Entries, want, bytes.Equal) || len(s.Waypoints) > 0 {
			t.Errorf("the sequel at %d has %d entries", end, len(s.Entries))
		}
	}
}
