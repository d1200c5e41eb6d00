package state

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/state/rowcache"
	rowstore "tidewater.example/tidewater/internal/node/store"
)

// diskStore keeps the rows and their index rows in package store, behind a cache of those written or read of late.
type diskStore struct {
	config  Config
	failure *failure
	rows    *rowstore.Store
	cache   *rowcache.Cache
	pins    *pins

	removing sync.WaitGroup
	warming  warming

	// Scratch for write.
	batch    rowstore.Batch
	index    indexer
	postings []rowstore.Posting
	news     []cacheNews // for each change in the batch
}

// Open opens the store in a folder, or creates an empty one. It first migrates a store of release 0.1.0.
// It returns ErrDamaged if the folder must be set aside and the state rebuilt.
func Open(config Config) (*Machine, error) {
	m, err := open(config.withDefaults())
	if errors.Is(err, rowstore.ErrDamaged) && !errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, fmt.Errorf("opening the state store: %w", err)
	}
	return m, nil
}

func open(config Config) (m *Machine, err error) {
	if _, err := config.FS.Stat(config.path(damagedFile)); err == nil {
		return nil, fmt.Errorf("%w: an earlier run met a corrupt file in %s", ErrDamaged, config.Dir)
	}
	leftovers, err := migrate(config)
	if err != nil {
		return nil, err
	}
	s, err := openDiskStore(config, config.storeIn(config.path(storeFolder)))
	if err != nil {
		return nil, err
	}
	for _, name := range leftovers {
		s.removing.Go(func() { _ = config.FS.RemoveAll(config.path(name)) }) // What stays is found at the next start.
	}
	at, err := s.progress()
	if err == nil {
		m, err = newMachine(config.Genesis, s, at, s.failure, false)
	}
	if err != nil {
		_ = s.close() // Nothing has been written.
	}
	return m, err
}

func openDiskStore(config Config, settings rowstore.Config) (*diskStore, error) {
	cache, err := rowcache.New(config.CacheBytes, isSpent)
	if err != nil {
		return nil, err
	}
	opened := &diskStore{config: config, failure: newFailure(), cache: cache}
	settings.OnFailure = func(err error) { _ = opened.fail(err) }
	if opened.rows, err = rowstore.Open(settings); err != nil {
		cache.Close()
		return nil, err
	}
	opened.pins = openPins(opened.rows)
	opened.fitCache()
	return opened, nil
}

func (s *diskStore) progress() (progress, error) {
	at, err := decodeProgress(s.rows.Progress().Record)
	if err != nil {
		return at, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return at, nil
}

// fitCache leaves the cache what the filters do not need.
func (s *diskStore) fitCache() {
	s.cache.Shrink(max(s.config.CacheBytes-int64(s.rows.Stats().MemoryBytes), LeastRowBytes(s.config.CacheBytes)))
}

// fail stops the machine at any error of an open store, and marks the store if it is damaged.
func (s *diskStore) fail(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, rowstore.ErrClosed):
		return ErrClosed
	case errors.Is(err, rowstore.ErrDamaged):
		// Without the mark, the next run meets the damage again and has another try at this.
		if f, createErr := s.config.FS.Create(s.config.path(damagedFile), vfs.WriteCategoryUnspecified); createErr == nil {
			_ = f.Close()
		}
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s.failure.set(err)
}

// cacheNews is what the cache must learn of a change.
type cacheNews byte

const (
	cacheIgnores cacheNews = iota
	cacheKeeps
	cacheForgets
)

func (s *diskStore) write(rows iter.Seq[rowChange], at *progress) error {
	defer s.batch.Reset()
	s.warming.mutex.Lock()
	defer s.warming.mutex.Unlock()
	s.news = s.news[:0]
	for row := range rows {
		s.warming.passOver(row.key)
		s.news = append(s.news, s.add(&row))
	}
	if err := s.rows.Write(&s.batch, at.stored()); err != nil {
		return s.fail(err)
	}
	s.fitCache()
	s.tellCache()
	return nil
}

// add puts a row's change in the batch, with what that does to the lists.
func (s *diskStore) add(row *rowChange) cacheNews {
	s.postings = s.postings[:0]
	s.index.change(row.key, row.previous, row.value, func(list []byte, joins bool) {
		s.postings = append(s.postings, s.batch.Posting(list, joins))
	})
	if row.value == nil {
		s.batch.Delete(row.key, s.postings...)
	} else {
		s.batch.Set(row.key, row.value, s.postings...)
	}
	if !isSpent(row.key, row.value) {
		return cacheKeeps
	} else if row.previous != nil { // No write will want it again, so it is cached only if someone reads it.
		return cacheForgets
	}
	return cacheIgnores
}

// tellCache takes the rows from the batch, where they lie closer together than in the log of versions.
func (s *diskStore) tellCache() {
	some, news := make([]rowcache.Change, 0, 64), s.news
	for key, value := range s.batch.Rows {
		switch news[0] {
		case cacheIgnores:
		case cacheKeeps:
			some = append(some, rowcache.Change{Key: key, Value: value})
		case cacheForgets:
			some = append(some, rowcache.Change{Key: key})
		}
		if news = news[1:]; len(some) == cap(some) || len(news) == 0 {
			s.cache.Put(some...)
			some = some[:0]
		}
	}
}

func (s *diskStore) save() error { return s.fail(s.rows.Flush()) }

func (s *diskStore) saved() uint64 { return s.rows.Flushed() }

func (s *diskStore) pin(size uint64) error { return s.fail(s.pins.add(size)) }

func (s *diskStore) close() error {
	s.warming.stop()
	s.pins.close()
	defer s.removing.Wait()
	defer s.cache.Close()
	return s.fail(s.rows.Close())
}

// Scrub reads the whole store once, at about the given pace, so that damage is found before a write
// or a reader meets it. Damage stops the machine. Any goroutine may call it.
func (m *Machine) Scrub(ctx context.Context, bytesPerSecond int64) error {
	s, onDisk := m.store.(*diskStore)
	if !onDisk {
		return nil
	}
	err := s.rows.Scrub(ctx, bytesPerSecond)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return err
	}
	return s.fail(err)
}

// StoreStats says what the store holds, and what it has done since it was opened. Any goroutine may call it.
func (m *Machine) StoreStats() (stats rowstore.Stats) {
	if s, onDisk := m.store.(*diskStore); onDisk {
		stats = s.rows.Stats()
	}
	return stats
}
