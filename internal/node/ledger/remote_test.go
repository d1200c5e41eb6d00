package ledger

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

type memoryBucket struct {
	address      string
	packs        map[pack.Name][]byte
	down         bool
	reads, bytes int
}

func newMemoryBucket() *memoryBucket {
	return &memoryBucket{address: "here", packs: map[pack.Name][]byte{}}
}

func (m *memoryBucket) Address() string { return m.address }

func (m *memoryBucket) ReadPack(name pack.Name, b []byte, offset int64) error {
	m.reads, m.bytes = m.reads+1, m.bytes+len(b)
	if m.down {
		return errors.New("no answer")
	} else if m.packs[name] == nil {
		return fs.ErrNotExist
	}
	_, err := bytes.NewReader(m.packs[name]).ReadAt(b, offset)
	return err
}

func unpaced(int) error                 { return nil }
func always() bool                      { return true }
func allSigned(*entry.Certificate) bool { return true }

// upload copies the full packs of a ledger, and returns them in order.
func (m *memoryBucket) upload(d *driver) (objects []pack.Object) {
	must(d.t, errors.Join(d.moveBase(), d.tidy()))
	for number := range d.Archived() / d.SegmentEntries() {
		o := d.Segment(number).Full
		contents, err := d.OpenPack(o.Name, unpaced)
		must(d.t, err)
		m.packs[o.Name], err = io.ReadAll(contents)
		must(d.t, err)
		objects = append(objects, o)
	}
	return objects
}

// offloaded returns a ledger that has dropped all its full packs.
func offloaded(t *testing.T, size uint64) (*driver, *memoryBucket, []pack.Object) {
	d, b := newDriver(t, 1, vfs.NewMem(), Tiny()), newMemoryBucket()
	d.grow(size)
	d.UseBucket(b)
	objects := b.upload(d)
	for _, o := range objects {
		must(t, d.Rely(o, always, unpaced))
	}
	d.reopenWith(b)
	return d, b, objects
}

func (d *driver) reopenWith(b Bucket) {
	d.reopen()
	d.UseBucket(b)
}

func TestRemotePacksServeAllAndAStartDoesNotReadThem(t *testing.T) {
	d, b, objects := offloaded(t, 300)
	b.reads = 0
	if d.reopenWith(b); b.reads > 0 || !d.Whole() || d.packAt(0) != nil || !slices.Equal(d.Remote(), []Span{{0, 32 * uint64(len(objects))}}) {
		t.Fatalf("after %d reads, the holes are %v and the remote packs %v", b.reads, d.Missing(), d.Remote())
	}
	if _, err := d.OnDisk().RootAt(50); !errors.Is(err, ErrMissing) || b.reads > 0 || !slices.Equal(d.OnDisk().Missing(), d.Remote()) {
		t.Errorf("a caller that must not wait gets %v, after %d reads", err, b.reads)
	}
	must(t, differs(d.Ledger, d.synced))
	scrub(t, d.Ledger)
	if entries, err := d.Read(0, d.Size(), math.MaxInt); err != nil || !slices.EqualFunc(entries, d.synced.entries, bytes.Equal) || d.HasSuspectPack(0) {
		t.Errorf("reading all gives %d entries (%v)", len(entries), err)
	}
}

// offloadNoise fills a segment of 8,192 entries with random bytes, and drops its pack.
func (d *driver) offloadNoise(b *memoryBucket, length func(position int) int) {
	for position := range 8300 {
		data := make([]byte, length(position))
		for i := range data {
			data[i] = byte(d.random.Uint32())
		}
		d.Append([][]byte{data}, leafHashes([][]byte{data}))
	}
	d.commit(d.Size())
	must(d.t, d.write())
	d.UseBucket(b)
	must(d.t, d.Rely(b.upload(d)[0], always, unpaced))
}

func TestAnOldReceiptTakesTwoReadsOfLessThanAMegabyte(t *testing.T) {
	d, b := newDriver(t, 1, vfs.NewMem(), Options{Inline: true, SegmentHeight: 13}), newMemoryBucket()
	d.offloadNoise(b, func(position int) int { return map[int]int{3: entry.MaxSize}[position/32] | 9 })
	for _, position := range []uint64{0, 100, 5000, 8191} {
		d.reopenWith(b)
		b.reads, b.bytes = 0, 0
		data, path, err := d.Prove(position, d.Size())
		must(t, errors.Join(err, merkle.CheckInclusion(merkle.LeafHash(data), position, d.Size(), path, d.Root())))
		if b.reads != 2 || b.bytes > 600_000 {
			t.Errorf("position %d took %d reads of %d bytes", position, b.reads, b.bytes)
		}
	}
}

