package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// story is a history of writes, with what the store has promised of it so far.
type story struct {
	random  *rand.Rand
	states  []model // by size
	durable uint64
	pins    map[uint64]bool // that must be there
}

func newStory(seed uint64) *story {
	return &story{random: rand.New(rand.NewPCG(seed, 1)), states: []model{{}}, pins: map[uint64]bool{}}
}

// play goes on from where the store is until it has so many writes, or fails.
func (h *story) play(s *Store, writes uint64) error {
	h.states = h.states[:s.Progress().Size+1]
	for size := s.Progress().Size + 1; size <= writes; size++ {
		rows := maps.Clone(h.states[size-1])
		b := rows.change(h.random)
		h.states = append(h.states, rows)
		if err := s.Write(b, progressAt(size)); err != nil {
			return err
		}
		switch h.random.IntN(10) {
		case 0:
			if err := s.Flush(); err != nil {
				return err
			}
			h.durable = size
		case 1:
			if err := s.Pin(); err != nil {
				return err
			}
			if h.durable, h.pins[size] = size, true; len(s.Pins()) > 2 {
				delete(h.pins, s.Pins()[0])
				_ = s.Unpin(s.Pins()[0]) // a file that stays is only a pin too many
			}
		}
		if err := work(s, h.random); err != nil {
			return err
		}
	}
	return nil
}

// check opens what a fault has left, which must be exactly the state after one Write, and no older than promised.
func (h *story) check(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s := open(t, testConfig(fs))
	at := s.Progress()
	if at.Size < h.durable || at.Size >= uint64(len(h.states)) || at.Size > 0 && !bytes.Equal(at.Record, progressAt(at.Size).Record) {
		t.Fatalf("the store is at %v, with %d writes flushed and %d made", at, h.durable, len(h.states)-1)
	}
	for s.remover.removeOne() > 0 {
		continue
	}
	h.states[at.Size].compare(t, s)
	pins := map[uint64]model{}
	for _, size := range slices.AppendSeq(s.Pins(), maps.Keys(h.pins)) {
		pins[size] = h.states[size]
	}
	comparePins(t, s, pins)
	return s
}

// checkTidy finishes all merges, after which the folder must hold no table that the store does not use.
func checkTidy(t *testing.T, s *Store, rows model) {
	t.Helper()
	for _, size := range s.Pins() {
		must(t, s.Unpin(size))
	}
	settle(t, s)
	rows.compare(t, s)
	if files, used := disktest.Files(t, s.FS, s.Dir), tablesIn(s.current); len(files) != used+2 {
		t.Fatalf("the store uses %d tables, and its folder holds %q", used, files)
	}
}

// powerLoss is disktest.PowerLoss, but for the manifest. That function tears by name, and would mix the bytes of a file
// with those of the one that is renamed over it, as no disk can. The manifest still loses whatever was not synced, of
// its bytes and of its renaming.
func powerLoss(t *testing.T, memory *vfs.MemFS, random *rand.Rand) vfs.FS {
	const path = "rows/" + manifestName
	left := disktest.PowerLoss(t, memory, random)
	whole := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
	_, leftErr := left.Stat(path)
	if data, err := disk.ReadFile(whole, path); err == nil && leftErr == nil {
		must(t, disk.ReplaceFile(left, path, data))
	}
	return left
}

func TestPowerMayFailAtEveryDiskOperation(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	h, memory, crashes := newStory(1), vfs.NewCrashableMem(), 0
	losses := rand.New(rand.NewPCG(1, 2))
	fs := disktest.BeforeChanges(memory, func() error {
		s := h.check(t, powerLoss(t, memory, losses))
		if crashes++; crashes%16 == 0 {
			checkTidy(t, s, h.states[s.Progress().Size])
		}
		return s.Close()
	})
	s := open(t, testConfig(fs))
	must(t, h.play(s, 70))
	if !slices.ContainsFunc(s.current.runs, func(r *run) bool { return r.tier > archiveTier }) {
		t.Error("the history never merged the archive")
	}
	must(t, s.Close())
	t.Logf("%d crashes", crashes)
}

