package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state/rowcache"
)

// Config says where a machine keeps its rows.
type Config struct {
	FS         vfs.FS // nil means the operating system's
	Dir        string
	Genesis    *governance.Genesis
	CacheBytes int64 // memory for rows that are in the store; 0 means DefaultCacheBytes
}

// DefaultCacheBytes holds over five million bills, and keeps a busy node under 2 GB. A smaller state takes less.
const DefaultCacheBytes = 880 << 20

// blockCacheBytes is Pebble's share of the cache. It is mostly for its memtables, filters and indexes.
func (c Config) blockCacheBytes() int64 { return c.CacheBytes / 5 }

func (c Config) rowCacheBytes() int64 { return c.CacheBytes - c.blockCacheBytes() }

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.CacheBytes <= 0 {
		c.CacheBytes = DefaultCacheBytes
	}
	return c
}

// Inside Config.Dir.
const (
	rowsFolder = "rows"
	pinsFolder = "pins"
	// damagedFile records damage that was met while running, which opening might not meet again.
	damagedFile = "damaged"
)

// What is not flushed is replayed after a crash, against a cold cache, at 10 to 30 microseconds an
// entry. Each flush also adds to the work of reads and compactions, so under the heaviest load they come
// by time, up to a limit.
const (
	flushEntries    = 40_000
	flushInterval   = 500 * time.Millisecond
	maxFlushEntries = 150_000
)

// flushSchedule says when the next flush is due.
type flushSchedule struct {
	size, limit uint64
	time        time.Time
}

// scheduleFlush varies the interval. Nodes take the same writes, and would otherwise all flush and
// compact at the same moment, so that no quorum could avoid the busy ones.
func scheduleFlush(size uint64) flushSchedule {
	return flushSchedule{size + flushEntries*3/4 + rand.Uint64N(flushEntries/2), size + maxFlushEntries, time.Now().Add(flushInterval)}
}

func (f flushSchedule) due(size uint64) bool {
	return size >= f.limit || size >= f.size && time.Now().After(f.time)
}

// diskStore keeps the rows in Pebble, with no write-ahead log: the ledger is that log.
type diskStore struct {
	config      Config
	failure     *failure
	pins        *pins
	cache       *rowcache.Cache
	pace        pace
	warmed      chan struct{}
	stopWarming context.CancelFunc
	frozen      frozenFiles

	mutex sync.RWMutex // held for writing only to close
	db    *pebble.DB   // nil once closed

	flushAt flushSchedule
	pending rowList
	batch   *pebble.Batch
}

// Open opens the store in a folder, or creates an empty one. It returns ErrDamaged if the folder
// must be removed and the state rebuilt.
func Open(config Config) (*Machine, error) {
	config = config.withDefaults()
	if _, err := config.FS.Stat(config.FS.PathJoin(config.Dir, damagedFile)); err == nil {
		return nil, fmt.Errorf("%w: an earlier run met a corrupt file in %s", ErrDamaged, config.Dir)
	}
	s := &diskStore{config: config, failure: newFailure(), warmed: make(chan struct{})}
	options, compactions := pebbleOptions(config, &s.pace, s.fail), newScheduler()
	options.Experimental.CompactionScheduler = compactions
	var err error
	if s.db, err = openPebble(config.FS.PathJoin(config.Dir, rowsFolder), options); err != nil {
		return nil, classify(err)
	}
	go compactions.run()
	s.setPace()
	if s.cache, err = rowcache.New(config.rowCacheBytes(), isSpent); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	m, err := s.start()
	if err != nil {
		_ = s.db.Close()
		return nil, classify(err)
	}
	warming, stop := context.WithCancel(context.Background())
	s.stopWarming = stop
	go s.warm(warming, maxFrozenBytes, youngBytes)
	return m, nil
}

func (s *diskStore) start() (*Machine, error) {
	row, err := s.read(progressKey)
	if err != nil {
		return nil, err
	}
	at, err := decodeProgress(row)
	if err != nil {
		return nil, err
	}
	if s.pins, err = openPins(s.config); err != nil {
		return nil, err
	}
	s.flushAt, s.batch = scheduleFlush(at.size), s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2*storeWriteBytes))
	m, err := newMachine(s.config.Genesis, s, at, s.failure, false)
	if err != nil {
		s.pins.close() // or their timers would remove the pins of a later store in this folder
	}
	return m, err
}

// classify tells damage from a refusal by the operating system, such as a full disk or a folder in
// use, for which throwing the store away would be no cure.
func classify(err error) error {
	_, fromSystem := errors.AsType[syscall.Errno](err)
	fromSystem = fromSystem && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errUnreadable)
	if errors.Is(err, ErrDamaged) || errors.Is(err, errLocked) || errors.Is(err, errCannotWrite) || fromSystem {
		return fmt.Errorf("opening the state store: %w", err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// fail stops the machine, and marks the store if it is corrupt.
func (s *diskStore) fail(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, errUnreadable) || errors.Is(err, fs.ErrNotExist) {
		// Without the mark, the next run meets the damage again and has another try at this.
		if f, createErr := s.config.FS.Create(s.config.FS.PathJoin(s.config.Dir, damagedFile), vfs.WriteCategoryUnspecified); createErr == nil {
			_ = f.Close()
		}
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	_ = s.failure.set(err)
}

// use runs read while the store is open. If the read fails, so does the machine.
func (s *diskStore) use(read func() error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.db == nil {
		return ErrClosed
	}
	if err := read(); err != nil {
		s.fail(err)
		return s.failure.err()
	}
	return nil
}

func (s *diskStore) write(rows []rowChange, at *progress) error {
	b := s.batch
	defer b.Reset()
	err := b.Set(progressKey, at.encode(), nil)
	for _, row := range rows {
		s.pending.add(row)
	}
	for _, row := range s.pending.sorted() { // sorted rows are cheaper to insert
		if row.Value == nil {
			err = errors.Join(err, b.Delete(row.Key, nil))
		} else {
			err = errors.Join(err, b.Set(row.Key, row.Value, nil))
		}
	}
	s.pending.reset()
	if err != nil {
		return err
	}
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	for some := range slices.Chunk(rows, rowcache.TouchRows) {
		s.cache.Touch(len(some), func(i int) []byte { return some[i].key })
		for _, row := range some {
			s.cache.Put(row.key, row.value)
		}
	}
	if s.flushAt.due(at.size) {
		s.flushAt = scheduleFlush(at.size)
		s.setPace()
		_, err = s.db.AsyncFlush()
	}
	return err
}

func (s *diskStore) setPace() { s.pace.setDepth(s.db.Metrics().Levels[0].Sublevels) }

// flush puts all writes on disk. Pebble retries a failed flush for ever, so this does not wait for one.
func (s *diskStore) flush() error {
	done, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-s.failure.done:
		return s.failure.err()
	}
}

func (s *diskStore) pin(size uint64) error {
	if err := s.flush(); err != nil {
		return err
	}
	return s.pins.add(s.db, size)
}

func (s *diskStore) close() error {
	s.pace.hurry() // Pebble closes only once its compactions have ended
	err := s.failure.err()
	if err == nil {
		err = s.flush()
	}
	s.pins.close()
	s.mutex.Lock()
	db := s.db
	s.db = nil
	s.mutex.Unlock()
	s.stopWarming()
	<-s.warmed
	s.cache.Close()
	return errors.Join(err, db.Close())
}