func TestADamagedRemotePackIsNeverServedNorReliedOn(t *testing.T) {
	d, b, objects := offloaded(t, 100)
	twin := d.twin()
	twin.UseBucket(b)
	o := objects[1]
	sound := b.packs[o.Name]
	harmed := [][]byte{nil, sound[:len(sound)-1], b.packs[objects[0].Name]}
	for at := 0; at < len(sound); at += 13 {
		harmed = append(harmed, slices.Concat(sound[:at], []byte{sound[at] ^ 1}, sound[at+1:]))
	}
	for i, data := range harmed {
		b.packs[o.Name] = data
		if err := twin.Rely(o, always, unpaced); !errors.Is(err, ErrRemoteDamaged) || twin.packAt(40) == nil {
			t.Fatalf("harm %d: relying on it gives %v", i, err)
		}
		d.reopenWith(b)
		must(t, serves(d.Ledger, d.synced, true))
		scrub(t, d.Ledger)
		if d.reopenWith(b); !d.HasSuspectPack(63) || d.HasSuspectPack(64) {
			t.Fatalf("harm %d casts no doubt on its pack, or on others too", i)
		}
		b.packs[o.Name] = sound
		if must(t, d.Rely(o, always, unpaced)); d.HasSuspectPack(0) {
			t.Fatal("the doubt outlasts a sound reading")
		}
	}
}

func TestTheEndOfADoubtInARemotePackOutlastsARestart(t *testing.T) {
	d, b, objects := offloaded(t, 100)
	o := objects[1]
	sound := b.packs[o.Name]
	delete(b.packs, o.Name)
	d.reopenWith(b)
	if _, err := d.Entry(o.Name.First); err == nil {
		t.Fatal("it reads a pack that is gone")
	}
	if d.reopenWith(b); !d.HasSuspectPack(0) {
		t.Fatal("a failed read casts no doubt")
	}
	b.packs[o.Name] = sound
	must(t, d.Rely(o, func() bool { return false }, unpaced))
	if d.reopenWith(b); d.HasSuspectPack(0) {
		t.Fatal("the doubt is back, though the pack has been read whole")
	}
}

// The forger can compute checksums, and copies the true hashes into the index.
func TestAForgedRemotePackIsNeverServedNorReliedOn(t *testing.T) {
	for name, forge := range map[string]func(b *pack.Bundle){
		"entry":    func(b *pack.Bundle) { b.Entries[1] = []byte("forged") },
		"bundle":   func(b *pack.Bundle) { b.Entries[1] = []byte("forged"); b.Root = pack.RootOf(b.Entries) },
		"waypoint": func(b *pack.Bundle) { b.Waypoint = &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 42}} },
	} {
		d, b, objects := offloaded(t, 100)
		var forged bytes.Buffer
		w, err := pack.NewWriter(d.archive.Layout, &forged, 32, d)
		for must(t, err); w.End() < 64; {
			stored, err := d.following(w.End())
			if must(t, err); stored.First == 40 {
				forge(stored)
			}
			w.Add(stored)
		}
		_, _, err = w.Finish()
		must(t, err)
		d.reopenWith(b)
		p := d.archive.remoteAt(40)
		b.packs[objects[1].Name], p.Size = forged.Bytes(), int64(forged.Len())
		must(t, serves(d.Ledger, d.synced, true))
		if data, _, err := d.Prove(41, d.Size()); err == nil && !bytes.Equal(data, d.synced.entries[41]) {
			t.Errorf("a forged %s gets a proof", name)
		}
		if err := d.Rely(p.Object, always, unpaced); !errors.Is(err, ErrRemoteDamaged) {
			t.Errorf("relying on a forged %s gives %v", name, err)
		}
	}
}

func TestABucketThatIsDownMakesNoHoleAndAnotherBucketDoes(t *testing.T) {
	d, b, _ := offloaded(t, 100)
	b.down = true
	if _, err := d.Entry(5); !errors.Is(err, ErrMissing) || !d.Whole() {
		t.Fatalf("it gives %v, and the holes are %v", err, d.Missing())
	}
	b.down = false
	for _, other := range []Bucket{nil, &memoryBucket{address: "elsewhere", packs: b.packs}} {
		if d.reopenWith(other); !slices.Equal(d.Missing(), []Span{{0, 96}}) {
			t.Fatalf("the holes are %v", d.Missing())
		}
		d.reopenWith(b) // The operator's slip costs nothing.
		must(t, differs(d.Ledger, d.synced))
	}
}

