package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Store is safe for concurrent use, but only one goroutine at a time may call Write, Flush, Pin or Close.
type Store struct {
	*folder
	remover    remover
	reads      atomic.Uint64
	flushed    atomic.Uint64             // the current version's size, for callers that must not wait for the mutex
	wentToDisk atomic.Pointer[time.Time] // when a look-up last did

	ctx        context.Context // ends when the store fails or closes
	stop       context.CancelFunc
	background sync.WaitGroup

	flushEvery       uint64    // entries
	flushAt, stallAt uint64    // sizes; only the writer uses them
	rotated          time.Time // when the last flush began
	dirty            bool      // the active memtable has had a Write
	retired          *memtable // the one before the active one, or nil

	lists listWriter // only the flush uses it

	editing sync.Mutex             // held while the manifest is replaced
	merging [bottomTier]sync.Mutex // each is held during a step of its tier's merge
	pinning sync.Mutex             // held while a pin is written or removed

	mutex   sync.RWMutex
	changed sync.Cond
	active  *memtable
	frozen  *memtable // being flushed, or nil
	current *version  // nil once closed
	pins    map[uint64]*version
	failure error
}

// Stats is what a store holds, and what it has done since Open.
type Stats struct {
	Reads        uint64 // blocks, for look-ups
	WrittenBytes uint64
	DiskBytes    uint64 // without what only pins and views keep
	MemoryBytes  uint64 // of the filters and separators of those files
	Runs         int
}

// Stats may be called at any time.
func (s *Store) Stats() Stats {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stats := Stats{Reads: s.reads.Load(), WrittenBytes: s.written.Load()}
	if v := s.current; v != nil {
		stats.DiskBytes, stats.MemoryBytes, stats.Runs = v.diskBytes, v.memoryBytes, len(v.runs)
	}
	return stats
}

// Progress returns that of the last Write, or what Open found. The record must not be changed.
func (s *Store) Progress() Progress {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.active.at
}

// Flushed returns the size that Open would find after a crash, or 0 once the store is closed.
func (s *Store) Flushed() uint64 { return s.flushed.Load() }

// hold returns the current version, which must be released.
func (s *Store) hold() (*version, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.current == nil {
		return nil, ErrClosed
	}
	return s.current.hold(), nil
}

// err returns why the store no longer writes, if it doesn't.
func (s *Store) err() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.failure
}

// await waits until a condition holds, which is tested under the mutex, or the store has failed or closed.
func (s *Store) await(condition func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.failure == nil && !condition() {
		s.changed.Wait()
	}
	return s.failure
}

// fail stops all writing, and returns the first reason that was given for it.
func (s *Store) fail(err error) error {
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) { // The folder has been removed.
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	s.remover.stop()
	s.mutex.Lock()
	first := s.failure == nil
	if first {
		s.failure = err
	}
	err = s.failure
	s.mutex.Unlock()
	s.stop()
	s.changed.Broadcast()
	if first && s.OnFailure != nil && !errors.Is(err, ErrClosed) {
		s.OnFailure(err)
	}
	return err
}

// edit is a change to the list of runs.
type edit struct {
	replaced map[*run]*run // in place; nil removes
	added    []*run        // each is the newest of its tier
	flushed  *memtable     // whose rows they hold, if this is a flush
	inRush   bool          // of that flush
}

// commit puts an edit on disk, and then shows it to readers.
func (s *Store) commit(e edit) error {
	s.editing.Lock()
	defer s.editing.Unlock()
	old, runs := s.current, slices.Clone(e.added)
	for _, r := range old.runs {
		if other, replaced := e.replaced[r]; !replaced {
			runs = append(runs, r)
		} else if other != nil {
			runs = append(runs, other)
		}
	}
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.tier, b.tier) })
	at, inRush := old.at, old.inRush
	if e.flushed != nil {
		at, inRush = e.flushed.at, e.inRush
	}
	v := s.newVersion(at, runs, old.archive)
	v.inRush = inRush
	err := s.err()
	if err == nil {
		err = s.writeManifest(manifestName, at, v.encodedRuns())
	}
	if err != nil {
		err = s.fail(err) // first, since the manifest may have reached the disk
		v.release()
		return err
	}
	s.mutex.Lock()
	if s.current = v; e.flushed != nil {
		s.frozen = nil
		s.flushed.Store(at.Size)
	}
	s.mutex.Unlock()
	s.changed.Broadcast()
	old.release()
	return nil
}

// Close flushes, unless the store has failed. Open views stay valid while their files are there, and then return ErrClosed.
func (s *Store) Close() error {
	err := s.Flush()
	if errors.Is(err, ErrClosed) {
		return err
	}
	_ = s.fail(ErrClosed)
	s.files.closed.Store(true)
	s.background.Wait()
	s.pinning.Lock()
	defer s.pinning.Unlock()
	s.mutex.Lock()
	current, pins := s.current, s.pins
	s.current, s.pins, s.failure = nil, nil, ErrClosed
	s.flushed.Store(0)
	s.mutex.Unlock()
	current.release()
	for _, v := range pins {
		v.release()
	}
	return errors.Join(err, s.lock.Close())
}
