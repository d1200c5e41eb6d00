package join

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// loseSegment removes both files of the segment that begins at a position.
func (h *host) loseSegment(first uint64) {
	must(h.t, h.data.Close())
	for _, kind := range []string{"entries", "index"} {
		must(h.t, h.folder.FS.Remove(fmt.Sprintf("data/ledger/archive/%020d.%s", first, kind)))
	}
	h.open(h.Peers)
}

// keep runs Keep until the test ends.
func (h *host) keep() {
	ctx, cancel := context.WithCancel(context.Background())
	var keeping sync.WaitGroup
	keeping.Go(func() { h.Keep(ctx) })
	h.t.Cleanup(func() { cancel(); keeping.Wait() })
}

// Each holds the entries that the other lacks, and cannot prove them without a hash that only the other has.
func TestTwoNodesThatLostNeighbouringSegmentsMendEachOther(t *testing.T) {
	intact, _ := newSource(t, 1)
	a, _ := newSource(t, 1)
	b, _ := newSource(t, 1)
	a.loseSegment(0)
	b.loseSegment(128)
	if lacking := a.Ledger.Lacking(); !slices.Equal(lacking, []ledger.Span{{First: 0, End: 256}}) {
		t.Fatalf("a node with neither file of its first segment says that it lacks %v", lacking)
	}
	a.Peers, b.Peers = newNetwork(t, b, map[string]quirks{"b": {}}), newNetwork(t, a, map[string]quirks{"a": {}})
	b.keep()
	a.keepUntil(intact, func() bool { return a.Ledger.Whole() && b.Ledger.Whole() })
}

func TestABundleThatIsLostHidesNoneThatIsPutBack(t *testing.T) {
	h, _ := newSource(t, 1)
	fs, path := h.folder.FS, fmt.Sprintf("data/ledger/archive/%020d.entries", 0)
	must(t, h.data.Close())
	records, err := disk.ReadFile(fs, path)
	must(t, errors.Join(err, fs.Remove(path)))
	h.open(h.Peers)
	must(t, errors.Join(h.Ledger.Inspect(), h.data.Close()))
	records[0]++
	must(t, disk.ReplaceFile(fs, path, records))
	h.open(h.Peers)
	h.reclaim(t.Context(), ledger.Span{End: chunkEntries})
	if holes := h.Ledger.Missing(); !slices.Equal(holes, []ledger.Span{{End: h.Ledger.BundleEntries()}}) {
		t.Fatalf("with one damaged bundle, the holes are %v", holes)
	}
}

func TestOnlyHashesThatLeadToTheNodesOwnTreeAreLearned(t *testing.T) {
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	h.loseSegment(0)
	h.loseSegment(128)
	h.loseSegment(256)
	right := intact.hashes(h.Ledger.Unhashed())
	for s := range right {
		wrong := intact.hashes(h.Ledger.Unhashed())
		wrong[s] = merkle.Hash{1}
		_, err := h.Ledger.LearnHashes(wrong)
		if must(t, err); !slices.Contains(h.Ledger.Unhashed(), s) {
			t.Fatalf("a wrong hash of %v was learned", s)
		}
	}
	_, err := h.Ledger.LearnHashes(right)
	if must(t, err); !slices.Equal(h.Ledger.Lacking(), h.Ledger.Missing()) {
		t.Fatalf("with the right hashes it lacks %v, beside its holes %v", h.Ledger.Lacking(), h.Ledger.Missing())
	}
}

// forged is an export of the right tree in which one entry is changed.
type forged struct {
	*ledger.Ledger
	position uint64
	gaps     []governance.Span
}

func (f forged) Gaps() []governance.Span { return f.gaps }

func (f forged) Entries(first, end uint64) (entries [][]byte, err error) {
	if slices.ContainsFunc(f.gaps, func(gap governance.Span) bool { return gap.First < end && first < gap.End }) {
		return nil, errors.New("that is in a gap")
	}
	for position := first; position < end && err == nil; position++ {
		data := []byte("forged")
		if position != f.position {
			data, err = f.Entry(position)
		}
		entries = append(entries, data)
	}
	return entries, err
}

func TestOnlyWhatMatchesTheNodesTreeIsTakenFromAnExport(t *testing.T) {
	intact, _ := newSource(t, 1)
	foreign, _ := newSource(t, 2)
	h, _ := newSource(t, 1)
	h.loseSegment(128)
	h.loseSegment(256)
	if filled, err := h.FillFrom(t.Context(), forged{Ledger: foreign.Ledger}); filled != 0 || err == nil {
		t.Fatalf("another history gave %d entries (%v)", filled, err)
	}
	filled, err := h.FillFrom(t.Context(), forged{Ledger: intact.Ledger, position: 200})
	if filled != 128 || err == nil || !slices.Equal(h.Ledger.Missing(), []ledger.Span{{First: 128, End: 256}}) {
		t.Fatalf("an export with one forged entry gave %d entries (%v), and left %v", filled, err, h.Ledger.Missing())
	}
}

func TestTheEntriesBesideAnExportsGapAreFilledIn(t *testing.T) {
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	h.loseSegment(128)
	_, err := h.FillFrom(t.Context(), forged{Ledger: intact.Ledger, gaps: []governance.Span{{First: 160, End: 192}}})
	if err != nil || !slices.Equal(h.Ledger.Missing(), []ledger.Span{{First: 160, End: 192}}) {
		t.Fatalf("the holes are %v (%v)", h.Ledger.Missing(), err)
	}
}

// short is an export that ends early.
type short struct {
	forged
	size uint64
}

func (s short) Size() uint64 { return s.size }

// The node knows its root at no size that the export reaches. Its own later entries lead there from the export's hashes.
func TestAnExportThatEndsSoonAfterALostFileFillsIt(t *testing.T) {
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	h.loseSegment(0)
	if filled, err := h.FillFrom(t.Context(), short{forged{Ledger: intact.Ledger, position: 500}, 150}); filled != 128 || err != nil {
		t.Fatalf("it gave %d entries (%v)", filled, err)
	}
}

// retiredCaller is a Peers that lists one retired node.
type retiredCaller struct{ network }

func (*retiredCaller) Listed() []governance.Peer {
	return []governance.Peer{{Name: "old", Role: governance.Retired}}
}

func TestARetiredNodeIsToldOnlyWhatAVoterHolds(t *testing.T) {
	source, snapshot := newSource(t, 1)
	source.Peers = &retiredCaller{}
	near, far := net.Pipe()
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { _ = source.Serve(t.Context(), far, "old") })
	l := newLink(t.Context(), "", near)
	defer l.close()
	for kind := askList; kind <= askHashes; kind++ {
		q := request{kind: kind, size: snapshot, span: ledger.Span{End: 64}}
		if _, err := ask(l, q, readHolding); errors.Is(err, errRefused) == (kind == askHolding) {
			t.Errorf("request %d gives %v", kind, err)
		}
	}
}
