package state

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// someRanges has an empty range, one across the index rows and one inside them.
var someRanges = []KeyRange{
	{End: []byte("bshipper1/B2")}, {Start: []byte("bshipper1/B2"), End: []byte("c")}, {Start: []byte("c"), End: []byte("d")},
	{Start: []byte("d"), End: []byte("xa")}, {Start: []byte("xa"), End: []byte("xi")}, {Start: []byte("xi")},
}

func (c *chain) newImport(size uint64, fs vfs.FS, ranges []KeyRange) *Import {
	return must(NewImport(configOn(fs, c.people), size, must(entry.ParseRoot(c.entries[size-1])), ranges))
}

func exported(s *Snapshot, r KeyRange) []byte {
	var stream bytes.Buffer
	must(0, s.Export(&stream, r))
	return stream.Bytes()
}

func reader(stream []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(stream)) }

func (c *chain) importFrom(source *Machine, size uint64, fs vfs.FS) error {
	s := must(source.OpenSnapshot(size))
	defer s.Close()
	im := c.newImport(size, fs, someRanges)
	defer im.Close()
	for i, r := range someRanges {
		if digest, err := im.Receive(i, reader(exported(s, r))); err != nil || digest != must(s.Digest(r)) {
			return errors.Join(err, errors.New("the range's digest is not its source's"))
		}
	}
	return im.Finish()
}

func TestJoinerFollowsOnFromASnapshot(t *testing.T) {
	c, random, disk := newChain(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	c.fill(random, 20, false)
	for range 20 {
		c.buildToEnd(c.PrepareRequest(c.randomRequest(random)))
	}
	size := c.root(true)
	c.fill(random, 20, false) // durable together with the snapshot point, and not part of it
	check(t, c.importFrom(c.Machine, size, disk))

	joiner := c.resume(must(Open(configOn(disk.CrashClone(vfs.CrashCloneCfg{}), c.people))))
	defer joiner.Close()
	if joiner.Size() != size {
		t.Fatalf("the joiner starts at size %d, want %d", joiner.Size(), size)
	}
	joiner.checkAgainstTwin()
	check(t, joiner.follow(c.entries[size:]...))
	joiner.settle(false)
	joiner.checkAgainstTwin()
}

// Wherever the power fails, the import keeps every range that it had reported, and ends in the right state.
func TestImportResumesAfterACrashAtEveryStep(t *testing.T) {
	c, random, disk := newChain(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	earlier, size := c.fill(random, 5, true), c.fill(random, 15, true)
	s := must(c.OpenSnapshot(size))
	defer s.Close()
	var mutex sync.Mutex
	crashes, reported := map[vfs.FS]int{}, 0
	im := c.newImport(size, disktest.BeforeChanges(disk, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})] = reported
		return nil
	}), someRanges)
	for i, r := range someRanges {
		must(im.Receive(i, reader(exported(s, r))))
		reported++
	}
	other := c.newImport(earlier, disk.CrashClone(vfs.CrashCloneCfg{}), someRanges)
	if _, kept := other.Received(0); kept {
		t.Error("a range is kept for another snapshot")
	}
	reported = 0 // Once the store is whole its parts are gone.
	check(t, im.Finish())
	for crashed, reported := range crashes {
		im := c.newImport(size, crashed, someRanges)
		for i, r := range someRanges {
			if digest, kept := im.Received(i); kept && digest != must(s.Digest(r)) || !kept && i < reported {
				t.Fatalf("range %d is lost or wrong after %d were received", i, reported)
			} else if !kept {
				must(im.Receive(i, reader(exported(s, r))))
			}
		}
		check(t, im.Finish())
		joiner := c.resume(must(Open(configOn(crashed, c.people))))
		joiner.checkAgainstTwin()
		check(t, joiner.Close())
	}
}

func TestDamagedNotesOfAnImportMakeNoIndex(t *testing.T) {
	c, disk := newChain(t, vfs.NewMem()), vfs.NewMem()
	c.save("shipper1", issue(1, "bank1"))
	size := c.settle(true)
	im := c.newImport(size, disk, []KeyRange{{}})
	must(im.Receive(0, reader(encodeRows(rowsOf(c, size)))))
	flipBits(t, disk, "state/import", "notes-0", 3)
	if err := im.Finish(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("it ends with %v", err)
	}
}

func TestMemoryStorePinsSnapshots(t *testing.T) {
	c, random := newChain(t, nil), rand.New(rand.NewPCG(1, 0))
	size := c.fill(random, 10, true)
	c.fill(random, 10, false)
	joiner := c.resume(NewInMemory(c.people.Genesis, c.store.(*MemoryStore).Clone().Snapshot(size)))
	check(t, joiner.follow(c.entries[size:]...))
	joiner.checkAgainstTwin()
}

func TestOldPinsGoUnlessInUse(t *testing.T) {
	c := newChain(t, vfs.NewMem())
	first := c.settle(true)
	s := must(c.OpenSnapshot(first))
	second := c.settle(true)
	for range maxPins {
		c.settle(true)
	}
	if _, err := c.OpenSnapshot(second); !errors.Is(err, ErrNoSnapshot) || len(c.Snapshots()) != maxPins || c.Snapshots()[0] != first {
		t.Fatalf("the pins are %v, and opening a dropped one gives %v", c.Snapshots(), err)
	}
	c.newImport(first, vfs.NewMem(), s.Ranges()).Close()
	s.Close()
}

