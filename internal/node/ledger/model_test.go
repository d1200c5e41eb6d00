package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

const folder = "data/ledger"

// picture is the naive twin of a ledger.
type picture struct {
	entries   [][]byte
	certified uint64
	term      uint64
	stamp     platform.Stamp
}

func (p picture) root(size uint64) merkle.Hash { return merkle.RootOf(leafHashes(p.entries[:size])) }

func (p picture) clone() picture {
	p.entries = slices.Clone(p.entries)
	return p
}

// driver makes the same changes to a ledger and to its twin.
type driver struct {
	t       testing.TB
	random  *rand.Rand
	fs      vfs.FS
	options Options
	*Ledger
	now     picture
	synced  picture // as of the last Write that returned
	writing picture // as of the last Write that began
	batches []*Batch
	made    int
}

func newDriver(t testing.TB, seed uint64, fs vfs.FS, options Options) *driver {
	d := &driver{t: t, random: rand.New(rand.NewPCG(seed, 1)), fs: fs, options: options}
	d.open()
	return d
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (d *driver) open() {
	d.t.Helper()
	var err error
	d.Ledger, err = Open(d.fs, folder, d.options)
	must(d.t, err)
	d.now, d.batches = d.synced.clone(), nil
}

func (d *driver) reopen() {
	d.t.Helper()
	must(d.t, d.Close())
	d.open()
}

// add appends a unit of n entries, each unlike any other, and returns them.
func (d *driver) add(n int) [][]byte {
	var unit [][]byte
	for i := range n {
		d.made++
		header := entry.Header{Member: "m", Sealed: i == 0, Seal: entry.Seal{Entries: n}}
		data := fmt.Appendf(nil, "<entry %d>%s", d.made, strings.Repeat("x", d.random.IntN(1<<d.random.IntN(9))))
		unit = append(unit, append(header.Append(nil), data...))
	}
	d.Append(unit, leafHashes(unit))
	d.now.entries = append(d.now.entries, unit...)
	return unit
}

// boundary picks a unit boundary at or above the commit.
func (d *driver) boundary() uint64 {
	size := d.now.certified + d.random.Uint64N(d.Size()-d.now.certified+1)
	for size < d.Size() && entry.UnitLength(d.now.entries[size]) == 0 {
		size++
	}
	return size
}

func (d *driver) truncate(size uint64) {
	d.Truncate(size)
	d.now.entries = d.now.entries[:size]
}

func (d *driver) commit(size uint64) {
	if size > d.now.certified {
		root, err := d.RootAt(size)
		must(d.t, err)
		d.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: size, Root: root}})
		d.now.certified = size
	}
}

func (d *driver) cut() {
	d.now.stamp = platform.Stamp{Start: 1, Sync: d.now.stamp.Sync + 1}
	d.batches = append(d.batches, d.Cut(d.now.stamp))
}

func (d *driver) write() error {
	d.cut()
	d.writing = d.now.clone()
	err := d.Write(d.batches...)
	if d.batches = nil; err == nil {
		d.synced = d.writing
	}
	return err
}

// grow commits and syncs entries until there are at least size.
func (d *driver) grow(size uint64) {
	for d.Size() < size {
		d.add(1 + d.random.IntN(5))
		d.commit(d.Size())
		must(d.t, d.write())
	}
}

// step makes one random change.
func (d *driver) step() error {
	switch n := d.random.IntN(20); {
	case n < 8:
		d.add(1 + d.random.IntN(5))
	case n < 10:
		d.truncate(d.boundary())
	case n < 13:
		d.commit(d.boundary())
	case n < 14:
		d.now.term++
		d.SetVote(d.now.term, fmt.Sprint("n", d.now.term))
	case n < 15:
		d.cut()
	default:
		return d.write()
	}
	return nil
}

// differs says how a freshly opened ledger differs from a picture.
func differs(l *Ledger, p picture) error {
	term, votedFor := l.Vote()
	if l.Size() != uint64(len(p.entries)) || l.Committed() != p.certified || l.Stamp() != p.stamp || l.Damaged() ||
		term != p.term || term > 0 && votedFor != fmt.Sprint("n", term) {
		return fmt.Errorf("size %d, commit %d, stamp %v, term %d, damaged %t; want %d, %d, %v, %d, false",
			l.Size(), l.Committed(), l.Stamp(), term, l.Damaged(), len(p.entries), p.certified, p.stamp, p.term)
	}
	return serves(l, p, false)
}

