package feedindex

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// history is a ledger in memory, in which member "rare" gets one bill in about 700.
type history struct {
	entries [][]byte
	rare    []uint64
	holes   []ledger.Span
	reads   int
}

func newHistory(seed uint64) *history {
	h, random := new(history), rand.New(rand.NewPCG(seed, 0))
	for position := range uint64(10_000) {
		holder := "bank1"
		if random.IntN(700) == 0 {
			holder, h.rare = "rare", append(h.rare, position)
		}
		w := trade.IssueBill(fmt.Sprint("shipper1/B", position), 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: holder}})
		header := entry.Header{Time: 1, Member: "shipper1"}
		h.entries = append(h.entries, w.Append(header.Append(nil)))
	}
	return h
}

func (h *history) Read(from, end uint64, _ int) ([][]byte, error) {
	h.reads++
	return h.entries[from:end], nil
}

func (h *history) Missing() []ledger.Span { return h.holes }

func (h *history) Node(level int, index uint64) (merkle.Hash, error) {
	var tree merkle.Edge
	for _, e := range h.entries[index<<level : (index+1)<<level] {
		tree.Append(merkle.LeafHash(e))
	}
	return tree.Root(), nil
}

// index returns an index, with blocks of 4 entries, that has done all that it can.
func (h *history) index(t *testing.T, fs vfs.FS) *Index {
	x := New(Config{
		FS: fs, Path: "feeds", Ledger: h, StateSize: func() uint64 { return uint64(len(h.entries)) }, Log: slog.New(slog.DiscardHandler), BlockHeight: 2,
	})
	h.reads = 0
	saved := x.load()
	defer saved.close()
	x.catchUp(t.Context(), saved)
	return x
}

// offered checks that the index hides none of the rare member's entries, and returns how many it offers.
func (h *history) offered(t *testing.T, x *Index) int {
	t.Helper()
	var positions []uint64
	for from, size := uint64(0), uint64(len(h.entries)); from < size; from++ {
		if from, _ = x.Next([]string{"nobody", "rare"}, from); from < size {
			positions = append(positions, from)
		}
	}
	for _, position := range h.rare {
		if !slices.Contains(positions, position) {
			t.Fatalf("position %d is passed over", position)
		}
	}
	return len(positions)
}

const unindexedTail = 10_000 % 1024

func TestAFeedReadsOnlyTheBlocksOfItsMember(t *testing.T) {
	h := newHistory(1)
	x := h.index(t, vfs.NewMem())
	if got := h.offered(t, x); len(h.rare) < 5 || got > 4*len(h.rare)+unindexedTail {
		t.Errorf("%d entries are offered for %d", got, len(h.rare))
	}
	if first, end := x.Next([]string{"shipper1"}, 5); first != 5 || end != 8 {
		t.Errorf("the author is offered %d to %d", first, end)
	}
}

func TestAHoleIsNotPassedOverAndIsIndexedOnceFilled(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	h.holes = []ledger.Span{{First: 1030, End: 1040}}
	if first, _ := h.index(t, fs).Next([]string{"nobody"}, 0); first != 1024 {
		t.Errorf("the feed goes on at %d", first)
	}
	h.holes = nil
	if first, _ := h.index(t, fs).Next([]string{"nobody"}, 0); first != 10_000-unindexedTail || h.reads != 256 {
		t.Errorf("the feed goes on at %d, after %d reads", first, h.reads)
	}
}

func TestTheFileServesOnlyItsOwnHistoryAndOnlyWhereItIsIntact(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	want := h.offered(t, h.index(t, fs))
	if got := h.offered(t, h.index(t, fs)); got != want || h.reads > 0 {
		t.Fatalf("after a restart %d entries are offered, not %d, and it took %d reads", got, want, h.reads)
	}
	sound, _ := disk.ReadFile(fs, "feeds")
	for at := 0; at < len(sound); at += 131 {
		damaged := slices.Clone(sound)
		damaged[at] ^= 1
		if err := disk.ReplaceFile(fs, "feeds", damaged); err != nil {
			t.Fatal(err)
		}
		if got := h.offered(t, h.index(t, fs)); got != want || h.reads == 0 {
			t.Fatalf("with byte %d damaged %d entries are offered, not %d, after %d reads", at, got, want, h.reads)
		}
	}
	other := newHistory(2)
	other.offered(t, other.index(t, fs))
}

func FuzzReadRecords(f *testing.F) {
	f.Add((&record{number: 3, marks: []mark{{"bank1", blocks{1, 2, 3, 4}}}}).encode()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := entry.AppendBytes(nil, disk.Seal(body[:max(0, len(body)-disk.ChecksumBytes)], 0, 0))
		if records, length := readRecords(data); len(records) > 0 && !slices.Equal(records[0].encode(), data[:length]) {
			t.Fatal("the record does not encode as it was read")
		}
	})
}