func TestAJoinerTakesItsHistoryFromABucketNewestFirst(t *testing.T) {
	source, b, objects := offloaded(t, 230)
	joiner := newDriver(t, 1, vfs.NewMem(), Tiny())
	base, err := source.Base(225)
	must(t, errors.Join(err, joiner.Close(), Rebase(joiner.fs, folder, Tiny(), base)))
	joiner.open()
	joiner.UseBucket(b)
	if err := joiner.Rely(objects[0], always, unpaced); joiner.CanCheck(Span{0, 32}) || !errors.Is(err, ErrMissing) {
		t.Fatalf("a pack that nothing proves gives %v", err)
	}
	must(t, joiner.Rely(objects[6], func() bool { return false }, unpaced))
	b.packs[objects[3].Name][pack.HeaderBytes]++
	for i, o := range slices.Backward(objects) {
		if joiner.Segment(uint64(i)).Remote == o {
			t.Fatal("it relies on a pack though it may not")
		} else if i%2 == 0 {
			must(t, joiner.Rely(o, always, unpaced))
		} else if err := joiner.Restore(o, allSigned, unpaced); errors.Is(err, ErrRemoteDamaged) != (i == 3) {
			t.Fatalf("restoring pack %d gives %v", i, err)
		}
	}
	if joiner.reopenWith(b); !slices.Equal(joiner.Missing(), []Span{{96, 100}}) {
		t.Fatalf("its holes are %v", joiner.Missing())
	}
	b.packs[objects[3].Name][pack.HeaderBytes]--
	fill(t, joiner.Ledger, source.Ledger)
	must(t, errors.Join(joiner.Close(), joiner.fs.Remove(folder+"/"+rootsName)))
	joiner.open()
	joiner.UseBucket(b)
	must(t, serves(joiner.Ledger, source.synced, false))
}

func TestALossOfPowerAtAnyStepOfADropLeavesNoHole(t *testing.T) {
	memory, b := vfs.NewCrashableMem(), newMemoryBucket()
	var d *driver
	var crashes []*vfs.MemFS
	dropping := false
	d = newDriver(t, 1, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			if dropping {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: d.random}))
			}
		}
		return nil
	})), Tiny())
	d.grow(110)
	d.UseBucket(b)
	for _, o := range b.upload(d) {
		dropping = true
		must(t, errors.Join(d.Rely(o, always, unpaced), d.Inspect()))
	}
	if d.packAt(70) != nil {
		t.Fatal("nothing was dropped")
	}
	for _, crashed := range crashes {
		l, err := Open(crashed, folder, Tiny())
		must(t, err)
		l.UseBucket(b)
		must(t, differs(l, d.synced))
	}
}

func FuzzRemoteList(f *testing.F) {
	f.Add(append([]byte{format, 1, 'b', 1, 0}, make([]byte, 66)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := newDriver(t, 1, vfs.NewMem(), Tiny())
		d.grow(40)
		d.put(map[string][]byte{folder + "/" + remoteName: disk.Seal(slices.Clone(data), 0, 0)})
		d.reopen()
		must(t, differs(d.Ledger, d.synced))
	})
}

// A far bucket takes as long to answer as to send a megabyte.
func TestALongReadingOfARemotePackTakesFewRequests(t *testing.T) {
	checkLongReading(t, func(int) int { return 1000 })
}

func TestALongReadingFetchesLargeBundlesOnce(t *testing.T) {
	checkLongReading(t, func(position int) int { return map[int]int{3: 64_000}[position/32%64] | 9 })
}

func checkLongReading(t *testing.T, length func(position int) int) {
	d, b := newDriver(t, 1, vfs.NewMem(), Options{Inline: true, SegmentHeight: 13}), newMemoryBucket()
	d.offloadNoise(b, length)
	size := int(d.Segment(0).Remote.Size)
	for name, read := range map[string]func(from uint64) (end uint64, err error){
		"reading": func(from uint64) (uint64, error) {
			_, err := d.Read(from, from+16, math.MaxInt)
			return from + 16, err
		},
		"checking": func(from uint64) (uint64, error) { return d.Check(Span{from, 8192}, remoteSweepBytes) },
	} {
		d.reopenWith(b)
		b.reads, b.bytes = 0, 0
		for at := uint64(0); at < 8192; {
			end, err := read(at)
			must(t, err)
			at = end
		}
		if b.reads > 13 || b.bytes > size+size/10 {
			t.Errorf("%s %d bytes takes %d requests for %d", name, size, b.reads, b.bytes)
		}
	}
}

// The keeper may drop a new full pack before tidying has retired the files from which that was made.
func TestADroppedSegmentLeavesNoOldFileOrDraft(t *testing.T) {
	d, b := newDriver(t, 1, vfs.NewMem(), Tiny()), newMemoryBucket()
	d.grow(100)
	o := b.upload(d)[1]
	d.age()
	span := Span{o.Name.First, o.Name.End}
	d.put(map[string][]byte{archiveFolder + "/" + spanName(span, 1, unnamedSuffix): b.packs[o.Name][:o.Size/2]})
	d.open()
	d.UseBucket(b)
	must(t, errors.Join(d.Rely(o, always, unpaced), d.tidy()))
	for _, f := range d.archive.catalog.list(1) {
		t.Errorf("%s is left", f.name)
	}
	d.reopenWith(b)
	must(t, differs(d.Ledger, d.synced))
}