// serves checks every entry and its proof. With holes, an answer may be missing, but never wrong.
func serves(l *Ledger, p picture, holes bool) error {
	size := l.Size()
	root := p.root(size)
	if l.Root() != root {
		return errors.New("the root is wrong")
	}
	for position := range size {
		data, err := l.Entry(position)
		if err == nil && !bytes.Equal(data, p.entries[position]) {
			return fmt.Errorf("entry %d is wrong", position)
		}
		var path []merkle.Hash
		if err == nil {
			path, err = merkle.ProveInclusion(l, position, size)
		}
		if err == nil {
			err = merkle.CheckInclusion(merkle.LeafHash(data), position, size, path, root)
		}
		if err != nil && (!holes || !errors.Is(err, ErrMissing)) {
			return fmt.Errorf("position %d: %w", position, err)
		}
	}
	return nil
}

// fill closes all of a ledger's holes from another.
func fill(t testing.TB, l, source *Ledger) {
	t.Helper()
	for !l.Whole() {
		s, err := source.Extract(l.Missing()[0], 600)
		must(t, err)
		proof, err := merkle.ProveConsistency(source, s.End(), l.Committed())
		must(t, err)
		r := entry.NewReader(s.Append(nil))
		must(t, l.Fill(ReadStretch(&r), l.Committed(), proof))
	}
}

// scrub checks all that is archived and not known to be missing.
func scrub(t testing.TB, l *Ledger) {
	t.Helper()
	for position := uint64(0); position < l.Archived(); {
		end, err := l.Check(Span{position, math.MaxUint64}, 600)
		if err != nil && !errors.Is(err, ErrMissing) {
			t.Fatal(err)
		}
		position = max(end, position+1<<l.options.BundleHeight)
	}
}

// contents returns every file of the ledger by path.
func contents(t testing.TB, fs vfs.FS) map[string][]byte {
	t.Helper()
	all := map[string][]byte{}
	for _, path := range disktest.Files(t, fs, folder) {
		data, err := disk.ReadFile(fs, path)
		must(t, err)
		all[path] = data
	}
	return all
}

func TestAgreesWithItsTwin(t *testing.T) {
	for seed := range uint64(40) {
		d := newDriver(t, seed, vfs.NewMem(), Tiny())
		for range 6 {
			for range 80 {
				must(t, d.step())
			}
			must(t, serves(d.Ledger, d.now, false))
			d.reopen()
			if err := differs(d.Ledger, d.synced); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		scrub(t, d.Ledger)
		if !d.Whole() || d.Archived() == 0 {
			t.Fatalf("seed %d: holes %v, archived %d", seed, d.Missing(), d.Archived())
		}
	}
}

func TestJoinsFromABaseAndFillsIn(t *testing.T) {
	for seed := range uint64(40) {
		source := newDriver(t, seed, vfs.NewMem(), Tiny())
		joiner := newDriver(t, seed, vfs.NewMem(), Tiny())
		joiner.grow(seed) // the same seed makes the same entries
		joiner.SetVote(7, "n7")
		must(t, joiner.write())
		source.grow(50 + 3*seed)
		s, err := source.Base(source.Size())
		must(t, err)
		must(t, joiner.Close())
		must(t, Rebase(joiner.fs, folder, Tiny(), s))
		joiner.synced.entries, joiner.synced.certified, joiner.synced.term = source.now.entries, source.Size(), 7
		joiner.open()
		if _, err := joiner.Entry(s.First - 1); !errors.Is(err, ErrMissing) || joiner.Whole() {
			t.Fatalf("seed %d: reading in the hole: %v", seed, err)
		}
		must(t, serves(joiner.Ledger, joiner.now, true))

		fill(t, joiner.Ledger, source.Ledger)
		joiner.grow(joiner.Size() + 40)
		joiner.reopen()
		must(t, differs(joiner.Ledger, joiner.synced))
		if c := joiner.Waypoint(joiner.Archived() / 3); c.Size > joiner.Archived()/3+16 {
			t.Fatalf("seed %d: the waypoint after %d is at %d", seed, joiner.Archived()/3, c.Size)
		}
	}
}
