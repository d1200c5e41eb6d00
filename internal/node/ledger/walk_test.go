package ledger

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/pack"
)

var walkSeeds = flag.Uint64("walk-seeds", 30, "how many random walks the archive takes")

var errDead = errors.New("the process has ended")

// shelved is a file that the operator has on another disk.
type shelved struct {
	path string
	data []byte
}

// walk is a ledger whose operator and disk meddle with its archive, also between two of its disk operations.
type walk struct {
	*driver
	memory *vfs.MemFS
	chance *rand.Rand
	shelf  []shelved
	copies []func()   // each finishes a copy that is under way
	left   *vfs.MemFS // what a kill or a power cut has left, once one has struck
	calm   bool

	held      map[uint64]bool // the bundles that some disk held at the last count
	destroyed map[uint64]bool // those whose last copy the operator or the disk has destroyed
	parsed    map[string][]uint64
	reached   map[string]int
}

// The ledger itself never makes the last copy of a bundle disappear. And when every file has been put back, it serves
// each bundle that any disk holds, with no help but for those that were destroyed.
func TestARandomWalkLosesNothingThatAnyDiskHolds(t *testing.T) {
	effort.Medium(t)
	reached := map[string]int{}
	for seed := range *walkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &walk{
				memory: vfs.NewCrashableMem(), chance: rand.New(rand.NewPCG(seed, 9)),
				destroyed: map[uint64]bool{}, parsed: map[string][]uint64{}, reached: reached,
			}
			w.run(t, seed)
		})
	}
	t.Log(reached)
	for _, moment := range []string{"merge", "migration"} {
		for _, fault := range []string{"kill", "power cut", "meddling"} {
			if reached[fault+" in a "+moment] == 0 {
				t.Errorf("no %s came in a %s", fault, moment)
			}
		}
	}
}

func (w *walk) run(t *testing.T, seed uint64) {
	w.driver = newDriver(t, seed, w.memory, Tiny())
	if w.grow(40 + w.chance.Uint64N(120)); seed%2 == 1 {
		w.shelve(oldFiles(t, w.Ledger, Span{End: w.chance.Uint64N(8) * 4}))
		w.age()
	} else {
		must(t, w.Close())
	}
	w.held = w.count()
	w.start()
	for range 60 {
		var err error
		switch n := w.chance.IntN(10); {
		case n < 4:
			for i := 0; i < 4 && err == nil; i++ {
				w.add(1 + w.chance.IntN(5))
				w.commit(w.Size())
				err = w.write()
			}
		case n < 5:
			err = w.Inspect()
		case n < 6:
			err = w.tryToMend()
		case n < 7:
			err = serves(w.Ledger, w.now, true)
		default:
			w.meddle(true)
		}
		if w.left != nil {
			w.start()
		} else {
			must(t, err)
		}
		w.account(false)
	}
	w.finish()
}

// start opens the ledger on what is left, until that succeeds.
func (w *walk) start() {
	for opened := false; !opened; opened = w.left == nil {
		if w.left != nil {
			w.memory, w.left, w.copies = w.left, nil, nil
		}
		w.fs = disktest.BeforeChanges(w.memory, w.interrupt)
		l, err := Open(w.fs, folder, Tiny())
		if w.left == nil {
			must(w.t, err)
			w.Ledger = l
		}
	}
	if w.Stamp() != w.synced.stamp { // The write that was cut short has taken effect.
		w.synced = w.writing
	}
	w.now, w.batches = w.synced.clone(), nil
	if w.Size() != uint64(len(w.synced.entries)) || w.Damaged() {
		w.t.Fatalf("it has %d entries of %d, and damaged is %t", w.Size(), len(w.synced.entries), w.Damaged())
	}
}

// interrupt comes before each of the ledger's changes to its disk.
func (w *walk) interrupt() error {
	if w.left != nil {
		return errDead
	} else if w.calm || w.chance.IntN(40) > 0 {
		return nil
	}
	fault := []string{"kill", "power cut", "meddling", "meddling"}[w.chance.IntN(4)]
	if strings.Contains(fmt.Sprint(w.paths()), entriesSuffix) {
		w.reached[fault+" in a migration"]++
	} else if w.tidying.TryLock() {
		w.tidying.Unlock()
	} else {
		w.reached[fault+" in a merge"]++
	}
	switch fault {
	case "meddling":
		w.meddle(false)
		return nil
	case "kill": // What was not synced stays so, for a power cut to take.
		w.left = w.memory
	default:
		w.left = disktest.PowerLoss(w.t, w.memory, w.chance)
	}
	return errDead
}

func (w *walk) paths() []string { return disktest.Files(w.t, w.memory, archiveFolder) }

func (w *walk) shelve(files map[string][]byte) {
	for _, path := range slices.Sorted(maps.Keys(files)) {
		w.shelf = append(w.shelf, shelved{path, files[path]})
	}
}

