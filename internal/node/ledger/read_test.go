package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

func TestReadGivesWholeUnitsWithinItsLimit(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(120)
	all := d.now.entries
	for from := 0; from < len(all); from += entry.UnitLength(all[from]) {
		for _, limit := range []int{0, 100, 400, 1500, math.MaxInt} {
			end := from + entry.UnitLength(all[from])
			for end < len(all) && len(bytes.Join(all[from:end+entry.UnitLength(all[end])], nil)) <= limit {
				end += entry.UnitLength(all[end])
			}
			got, err := d.Read(uint64(from), math.MaxUint64, limit)
			if err != nil || !slices.EqualFunc(got, all[from:end], bytes.Equal) {
				t.Fatalf("from %d within %d bytes: %d entries (%v), want %d", from, limit, len(got), err, end-from)
			}
		}
	}
	if _, ok := d.Recent(0, 10, 1000); ok {
		t.Error("the oldest entries are still in memory")
	}
	if _, err := d.Entry(d.Size()); !errors.Is(err, ErrBeyond) {
		t.Errorf("reading past the end: %v", err)
	}
}

func TestWaypointsAreNeverFarApart(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	for size := uint64(50); size <= 300; size += 50 {
		d.grow(size)
		d.reopen()
	}
	for after := range d.Size() {
		if c := d.Waypoint(after); c.Size <= after || c.Size > after+8+5 || c.Root != d.now.root(c.Size) {
			t.Fatalf("the waypoint after %d is at %d", after, c.Size)
		}
	}
}

func TestHolesAgreeWithABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var h holes
	var missing [40]bool
	for range 2000 {
		span, value := Span{random.Uint64N(40), random.Uint64N(41)}, random.IntN(2) == 0
		h.set(span, value)
		var want []Span
		for p := range uint64(len(missing)) {
			if span.First <= p && p < span.End {
				missing[p] = value
			}
			if missing[p] && (p == 0 || !missing[p-1]) {
				want = append(want, Span{First: p})
			}
			if missing[p] {
				want[len(want)-1].End = p + 1
			}
		}
		if !slices.Equal(h.list(), want) {
			t.Fatalf("the holes are %v, want %v", h.list(), want)
		}
	}
}

func TestBug32ProofsAreRightUnderLoad(t *testing.T) {
	options := Tiny()
	options.Inline = false
	d := newDriver(t, 1, vfs.NewMem(), options)
	d.grow(1)
	var done atomic.Bool
	var proofs atomic.Int64
	var others sync.WaitGroup
	for range 4 {
		others.Go(func() {
			for ; !done.Load(); proofs.Add(1) {
				c := d.Certificate()
				position := c.Size - 1 - rand.Uint64N(min(c.Size, 1<<rand.IntN(12)))
				data, entryErr := d.Entry(position)
				path, pathErr := merkle.ProveInclusion(d.Ledger, position, c.Size)
				if err := errors.Join(entryErr, pathErr, merkle.CheckInclusion(merkle.LeafHash(data), position, c.Size, path, c.Root)); err != nil {
					t.Errorf("position %d of %d: %v", position, c.Size, err)
					return
				}
			}
		})
	}
	batches := make(chan *Batch, 4)
	others.Go(func() {
		for b := range batches {
			if err := d.Write(b); err != nil {
				t.Error(err)
			}
		}
	})
	for i := 0; !t.Failed() && (i < 3000 || proofs.Load() < 3000); i++ {
		d.add(1 + i%5)
		if i%7 == 0 {
			d.truncate(d.boundary())
		}
		d.commit(d.boundary())
		batches <- d.Cut(platform.Stamp{})
	}
	done.Store(true)
	close(batches)
	others.Wait()
	d.reopen()
	if scrub(t, d.Ledger); !d.Whole() || len(d.archive.handles.open) > maxOpenFiles {
		t.Fatalf("the holes are %v, and %d files are open", d.Missing(), len(d.archive.handles.open))
	}
}

func TestMemoryAndLogStayFlat(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	for range 1500 {
		d.add(3)
		d.commit(d.Size())
		must(t, d.Write(d.Cut(platform.Stamp{})))
		if bundles := len(d.window.Load().bundles); bundles > 12 || len(d.log.files) > 3 || len(d.log.frames) > 20 {
			t.Fatalf("at size %d: %d bundles, %d log files, %d frames", d.Size(), bundles, len(d.log.files), len(d.log.frames))
		}
	}
}

func TestRecentNodesCostNoAllocation(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(300)
	position := d.Size() - 9
	if n := testing.AllocsPerRun(10, func() {
		for level := range 9 {
			_, _ = d.Node(level, position>>level^1)
		}
	}); n > 0 {
		t.Fatalf("%v allocations", n)
	}
}

func TestPositionsPast32Bits(t *testing.T) {
	const first = 1<<32 - 64
	dir, options := t.TempDir(), Options{Inline: true, LogBytes: 64 << 10}
	base := &Stretch{First: first, Edge: make([]merkle.Hash, bits.OnesCount64(first)), Entries: [][]byte{[]byte("0")}}
	must(t, Rebase(vfs.Default, dir, options, base))
	twin, err := merkle.NewEdge(first, base.Edge)
	must(t, err)
	twin.Append(merkle.LeafHash(base.Entries[0]))
	for range 2 {
		l, err := Open(vfs.Default, dir, options)
		must(t, err)
		for range 300 {
			data := [][]byte{fmt.Append(nil, l.Size()-first)}
			l.Append(data, leafHashes(data))
			twin.Append(merkle.LeafHash(data[0]))
		}
		l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: twin.Size(), Root: twin.Root()}})
		must(t, errors.Join(l.Write(l.Cut(platform.Stamp{})), l.Close()))
	}
	l, err := Open(vfs.Default, dir, options)
	must(t, err)
	defer l.Close()
	for position := uint64(first); position < twin.Size(); position++ {
		data, entryErr := l.Entry(position)
		path, pathErr := merkle.ProveInclusion(l, position, twin.Size())
		must(t, errors.Join(entryErr, pathErr, merkle.CheckInclusion(merkle.LeafHash(data), position, twin.Size(), path, twin.Root())))
	}
}
