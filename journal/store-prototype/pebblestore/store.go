// Package pebblestore keeps the state in one Pebble database.
package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/memtable"
)

// Config is a layout. Only Split must stay as it was at the load.
type Config struct {
	Split       bool // final rows have a key range of their own
	Ingest      bool // changes go in as sorted files, not through Pebble's memtable
	LastFilters bool // a key that is likely to be new is tried on the last level's filters
	BlockBytes  int
	TopDepth    int // layers of the top level that start a compaction
	CacheBytes  int64
	Readers     int
	FlushWrites int
}

// finalPrefix begins the keys of final rows in a split layout.
const finalPrefix = 'F'

var positionKey = []byte("position")

// Store implements kv.Store.
type Store struct {
	config            Config
	dir               string
	options           *pebble.Options
	db                *pebble.DB
	position, flushed uint64
	pending           *memtable.Pair // if changes are ingested
	pool              *direct.Pool
	readers           []reader
	files             atomic.Int64
	key               []byte
}

// reader is one worker's part of a Fetch.
type reader struct {
	iterator    *pebble.Iterator
	values, key []byte
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func options(config Config) *pebble.Options {
	o := &pebble.Options{
		FS:                          directFS{vfs.Default},
		FormatMajorVersion:          pebble.FormatFlushableIngestExcises, // row-wise blocks, as in the product
		DisableWAL:                  true,
		CacheSize:                   config.CacheBytes,
		Logger:                      quiet{pebble.DefaultLogger},
		MaxOpenFiles:                8000,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       config.TopDepth,
		L0StopWritesThreshold:       config.TopDepth + 12, // so that a run at full speed cannot pile up debt
		LBaseMaxBytes:               int64(config.TopDepth) * 16 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		DisableTableStats:           true,
	}
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = min(int64(8<<20)<<level, 16<<20)
	}
	o.Experimental.ReadSamplingMultiplier = -1
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[0].BlockSize = config.BlockBytes
	o.Levels[0].IndexBlockSize = 256 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.EnsureDefaults()
	return o
}

// Open opens or creates a store.
func Open(dir string, config Config) (*Store, error) {
	s := &Store{config: config, dir: dir, options: options(config), pool: direct.NewPool(config.Readers), readers: make([]reader, config.Readers)}
	var err error
	if s.db, err = pebble.Open(dir, s.options); err != nil {
		return nil, err
	}
	position, err := s.get(&s.readers[0], positionKey, true)
	s.position, _ = binary.Uvarint(position)
	if s.flushed = s.position; config.Ingest {
		s.pending = memtable.NewPair(s.position, config.FlushWrites, s.ingest)
	}
	return s, err
}

// Position implements kv.Store.
func (s *Store) Position() uint64 { return s.position }

// Fetch implements kv.Store.
func (s *Store) Fetch(reads []kv.Read) error {
	err := s.pool.Run(len(reads), func(worker, i int) (err error) {
		r, read := &s.readers[worker], &reads[i]
		if !s.config.Split || kv.MayBeLive(read.Key) {
			if read.Value, err = s.get(r, read.Key, read.Likely); read.Value != nil || err != nil || !s.config.Split {
				return err
			}
		}
		r.key = append(append(r.key[:0], finalPrefix), read.Key...)
		read.Value, err = s.get(r, r.key, read.Likely)
		return err
	})
	for i := range s.readers {
		r := &s.readers[i]
		if r.iterator != nil {
			err = errors.Join(err, r.iterator.Close())
		}
		r.iterator, r.values = nil, r.values[:0]
	}
	return err
}

// get prefers Get, which stops at the newest version. But only an iterator can use the last level's filters.
func (s *Store) get(r *reader, key []byte, likely bool) (value []byte, err error) {
	keep := func(value []byte) []byte {
		r.values = append(r.values, value...)
		return r.values[len(r.values)-len(value):]
	}
	if s.pending != nil {
		if row, found := s.pending.Get(key, kv.Hash(key)); found && row.Class == kv.Deleted {
			return nil, nil
		} else if found {
			return row.Value, nil
		}
	}
	if likely || !s.config.LastFilters {
		value, closer, err := s.db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return keep(value), closer.Close()
	}
	if r.iterator == nil {
		if r.iterator, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	if !r.iterator.SeekPrefixGE(key) {
		return nil, r.iterator.Error()
	}
	return keep(r.iterator.Value()), nil
}

// place calls put with the changes that a layout makes of one.
func (s *Store) place(change kv.Row, put func(kv.Row)) {
	if s.config.Split && change.Class == kv.Final {
		if change.Replaces {
			put(kv.Row{Key: change.Key, Class: kv.Deleted})
		}
		s.key = append(append(s.key[:0], finalPrefix), change.Key...)
		change.Key = s.key
	}
	put(change)
}

// Apply implements kv.Store.
func (s *Store) Apply(changes []kv.Row, position uint64) error {
	mark := kv.Row{Key: positionKey, Value: binary.AppendUvarint(nil, position)}
	if s.pending != nil {
		for _, change := range changes {
			s.place(change, s.pending.Put)
		}
		s.pending.Put(mark)
		return s.pending.Advance(position)
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	put := func(row kv.Row) { // only an indexed batch can fail here
		if row.Class == kv.Deleted {
			_ = batch.Delete(row.Key, nil)
		} else {
			_ = batch.Set(row.Key, row.Value, nil)
		}
	}
	for _, change := range changes {
		s.place(change, put)
	}
	put(mark)
	err := batch.Commit(pebble.NoSync)
	if err == nil && position-s.flushed >= uint64(s.config.FlushWrites) {
		s.flushed = position
		_, err = s.db.AsyncFlush()
	}
	return err
}

// Flush implements kv.Store.
func (s *Store) Flush() error {
	if s.pending != nil {
		return s.pending.Flush()
	}
	return s.db.Flush()
}

// Scan implements kv.Store.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte) bool) error {
	open := func(prefix []byte) (*pebble.Iterator, error) {
		return s.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: slices.Concat(prefix, []byte{0xff})})
	}
	plain, err := open(prefix)
	if err != nil {
		return err
	}
	defer plain.Close()
	final, err := open(slices.Concat([]byte{finalPrefix}, prefix))
	if err != nil {
		return err
	}
	defer final.Close()
	plain.First()
	if s.config.Split && prefix[0] != kv.IndexPrefix {
		final.First()
	}
	for more := true; more && (plain.Valid() || final.Valid()); {
		if !final.Valid() || plain.Valid() && bytes.Compare(plain.Key(), final.Key()[1:]) < 0 {
			more = visit(plain.Key(), plain.Value())
			plain.Next()
		} else {
			more = visit(final.Key()[1:], final.Value())
			final.Next()
		}
	}
	return errors.Join(plain.Error(), final.Error())
}

// Describe implements kv.Store.
func (s *Store) Describe() string {
	m := s.db.Metrics()
	var sizes []int64
	for _, level := range m.Levels {
		sizes = append(sizes, level.TablesSize>>20)
	}
	return fmt.Sprintf("levels %v MiB, top depth %d, debt %d MiB", sizes, m.Levels[0].Sublevels, m.Compact.EstimatedDebt>>20)
}