// meddle does one thing to the archive. Only between two steps may that destroy a last copy: the ledger cannot see
// what happens to a pack between its reading it back and its next operation.
func (w *walk) meddle(mayDestroy bool) {
	w.account(false)
	defer w.account(true)
	paths, n := w.paths(), w.chance.IntN(12)
	if n < 6 && len(paths) > 0 {
		f := shelved{path: paths[w.chance.IntN(len(paths))]}
		f.data, _ = disk.ReadFile(w.memory, f.path)
		if n < 3 || !mayDestroy {
			w.shelf = append(w.shelf, f)
		}
		if n < 2 { // moved away
			must(w.t, errors.Join(w.memory.Remove(f.path), disk.SyncDir(w.memory, archiveFolder)))
		} else if n > 2 && len(f.data) > 0 && (mayDestroy || !strings.HasSuffix(f.path, unnamedSuffix)) {
			at := w.chance.IntN(len(f.data))
			file, err := w.memory.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
			must(w.t, err)
			must(w.t, errors.Join(disk.Overwrite(file, []byte{f.data[at] ^ 1<<w.chance.IntN(8)}, int64(at)), file.Close()))
		}
		return
	}
	switch {
	case len(w.copies) > 0 && n < 10:
		w.copies[0]()
		w.copies = w.copies[1:]
	case n == 11 && mayDestroy && len(w.shelf) < 3:
		theirs := w.twin().backup()
		names := slices.Sorted(maps.Keys(theirs))
		path := names[w.chance.IntN(len(names))]
		w.shelf = append(w.shelf, shelved{path, theirs[path]})
	case len(w.shelf) > 0:
		i := w.chance.IntN(len(w.shelf))
		f := w.shelf[i]
		if !mayDestroy && strings.HasSuffix(f.path, unnamedSuffix) { // It may be a damaged copy of one that has been read back.
			return
		} else if present, err := disk.ReadFile(w.memory, f.path); err == nil && !mayDestroy {
			w.shelf = append(w.shelf, shelved{f.path, present})
		}
		if finish := w.putBack(f, w.chance.IntN(len(f.data)+1)); n%2 == 0 || !mayDestroy {
			w.copies = append(w.copies, finish)
		} else {
			finish()
			w.shelf = slices.Delete(w.shelf, i, i+1)
		}
	}
}

// putBack copies the first bytes of a file into the archive, and returns what copies the rest.
func (w *walk) putBack(f shelved, cut int) (finish func()) {
	file, err := w.memory.Create(f.path, vfs.WriteCategoryUnspecified)
	must(w.t, err)
	must(w.t, errors.Join(disk.Overwrite(file, f.data[:cut], 0), disk.SyncDir(w.memory, archiveFolder)))
	return func() { must(w.t, errors.Join(disk.Overwrite(file, f.data[cut:], int64(cut)), file.Close())) }
}

// count returns the bundles of which any disk has a sound record. Unnamed packs promise nothing.
func (w *walk) count() map[uint64]bool {
	all, held := slices.Clone(w.shelf), map[uint64]bool{}
	for _, path := range w.paths() {
		data, _ := disk.ReadFile(w.memory, path)
		all = append(all, shelved{path, data})
	}
	for _, f := range all {
		if strings.HasSuffix(f.path, unnamedSuffix) {
			continue
		}
		found, known := w.parsed[string(f.data)]
		for at := 0; !known && at < len(f.data); at++ {
			if h, ok := pack.ParseHeader(f.data[at:]); ok && at+int(h.Length) <= len(f.data) {
				record := f.data[at:][:h.Length]
				_, asNew := w.archive.ParseRecord(record, h.Number, nil)
				if _, asOld := w.archive.parseOldRecord(record, h.Number, nil); asNew == nil || asOld == nil {
					found = append(found, h.Number<<w.archive.BundleHeight)
				}
			}
		}
		w.parsed[string(f.data)] = found
		for _, first := range found {
			held[first] = true
		}
	}
	return held
}

// account counts again. Only meddling may have made a bundle disappear.
func (w *walk) account(meddled bool) {
	now := w.count()
	for first := range w.held {
		if !now[first] && meddled {
			w.destroyed[first] = true
		} else if !now[first] && first < w.secured.Load() { // The log has the rest.
			w.t.Fatalf("the ledger has removed the last copy of the bundle at %d", first)
		}
	}
	w.held = now
}

func (w *walk) finish() {
	w.calm = true
	w.mendAlone()
	peer := w.twin()
	supply := func() {
		for _, first := range slices.Sorted(maps.Keys(w.destroyed)) {
			if w.archive.holes.has(first) {
				must(w.t, w.fillPiece(peer, w.archive.bundleAround(first)))
			}
		}
		w.mendAlone()
	}
	if supply(); !w.Whole() {
		for i, f := range w.shelf {
			// A damaged copy must not land on a sound one, so each gets other digits before its ending.
			if dot := strings.LastIndexByte(f.path, '.'); strings.Contains(f.path, "-") {
				f.path = fmt.Sprintf("%s%04x%s", f.path[:dot-4], i, f.path[dot:])
			}
			w.putBack(f, 0)()
			must(w.t, w.Inspect())
		}
		w.mendAlone()
		supply()
	}
	w.reopen()
	if err := differs(w.Ledger, w.synced); err != nil {
		w.t.Fatalf("%v; the holes are %v, and the files %v", err, w.Missing(), w.paths())
	}
}
