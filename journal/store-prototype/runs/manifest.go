package runs

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/journal/store-prototype/direct"
)

// run is ascending tables that do not overlap.
type run struct {
	tier   int
	tables []*table
	pins   atomic.Int32 // the store's list has one
}

func newRun(tier int, tables []*table) *run {
	r := &run{tier: tier, tables: tables}
	r.pins.Store(1)
	return r
}

// search returns the index of the first table that does not end before a key.
func (r *run) search(key []byte) int {
	return sort.Search(len(r.tables), func(i int) bool { return bytes.Compare(r.tables[i].Last, key) >= 0 })
}

// pin returns the runs, whose files stay until unpin.
func (s *Store) pin() []*run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.runs {
		r.pins.Add(1)
	}
	return s.runs
}

func (s *Store) unpin(runs []*run) {
	for _, r := range runs {
		if r.pins.Add(-1) == 0 {
			s.unused <- r
		}
	}
}

// removeForEver goes slowly, since freeing gigabytes at once can stall a disk. What it fails to remove, a start does.
func (s *Store) removeForEver() {
	for r := range s.unused {
		for _, t := range r.tables {
			_ = errors.Join(t.file.Close(), os.Remove(tablePath(s.dir, t.ID)))
			time.Sleep(time.Duration(t.Pages) * time.Microsecond)
		}
	}
}

// manifest is the durable state: the position and the files that hold exactly it.
type manifest struct {
	Position uint64
	Runs     []runInfo
}

type runInfo struct {
	Tier   int
	Tables []tableInfo
}

const manifestName = "manifest"

// edit replaces runs, durably. Each new one is the newest of its tier. A position below the store's leaves that alone.
func (s *Store) edit(position uint64, gone []*run, added ...*run) error {
	s.editing.Lock()
	defer s.editing.Unlock()
	runs := slices.DeleteFunc(slices.Concat(added, s.runs), func(r *run) bool { return len(r.tables) == 0 || slices.Contains(gone, r) })
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.tier, b.tier) })
	s.position = max(s.position, position)
	m := manifest{Position: s.position, Runs: make([]runInfo, len(runs))}
	for i, r := range runs {
		m.Runs[i].Tier = r.tier
		for _, t := range r.tables {
			m.Runs[i].Tables = append(m.Runs[i].Tables, t.tableInfo)
		}
	}
	var text bytes.Buffer
	if err := gob.NewEncoder(&text).Encode(m); err != nil {
		return err
	}
	if err := direct.Replace(s.dir, manifestName, text.Bytes()); err != nil {
		return err
	}
	s.mutex.Lock()
	s.runs = runs
	s.mutex.Unlock()
	s.changed.Broadcast()
	s.unpin(gone)
	return nil
}

// readManifest opens the tables, and removes in the background those that a crash left unlisted.
func (s *Store) readManifest() error {
	var m manifest
	text, err := os.ReadFile(filepath.Join(s.dir, manifestName))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(text)).Decode(&m)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	infos := m.Runs
	for range s.config.Copies {
		infos = append(infos, slices.DeleteFunc(slices.Clone(m.Runs), func(r runInfo) bool { return r.Tier != oldestTier })...)
	}
	var group errgroup.Group
	group.SetLimit(16)
	runs, listed := make([]*run, len(infos)), map[string]bool{}
	for i, info := range infos {
		runs[i] = newRun(info.Tier, make([]*table, len(info.Tables)))
		for j, t := range info.Tables {
			listed[tablePath(s.dir, t.ID)] = true
			group.Go(func() (err error) {
				runs[i].tables[j], err = openTable(s.dir, t, i < len(infos)-s.config.Unfiltered)
				return err
			})
		}
	}
	s.position, s.runs, s.copies = m.Position, runs[:len(m.Runs)], runs[len(m.Runs):]
	s.lastID.Store(time.Now().UnixMicro()) // above any that is left over
	paths, err := filepath.Glob(filepath.Join(s.dir, "*.table"))
	err = errors.Join(err, group.Wait())
	go func() {
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return listed[path] }) {
			_ = os.Remove(path)
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return err
}