func encodeRows(rows []Row) (stream []byte) {
	for _, row := range rows {
		stream = entry.AppendBytes(entry.AppendBytes(stream, row.Key), row.Value)
	}
	return append(stream, 0)
}

func rowsOf(c *chain, size uint64) (rows []Row) {
	s := must(c.OpenSnapshot(size))
	defer s.Close()
	check(c.t, s.visit(KeyRange{}, func(key, value []byte) bool {
		rows = append(rows, Row{bytes.Clone(key), bytes.Clone(value)})
		return true
	}))
	return rows
}

// After a failed Open the folder may get a new store, with pins of the same names.
func TestFailedOpenLeavesPinsAlone(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		disk := vfs.NewMem()
		c := newChain(t, disk)
		size := c.settle(true)
		check(t, c.Close())
		if _, err := Open(configOn(disk, governancetest.New(2, 12, 4))); err == nil {
			t.Fatal("another ledger's store opens")
		}
		time.Sleep(2 * pinLifetime)
		must(disk.Stat(fmt.Sprint("state/store/pin-", size)))
	})
}

func TestBadSnapshotsAreRejectedAndCanBeReplaced(t *testing.T) {
	c, random := newChain(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0))
	earlier, size := c.fill(random, 10, true), c.fill(random, 10, true)
	rows := rowsOf(c, size)
	foreign := &chain{t: t, people: governancetest.New(2, 12, 4)}
	foreign.Machine = must(Open(configOn(vfs.NewMem(), foreign.people)))
	defer foreign.Close()
	foreign.cut(0)
	check(t, foreign.follow(foreign.people.Genesis.Entry()))
	with := func(from, to int, replacement ...Row) []byte {
		return encodeRows(slices.Replace(slices.Clone(rows), from, to, replacement...))
	}
	disk := vfs.NewMem()
	im := c.newImport(size, disk, []KeyRange{{}})
	for name, test := range map[string]struct {
		stream []byte
		want   error
	}{
		"a changed row":      {with(3, 4, Row{rows[3].Key, []byte("other")}), ErrMismatch},
		"a missing row":      {with(3, 4), ErrMismatch},
		"an added row":       {with(0, 0, Row{[]byte("a"), []byte("new")}), ErrMismatch},
		"another position":   {encodeRows(rowsOf(c, earlier)), ErrMismatch},
		"another ledger":     {encodeRows(rowsOf(foreign, foreign.settle(true))), ErrMismatch},
		"a repeated row":     {with(3, 3, rows[3]), ErrBadSnapshot},
		"rows that sum to 0": {with(0, 0, slices.Repeat([]Row{{[]byte("a"), []byte("new")}}, 1<<16)...), ErrBadSnapshot},
		"swapped rows":       {with(3, 5, rows[4], rows[3]), ErrBadSnapshot},
		"an index row":       {with(len(rows), len(rows), Row{[]byte("xh"), []byte("new")}), ErrBadSnapshot},
		"a progress row":     {with(0, 0, Row{progressKey, []byte("new")}), ErrBadSnapshot},
		"a huge length":      {entry.AppendUint(nil, 1<<40), ErrBadSnapshot},
		"no end":             {bytes.TrimSuffix(encodeRows(rows), []byte{0}), io.EOF},
	} {
		_, err := im.Receive(0, reader(test.stream))
		if finishErr := im.Finish(); finishErr == nil || !errors.Is(errors.Join(err, finishErr), test.want) {
			t.Errorf("%s gives %v and %v, want %v", name, err, finishErr, test.want)
		}
		if _, err := disk.Stat("state/" + storeFolder); err == nil {
			t.Fatalf("%s left a store", name)
		}
	}
	must(im.Receive(0, reader(encodeRows(rows))))
	check(t, im.Finish())
}

func TestRangesMustTileTheKeys(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	for _, ranges := range [][]KeyRange{nil, {{End: a}}, {{Start: a}}, {{}, {}}, {{End: a}, {Start: b}}, {{End: b}, {Start: b, End: a}, {Start: a}}} {
		if _, err := NewImport(Config{FS: vfs.NewMem()}, 1, nil, ranges); !errors.Is(err, ErrBadSnapshot) {
			t.Errorf("the ranges %v give %v", ranges, err)
		}
	}
}

func FuzzImport(f *testing.F) {
	c := newChain(f, vfs.NewMem())
	c.save("shipper1", issue(1, "bank1"), note(1, "a"))
	size := c.settle(true)
	rows := rowsOf(c, size)
	f.Add(encodeRows(rows))
	f.Add(encodeRows(rows[:1]))
	f.Fuzz(func(t *testing.T, stream []byte) {
		im := c.newImport(size, vfs.NewMem(), []KeyRange{{}})
		if _, err := im.Receive(0, reader(stream)); err != nil || im.Finish() != nil {
			return
		}
		var got []Row
		check(t, ReadRows(reader(stream), func(key, value []byte) error {
			got = append(got, Row{bytes.Clone(key), bytes.Clone(value)})
			return nil
		}))
		if !bytes.Equal(encodeRows(got), encodeRows(rows)) {
			t.Fatal("other rows were accepted")
		}
	})
}

func FuzzProgress(f *testing.F) {
	f.Add((&progress{size: 1 << 40, term: 3, leader: "n1"}).encode())
	f.Fuzz(func(t *testing.T, row []byte) {
		if at, err := decodeProgress(row); err == nil && len(row) > 0 && !bytes.Equal(at.encode(), row) {
			t.Fatal("the row does not encode as it was read")
		}
	})
}
