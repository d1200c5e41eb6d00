package feedindex

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// history is a ledger in memory, in which member "rare" gets one bill in about 100.
type history struct {
	entries   [][]byte
	rare      []uint64
	holes     []ledger.Span
	reads     int
	awayBelow int // the level below which no hash can be read
	rows      map[string][]byte
	members   []string
	witness   func() *trade.Witness
	concerned func(first uint64, into []rules.MemberSet) bool
}

func newHistory(seed uint64) *history {
	h := &history{rows: map[string][]byte{}, members: []string{"shipper1", "bank1", "rare", "nobody"}}
	random := rand.New(rand.NewPCG(seed, 0))
	for position := range uint64(10_000) {
		holder := "bank1"
		if random.IntN(100) == 0 {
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
	if level < h.awayBelow {
		return merkle.Hash{}, ledger.ErrMissing
	}
	var tree merkle.Edge
	for _, e := range h.entries[index<<level : (index+1)<<level] {
		tree.Append(merkle.LeafHash(e))
	}
	return tree.Root(), nil
}

// index returns an index, with segments of 1,024 entries, that has done all that it can.
func (h *history) index(t *testing.T, fs vfs.FS) *Index {
	x := New(Config{
		FS: fs, Path: "feeds", Ledger: h, StateSize: func() uint64 { return uint64(len(h.entries)) }, Log: slog.New(slog.DiscardHandler), SegmentHeight: 10,
		GetAll: func(keys [][]byte) (values [][]byte, err error) {
			for _, key := range keys {
				values = append(values, h.rows[string(key)])
			}
			return values, nil
		},
		Visit: func(start, end []byte, visit func(key, value []byte) bool) error {
			for _, key := range slices.Sorted(maps.Keys(h.rows)) {
				if key >= string(start) && key < string(end) && !visit([]byte(key), h.rows[key]) {
					break
				}
			}
			return nil
		},
		Members: func() []string { return h.members }, Witness: h.witness, Concerned: h.concerned,
	})
	h.reads = 0
	t.Cleanup(x.Close)
	x.load(t.Context())
	x.CatchUp(t.Context())
	return x
}

// offered checks that the index hides none of the rare member's entries, and returns how many it offers.
func (h *history) offered(t *testing.T, x *Index) int {
	t.Helper()
	var positions []uint64
	feed := x.Feed([]string{"nobody", "rare"})
	for from, size := uint64(0), uint64(len(h.entries)); from < size; {
		var end uint64
		for from, end = feed.Next(from); from < min(end, size); from++ {
			if feed.MayConcern(from) {
				positions = append(positions, from)
			}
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

func TestAFeedReadsOnlyTheEntriesOfItsMember(t *testing.T) {
	h := newHistory(1)
	x := h.index(t, vfs.NewMem())
	indexed, _ := slices.BinarySearch(h.rare, 10_000-unindexedTail)
	if got := h.offered(t, x); indexed < 50 || got != indexed+unindexedTail {
		t.Errorf("%d entries are offered for %d", got, indexed)
	}
	feed, read := x.Feed([]string{"rare"}), uint64(0)
	for first, end := feed.Next(0); first < 10_000-unindexedTail; first, end = feed.Next(end) {
		read += end - first
	}
	if read > uint64(10*indexed) {
		t.Errorf("%d entries are read for %d", read, indexed)
	}
	if first, end := x.Feed([]string{"shipper1"}).Next(5); first != 5 || end != 1024 {
		t.Errorf("the author is offered %d to %d", first, end)
	}
}

func TestOnlySegmentsWithoutFullNotesAreRead(t *testing.T) {
	h := newHistory(1)
	want := h.offered(t, h.index(t, vfs.NewMem()))
	h.concerned = func(first uint64, into []rules.MemberSet) bool {
		for i := range into {
			if into[i] = rules.MemberAt(0); first+uint64(i) == h.rare[50] {
				into[i] |= rules.Others
			} else if slices.Contains(h.rare, first+uint64(i)) {
				into[i] |= rules.MemberAt(2)
			}
		}
		return first > 0
	}
	if got := h.offered(t, h.index(t, vfs.NewMem())); got != want || h.reads != 2*1024/readEntries {
		t.Errorf("%d entries are offered, not %d, and it took %d reads", got, want, h.reads)
	}
}

func TestAHoleIsNotPassedOverAndIsIndexedOnceFilled(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	h.holes = []ledger.Span{{First: 1030, End: 1040}}
	if first, _ := h.index(t, fs).Feed([]string{"nobody"}).Next(0); first != 1024 {
		t.Errorf("the feed goes on at %d", first)
	}
	h.holes = nil
	if first, _ := h.index(t, fs).Feed([]string{"nobody"}).Next(0); first != 10_000-unindexedTail || h.reads != 1024/readEntries {
		t.Errorf("the feed goes on at %d, after %d reads", first, h.reads)
	}
}

func TestTheFileServesOnlyItsOwnHistoryAndOnlyWhereItIsIntact(t *testing.T) {
	effort.Medium(t)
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
		x := h.index(t, fs)
		h.offered(t, x) // A list's damage shows only when a feed reads it, and must hide nothing even then.
		everyone := x.Feed([]string{"shipper1", "bank1", "rare"})
		for from := uint64(0); from < 10_000; {
			_, from = everyone.Next(from)
		}
		x.CatchUp(t.Context())
		if got := h.offered(t, x); got != want || h.reads == 0 {
			t.Fatalf("with byte %d damaged %d entries are offered, not %d, after %d reads", at, got, want, h.reads)
		}
	}
	other := newHistory(2)
	other.offered(t, other.index(t, fs))
}

func TestNamesThatAreNoMembersTakeNoMemory(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	want := h.offered(t, h.index(t, vfs.NewMem()))
	for position := range h.entries {
		if !slices.Contains(h.rare, uint64(position)) {
			w := trade.Certify(fmt.Sprintf("stranger%d/B", position), "ref", trade.Claim{})
			h.entries[position] = w.Append((&entry.Header{Time: 1, Member: "bank1"}).Append(nil))
		}
	}
	for restarts := range 2 {
		x := h.index(t, fs)
		for number, r := range x.segments {
			if len(r.lists) > len(h.members)+1 {
				t.Fatalf("segment %d has %d lists", number, len(r.lists))
			}
		}
		if got := h.offered(t, x); got != want || restarts > 0 && h.reads > 0 {
			t.Errorf("the members are offered %d entries, not %d, after %d reads", got, want, h.reads)
		}
	}
}

func TestAMemberGetsTheEntriesFromBeforeItsAdmission(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	members := h.members
	h.members = []string{"shipper1", "bank1"}
	h.offered(t, h.index(t, fs))
	h.members = members
	h.offered(t, h.index(t, fs))
}

func FuzzParseRecord(f *testing.F) {
	f.Add((&record{number: 3, lists: []list{{member: "bank1", length: 9}}}).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		sealed := disk.Seal(body[:max(0, len(body)-disk.ChecksumBytes)], 0, 0)
		if r := parseRecord(sealed); r != nil && !slices.Equal(r.encode(), sealed) {
			t.Fatal("the record does not encode as it was read")
		}
	})
}

func FuzzList(f *testing.F) {
	f.Add([]byte{0, 3, 0x80, 1})
	f.Fuzz(func(t *testing.T, gaps []byte) {
		feed := New(Config{SegmentHeight: 10}).Feed(nil)
		if !feed.include(&feed.wanted, gaps) {
			return
		}
		var again []byte
		next := uint64(0)
		for at, found := feed.nextWanted(0); found; at, found = feed.nextWanted(next) {
			again, next = entry.AppendUint(again, at-next), at+1
		}
		if !slices.Equal(again, gaps) {
			t.Fatal("the list does not encode as it was read")
		}
	})
}

func TestTheIndexListsABystander(t *testing.T) {
	h := newHistory(1)
	header, transfer := entry.Header{Time: 1, Member: "bank1"}, trade.Transfer("shipper1/B1", 1, trade.Party{Member: "bank2"})
	for _, position := range []uint64{600, 2000} {
		h.entries[position], h.rare = transfer.Append(header.Append(nil)), append(h.rare, position)
		h.rows[string(trade.BystandersKey(position, transfer))] = entry.AppendBytes(nil, "rare")
	}
	h.offered(t, h.index(t, vfs.NewMem()))
}

// The bill's history fills pages, which are not read ahead.
func TestTheIndexListsABystanderFromBeforeVersion3(t *testing.T) {
	h, rows := newHistory(1), governancetest.Rows{}
	roster := governancetest.NewWith(1, 12, 3, governancetest.AtVersion2).Genesis.Roster()
	bank := trade.Party{Member: "bank1"}
	header, w := entry.Header{Time: 1, Member: "shipper1"}, trade.IssueBill("shipper1/X", 0, trade.BillTerms{Holder: bank, Endorsee: trade.Party{Member: "bank2"}})
	h.members, h.rare = append(h.members, "bank2"), nil
	for i := range uint64(3 * trade.PageEvents) {
		position := 100 * (i + 1)
		if err := trade.Apply(rows, rules.Context{Position: position, Member: header.Member}, roster, w); err != nil {
			t.Fatal(err)
		}
		h.entries[position], h.rare = w.Append(header.Append(nil)), append(h.rare, position)
		header.Member, w = bank.Member, trade.Transfer("shipper1/X", i+1, bank)
	}
	h.rows, h.witness = rows, func() *trade.Witness {
		return &trade.Witness{End: 5000, Recall: new(trade.Recall), WriteAt: func(position uint64) (string, entry.Write, error) {
			member, w, _, err := parse(h.entries[position])
			return member, w, err
		}}
	}
	var listed []uint64
	feed := h.index(t, vfs.NewMem()).Feed([]string{"bank2"})
	for first, end := feed.Next(0); first < 5000; first, end = feed.Next(end) {
		if feed.Concerns(first) { // so no feed need replay the bill
			listed = append(listed, first)
		}
	}
	if !slices.Equal(listed, h.rare) {
		t.Errorf("the endorsee's entries are listed as %v, not %v", listed, h.rare)
	}

	t.Run("and the issue is lost for a while", func(t *testing.T) {
		whole, issue, oldDisk := h.witness, h.rare[0], vfs.NewMem()
		running := h.index(t, oldDisk)
		h.holes, h.witness = []ledger.Span{{First: issue, End: issue + 1}}, func() *trade.Witness {
			x := whole()
			x.Lost, x.WriteAt = []governance.Span{{First: issue, End: issue + 1}}, func(position uint64) (string, entry.Write, error) {
				if position == issue {
					return "", entry.Write{}, ledger.ErrMissing
				}
				return whole().WriteAt(position)
			}
			return x
		}
		fs := vfs.NewMem()
		offers := func(x *Index) (firsts []uint64) {
			feed := x.Feed([]string{"nobody"})
			for first, end := feed.Next(0); first < 5000; first, end = feed.Next(end) {
				firsts = append(firsts, first)
			}
			return firsts
		}
		onNewDisk, restarted := offers(h.index(t, fs)), offers(h.index(t, oldDisk))
		if feed := h.index(t, fs).Feed([]string{"nobody"}); slices.ContainsFunc(onNewDisk, func(at uint64) bool { feed.Next(at); return feed.Concerns(at) }) {
			t.Error("an entry that was listed for everybody passes for another member's")
		}
		running.Witness = h.witness
		if running.CatchUp(t.Context()); len(onNewDisk) < 2 || !slices.Equal(restarted, onNewDisk) || !slices.Equal(offers(running), onNewDisk) {
			t.Errorf("a new disk offers %v, an index from before the loss %v, and after a restart %v", onNewDisk, offers(running), restarted)
		}
		h.holes, h.witness, listed = nil, whole, nil
		feed := h.index(t, fs).Feed([]string{"bank2"})
		for first, end := feed.Next(0); first < 5000; first, end = feed.Next(end) {
			listed = append(listed, first)
		}
		if !slices.Equal(listed, h.rare) {
			t.Errorf("once it is back, the endorsee's entries are listed as %v, not %v", listed, h.rare)
		}
		if left := offers(h.index(t, fs)); len(left) > 0 {
			t.Errorf("once it is back, %v are still listed for everybody", left)
		}
	})
}

func TestARecordOfAnEarlierReleaseIsNotTakenUp(t *testing.T) {
	sealed := (&record{}).encode()
	if parseRecord(sealed) == nil || parseRecord(disk.Seal(sealed[:len(sealed)-disk.ChecksumBytes], 0, 0)) != nil {
		t.Error("lists that leave out certificates would serve feeds")
	}
}

// The roots of segments lie in the bucket, and only those of whole packs on the disk.
func TestAStartWhileTheBucketIsDownKeepsTheIndex(t *testing.T) {
	h, fs := newHistory(1), vfs.NewMem()
	h.index(t, fs)
	h.awayBelow = 10 + packHeight
	x := h.index(t, fs)
	if x.segment(7) == nil || x.segment(8) != nil {
		t.Error("it must take up the segments of whole packs, and only those")
	}
	h.awayBelow = 0
	if x.CatchUp(t.Context()); x.segment(8) == nil || h.reads > 0 {
		t.Errorf("it lacks a segment, or has read the ledger %d times", h.reads)
	}
}
