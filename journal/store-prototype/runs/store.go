// Package runs keeps the state as sorted runs of files that never change, with every file's filter and fences in memory.
// A look-up therefore knows which page to read before it touches the disk, and a batch reads all its pages together.
//
// From new to old there are three tiers of young runs, one base, and the archive. A merge into the base sends final rows
// to a new run of the archive, so the cost of a write depends on the number of live rows and hardly on the ledger's age.
// A newer run shadows an older one, so a final row can still be replaced.
package runs

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/memtable"
)

// Config may differ from one start to the next.
type Config struct {
	FlushWrites int
	Lanes       []direct.Reader // one for each goroutine that may share a batch
	YoungFanIn  int             // runs of the first two tiers that are merged at once
	BaseFanIn   int             // runs of the third that start a merge into the base
	MergeRate   float64         // bytes a second that one merge may write, or 0
	LoadRuns    int             // of the archive, after a Load
	// Copies opens the oldest tier that many times more. Look-ups and memory are then those of a larger archive.
	Copies int
	// Unfiltered leaves the filters of that many of the oldest runs on the disk.
	Unfiltered int
	// AroundFlush, if set, is given each flush to run.
	AroundFlush func(flush func() error) error
}

// Store implements kv.Store.
type Store struct {
	config  Config
	dir     string
	opened  uint64
	pending *memtable.Pair
	lastID  atomic.Int64
	copies  []*run
	unused  chan *run

	editing  sync.Mutex // held while the manifest is replaced
	position uint64

	mutex   sync.Mutex
	changed *sync.Cond
	runs    []*run // newest first; replaced, never changed
	failure error

	lanes []fetchState
}

// Open opens or creates a store. Its goroutines last as long as the process.
func Open(dir string, config Config) (*Store, error) {
	s := &Store{config: config, dir: dir, unused: make(chan *run, 1024), lanes: make([]fetchState, len(config.Lanes))}
	s.changed = sync.NewCond(&s.mutex)
	if err := s.readManifest(); err != nil {
		return nil, err
	}
	s.opened, s.pending = s.position, memtable.NewPair(s.position, config.FlushWrites, s.flush)
	for tier := range oldestTier {
		if tier != baseTier {
			go s.mergeForEver(tier)
		}
	}
	go s.removeForEver()
	return s, nil
}

// Position implements kv.Store.
func (s *Store) Position() uint64 { return s.opened }

// Due reports whether an Apply that ends at this position starts a flush.
func (s *Store) Due(position uint64) bool { return s.pending.Due(position) }

// Apply implements kv.Store.
func (s *Store) Apply(changes []kv.Row, position uint64) error {
	for _, change := range changes {
		s.pending.Put(change)
	}
	return s.pending.Advance(position)
}

// Flush implements kv.Store.
func (s *Store) Flush() error { return s.pending.Flush() }

func (s *Store) flush(changes *memtable.Table) error {
	flush := func() error {
		tables, err := s.write(changes.Rows)
		if err = errors.Join(err, s.awaitRoom()); err != nil {
			return err
		}
		return s.edit(changes.Position, nil, newRun(0, tables))
	}
	if s.config.AroundFlush != nil {
		return s.config.AroundFlush(flush)
	}
	return flush()
}

func (s *Store) write(rows kv.Range) ([]*table, error) {
	w := writer{store: s}
	for row := range rows {
		w.add(row)
	}
	return w.finish()
}

// Scan implements kv.Store. The runs that it pins are a snapshot.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte) bool) error {
	runs := s.pin()
	defer s.unpin(runs)
	return walk(runs, prefix, func(row kv.Row) bool {
		return bytes.HasPrefix(row.Key, prefix) && (row.Class == kv.Deleted || visit(row.Key, row.Value))
	})
}

// Load fills an empty store.
func (s *Store) Load(source kv.Source) error {
	pieces := make([][][]*table, 1+s.config.LoadRuns)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range pieces {
		var ranges []kv.Range
		if i == 0 {
			ranges = source.Ranges(kv.Of(kv.Live, kv.Index), 0, 1)
		} else {
			ranges = source.Ranges(kv.Of(kv.Final), i-1, s.config.LoadRuns)
		}
		pieces[i] = make([][]*table, len(ranges))
		for j, rows := range ranges {
			group.Go(func() (err error) {
				pieces[i][j], err = s.write(rows)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	runs := []*run{newRun(baseTier, slices.Concat(pieces[0]...))}
	for _, piece := range pieces[1:] {
		runs = append(runs, newRun(oldestTier, slices.Concat(piece...)))
	}
	return s.edit(0, nil, runs...)
}

// Describe implements kv.Store.
func (s *Store) Describe() string {
	runs := s.pin()
	defer s.unpin(runs)
	var counts, sizes [oldestTier + 1]int
	var keys, fences, filters int
	for _, r := range slices.Concat(runs, s.copies) {
		pages := 0
		for _, t := range r.tables {
			pages, keys = pages+t.Pages, keys+t.Keys
			fences, filters = fences+t.FenceBytes, filters+len(t.filter.Fingerprints)
		}
		counts[r.tier]++
		sizes[r.tier] += pages * direct.Page >> 20
	}
	return fmt.Sprintf("runs %v of %v MiB, %.0fM keys, filters %.0f MB, fences %.1f MB", counts, sizes, float64(keys)/1e6, float64(filters)/1e6, float64(fences)/1e6)
}