// A process dies at some operation, and the next one finds what it had not synced. Power then fails under that one.
func TestPowerMayFailAfterARestart(t *testing.T) {
	t.Parallel()
	for dieAt := range 150 {
		h, memory, operations := newStory(2), vfs.NewCrashableMem(), 0
		s, err := Open(testConfig(disktest.BeforeChanges(memory, func() error {
			if operations++; operations > dieAt {
				return errors.New("killed")
			}
			return nil
		})))
		if err == nil {
			if h.play(s, 100) == nil {
				t.Fatalf("the store went on after operation %d", dieAt)
			}
			_ = s.Close()
		}
		s = h.check(t, memory)
		h.durable = s.Progress().Size // whoever has opened a store relies on what it found
		must(t, h.check(t, memory.CrashClone(vfs.CrashCloneCfg{})).Close())
		must(t, s.Close())
	}
}

func TestAFullDiskIsNotDamageAndLosesNothing(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	for failAt := range 220 {
		h, memory, operations := newStory(3), vfs.NewMem(), 0
		config := testConfig(disktest.BeforeChanges(memory, func() error {
			if operations++; operations == failAt+1 {
				return syscall.ENOSPC
			}
			return nil
		}))
		var told []error
		config.OnFailure = func(err error) { told = append(told, err) }
		s, err := Open(config)
		if err == nil {
			if err = h.play(s, 14); err != nil {
				for s.remover.removeOne() > 0 { // as its goroutine would
					continue
				}
				h.states[s.Progress().Size].compare(t, s) // it still answers
				if len(told) != 1 || !errors.Is(s.Write(new(Batch), Progress{}), syscall.ENOSPC) {
					t.Fatalf("operation %d: after %v, OnFailure was told %v, or a Write went on", failAt, err, told)
				}
			}
			_ = s.Close()
		}
		if err != nil && (errors.Is(err, ErrDamaged) || !errors.Is(err, syscall.ENOSPC)) {
			t.Fatalf("operation %d: %v", failAt, err)
		}
		s = h.check(t, memory)
		must(t, h.play(s, 16))
		checkTidy(t, s, h.states[16])
		must(t, s.Close())
	}
}

// build writes the parts of some rows that a builder lacks. The first reaches across the index rows.
func build(b *Builder, rows model, committed func(number int)) error {
	var parts [3][]string
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		number := map[byte]int{'r': 0, 'y': 0, 0xff: 0, 'b': 1, 'x': 2}[key[0]]
		parts[number] = append(parts[number], key)
	}
	for number, keys := range parts {
		if string(b.Parts()[number]) == fmt.Sprint("note ", number) {
			continue
		}
		p, err := b.NewPart(number)
		if err != nil {
			return err
		}
		for _, key := range keys {
			err = errors.Join(err, p.Add([]byte(key), []byte(rows[key])))
		}
		if err := errors.Join(err, p.Commit(fmt.Append(nil, "note ", number))); err != nil {
			return err
		}
		p.Abort()
		committed(number)
	}
	return b.Finish(progressAt(7))
}

func someRows(seed uint64, batches int) model {
	rows, random := model{}, rand.New(rand.NewPCG(seed, 3))
	for range batches {
		rows.change(random)
	}
	return rows
}

func TestABuildGoesOnAfterACrashAtEveryDiskOperation(t *testing.T) {
	t.Parallel()
	rows, memory, losses := someRows(1, 40), vfs.NewCrashableMem(), rand.New(rand.NewPCG(4, 4))
	var committed []int
	finished := false
	crash := func() error {
		config := testConfig(powerLoss(t, memory, losses))
		s, err := Open(config)
		if err == nil && s.Progress().Size == 0 && len(committed) == 0 { // the build had not begun
			return s.Close()
		}
		if err != nil {
			if finished || !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
			b, err := OpenBuilder(config)
			must(t, err)
			for _, number := range committed {
				if b.Parts()[number] == nil {
					t.Fatalf("part %d was committed, and is gone", number)
				}
			}
			must(t, errors.Join(build(b, rows, func(int) {}), b.Close()))
			s = open(t, config)
		}
		checkTidy(t, s, rows)
		return s.Close()
	}
	config := testConfig(disktest.BeforeChanges(memory, crash))
	b, err := OpenBuilder(config)
	must(t, err)
	stale, err := b.NewPart(1)
	must(t, err)
	must(t, errors.Join(stale.Add([]byte("b-stale"), nil), stale.Commit([]byte("stale"))))
	must(t, build(b, rows, func(number int) { committed = append(committed, number) }))
	finished = true
	must(t, b.Close())
	must(t, open(t, config).Close())
	must(t, crash())
}
