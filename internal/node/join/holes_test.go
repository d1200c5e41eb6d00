package join

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// packsOf returns the paths of the packs of the segment that begins at a position.
func (h *host) packsOf(first uint64) (paths []string) {
	for _, path := range disktest.Files(h.t, h.folder.FS, "data/ledger/archive") {
		if name, is := pack.ParseName(h.folder.FS.PathBase(path)); is && name.First>>7 == first>>7 {
			paths = append(paths, path)
		}
	}
	return paths
}

// loseSegment removes the packs of the segment that begins at a position, and the hashes that the node keeps beside
// its packs. An export, a snapshot or an earlier release may have left it without those.
func (h *host) loseSegment(firsts ...uint64) {
	must(h.t, errors.Join(h.Ledger.Inspect(), h.data.Close()))
	h.open(h.Peers) // Its next base has no hash of a segment that is in one pack.
	must(h.t, errors.Join(h.Ledger.Inspect(), h.data.Close(), h.folder.FS.Remove("data/ledger/roots")))
	for _, first := range firsts {
		for _, path := range h.packsOf(first) {
			must(h.t, h.folder.FS.Remove(path))
		}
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

// Each holds the entries that the other lacks, and one cannot prove them without a hash that only the other has.
func TestTwoNodesThatLostNeighbouringSegmentsMendEachOther(t *testing.T) {
	intact, _ := newSource(t, 1)
	a, _ := newSource(t, 1)
	b, _ := newSource(t, 1)
	a.loseSegment(0)
	b.loseSegment(128)
	if lacking := b.Ledger.Lacking(); !slices.Equal(lacking, []ledger.Span{{First: 0, End: 256}}) {
		t.Fatalf("a node with no hash of its second segment says that it lacks %v", lacking)
	}
	a.Peers, b.Peers = newNetwork(t, b, map[string]quirks{"b": {}}), newNetwork(t, a, map[string]quirks{"a": {}})
	b.keep()
	a.keepUntil(intact, func() bool { return a.Ledger.Whole() && b.Ledger.Whole() })
}

// None of them can prove what it has left, and none has all of the subtree that the first has lost.
func TestNodesThatLostAnIndexAndDifferentBundlesMendEachOther(t *testing.T) {
	intact, _ := newSource(t, 1)
	var hosts []*host
	for _, lost := range [][]uint64{{2, 3}, {2, 20}, {3, 9}} {
		h, _ := newSource(t, 1)
		must(t, errors.Join(h.Ledger.Inspect(), h.data.Close()))
		h.open(h.Peers)
		must(t, errors.Join(h.Ledger.Inspect(), h.data.Close()))
		path := h.packsOf(0)[0]
		data, err := disk.ReadFile(h.folder.FS, path)
		var left []byte
		must(t, errors.Join(err, pack.Scan(bytes.NewReader(data), int64(len(data)), func(header pack.Header, _ int64, record []byte) error {
			if !slices.Contains(lost, header.Number) {
				left = append(left, record...)
			}
			return nil
		})))
		must(t, disk.ReplaceFile(h.folder.FS, path, left))
		h.open(h.Peers)
		hosts = append(hosts, h)
	}
	for round := 0; round < 20 && slices.ContainsFunc(hosts, func(h *host) bool { return !h.Ledger.Whole() }); round++ {
		for i, h := range hosts {
			h.takeStock()
			h.Peers = newNetwork(t, hosts[(i+1+round%2)%3], map[string]quirks{"other": {}})
			_ = h.fillPass(t.Context(), 1) // What it has brought is checked.
		}
	}
	for i, h := range hosts {
		if !h.Ledger.Whole() {
			t.Fatalf("node %d lacks %v", i, h.Ledger.Missing())
		}
		h.keepUntil(intact, h.Ledger.Whole)
	}
}

func TestABundleThatIsLostHidesNoneThatIsPutBack(t *testing.T) {
	h, _ := newSource(t, 1)
	must(t, h.data.Close())
	fs, path := h.folder.FS, h.packsOf(0)[0]
	records, err := disk.ReadFile(fs, path)
	must(t, errors.Join(err, fs.Remove(path)))
	h.open(h.Peers)
	must(t, errors.Join(h.Ledger.Inspect(), h.data.Close()))
	records[0]++
	must(t, disk.ReplaceFile(fs, path, records))
	h.open(h.Peers)
	must(t, h.reclaim(t.Context(), ledger.Span{End: chunkEntries}))
	if holes := h.Ledger.Missing(); !slices.Equal(holes, []ledger.Span{{End: h.Ledger.BundleEntries()}}) {
		t.Fatalf("with one damaged bundle, the holes are %v", holes)
	}
}

func TestOnlyHashesThatLeadToTheNodesOwnTreeAreLearned(t *testing.T) {
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	h.loseSegment(128, 384)
	right := intact.hashes(h.Ledger.Unhashed())
	if len(right) == 0 {
		t.Fatal("it wants no hash")
	}
	for s := range right {
		wrong := intact.hashes(h.Ledger.Unhashed())
		wrong[s] = merkle.Hash{1}
		_, err := h.Ledger.LearnHashes(wrong)
		if must(t, err); !slices.Contains(h.Ledger.Unhashed(), s) {
			t.Fatalf("a wrong hash of %v was learned", s)
		}
	}
	_, err := h.Ledger.LearnHashes(right)
	must(t, errors.Join(err, h.reclaim(t.Context(), ledger.Span{End: chunkEntries})))
	if !slices.Equal(h.Ledger.Lacking(), []ledger.Span{{First: 128, End: 256}, {First: 384, End: h.Ledger.Archived()}}) {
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
	h.loseEntries(128, 256)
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
