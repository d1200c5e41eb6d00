package join

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// newPackedSource is newSource with all of its history in packs.
func newPackedSource(t testing.TB, seed uint64) (h *host, snapshot uint64) {
	h, snapshot = newSource(t, seed)
	if h.reopen(); h.Ledger.Archived() < snapshot {
		t.Fatalf("only %d entries of %d are in packs", h.Ledger.Archived(), snapshot)
	}
	return h, snapshot
}

func honest(*packedHistory) (dies bool) { return false }

func TestASegmentIsWrittenOnceThoughItComesInPieces(t *testing.T) {
	source, snapshot := newPackedSource(t, 1)
	peers := newNetwork(t, source, map[string]quirks{"a": {packed: honest}})
	joiner := newHost(t, vfs.NewMem(), source.people, peers)
	joiner.join(source, snapshot)
	peers.requests("a").Store(0)
	must(t, joiner.fillPass(t.Context(), 0))
	segments := snapshot / source.Ledger.SegmentEntries()
	if asked := peers.requests("a").Load(); !joiner.Ledger.Whole() || uint64(asked) > segments+1 {
		t.Fatalf("after %d requests it lacks %v", asked, joiner.Ledger.Missing())
	}
	for segment := range segments {
		if packs := joiner.packsOf(segment * source.Ledger.SegmentEntries()); len(packs) != 1 {
			t.Errorf("segment %d is in %q", segment, packs)
		}
	}
	joiner.keepUntil(source, joiner.Ledger.Whole)
}

// repack replaces the bundle of a reply with a changed one whose checksums are right.
func repack(t *testing.T, source *host, h *packedHistory, change func(*pack.Bundle)) {
	options := source.folder.Ledger
	layout := pack.Layout{BundleHeight: options.BundleHeight, PageHeight: options.PageHeight}
	b, _, err := layout.Unpack(h.packed.Records, h.packed.First, source.Ledger)
	if err != nil {
		t.Error(err)
		return
	}
	change(b)
	var records bytes.Buffer
	if w, err := pack.NewWriter(layout, &records, b.First, source.Ledger); err == nil {
		w.Add(b)
		_ = w.Flush()
	}
	h.packed.Records = records.Bytes()
}

func TestALieAmidPackedHistoryCostsOnlyTime(t *testing.T) {
	effort.Medium(t)
	source, snapshot := newPackedSource(t, 1)
	const third = 8 // the place in each segment from which the source lies
	for name, lie := range map[string]func(*packedHistory){
		"a flipped bit": func(h *packedHistory) { h.packed.Records[len(h.packed.Records)/2] ^= 1 },
		"a changed entry": func(h *packedHistory) {
			repack(t, source, h, func(b *pack.Bundle) { b.Entries[1] = append(slices.Clone(b.Entries[1]), 0) })
		},
		"a forged waypoint": func(h *packedHistory) {
			size := h.packed.First + 1
			root, _ := source.Ledger.RootAt(size)
			repack(t, source, h, func(b *pack.Bundle) {
				b.Waypoint = source.people.Certify(entry.Checkpoint{Size: size, Root: root}, "n1")
			})
		},
		"a waypoint of another tree": func(h *packedHistory) {
			repack(t, source, h, func(b *pack.Bundle) {
				b.Waypoint = source.people.Certify(entry.Checkpoint{Size: b.First + 1}, "n1", "n2", "n3")
			})
		},
		"a changed edge":    func(h *packedHistory) { h.packed.Edge[0][0]++ },
		"a changed proof":   func(h *packedHistory) { h.proof = append(h.proof, [32]byte{}) },
		"no records":        func(h *packedHistory) { h.packed.Records = nil },
		"a repeated record": func(h *packedHistory) { h.packed.Records = bytes.Repeat(h.packed.Records, 2) },
		"its death":         nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bad := quirks{packed: func(h *packedHistory) (dies bool) {
				lies := h.packed.First%source.Ledger.SegmentEntries() >= third
				if lies && lie != nil {
					lie(h)
				}
				return lies && lie == nil
			}}
			joiner := newHost(t, vfs.NewMem(), source.people, newNetwork(t, source, map[string]quirks{"bad": bad, "leader": {}}))
			joiner.join(source, snapshot)
			before := copies.Entries(asCounted(joiner.Ledger.Missing()))
			err := joiner.fillPass(t.Context(), 0)
			if got := before - copies.Entries(asCounted(joiner.Ledger.Missing())); err == nil || got == 0 || got > third*(1+snapshot/source.Ledger.SegmentEntries()) {
				t.Fatalf("it kept %d entries (%v); want only those before the lies", got, err)
			}
			joiner.keepUntil(source, joiner.Ledger.Whole)
		})
	}
}

func TestHistoryResumesAfterAPowerCutAtAnyMoment(t *testing.T) {
	effort.Medium(t)
	source, snapshot := newPackedSource(t, 1)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var cuts []*vfs.MemFS
	var filling atomic.Bool
	fs := disktest.BeforeChanges(memory, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if filling.Load() {
			cuts = append(cuts, disktest.PowerLoss(t, memory, random))
		}
		return nil
	})
	joiner := newHost(t, fs, source.people, newNetwork(t, source, map[string]quirks{"a": {packed: honest}}))
	joiner.join(source, snapshot)
	filling.Store(true)
	must(t, joiner.fillPass(t.Context(), 0))
	filling.Store(false)
	fewest := snapshot
	for _, cut := range cuts {
		var sent atomic.Uint64
		count := func(*packedHistory) (dies bool) { return sent.Add(source.Ledger.BundleEntries()) == 0 }
		again := newHost(t, cut, source.people, newNetwork(t, source, map[string]quirks{"b": {packed: count}}))
		if err := again.fillPass(context.WithoutCancel(t.Context()), 0); err != nil || !again.Ledger.Whole() {
			t.Fatalf("it lacks %v (%v)", again.Ledger.Missing(), err)
		}
		if again.keepUntil(source, again.Ledger.Whole); sent.Load() > 0 {
			fewest = min(fewest, sent.Load())
		}
	}
	if fewest > snapshot/2 {
		t.Fatalf("after each of %d cuts it fetched %d entries or more again", len(cuts), fewest)
	}
}

// FuzzPackedHistory gives a joiner any packed history. Only the true one may pass.
func FuzzPackedHistory(f *testing.F) {
	source, snapshot := newPackedSource(f, 1)
	var reply bytes.Buffer
	s := &session{Node: source.Node, link: &link{}}
	must(f, s.sendPacked(&reply, request{size: snapshot, span: ledger.Span{First: 8, End: 32}}))
	f.Add(reply.Bytes()[5:]) // past the frame's length, and that it is no refusal
	f.Fuzz(func(t *testing.T, reply []byte) {
		r := entry.NewReader(reply)
		h := readPackedHistory(&r)
		if r.Finish("history") != nil {
			return
		}
		if got, err := source.Ledger.Unpack(h.packed, snapshot); err == nil && source.Ledger.Fill(got, h.size, h.proof) == nil {
			for i, data := range got.Entries {
				if want, _ := source.Ledger.Entry(got.First + uint64(i)); !bytes.Equal(data, want) {
					t.Fatal("false history passed")
				}
			}
		}
	})
}
