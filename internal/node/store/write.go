package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Writes wait for the disk once a memtable is this many times as large as a flush should be, or a young tier has this
// many times the runs that start a merge.
const stallFactor = 4

// Write applies a batch and its progress at once, and copies both. Readers see them when it returns, but nothing need
// be on disk. It waits only if the disk has fallen far behind.
func (s *Store) Write(b *Batch, at Progress) error {
	if b.err != nil {
		return b.err
	}
	if len(b.log) > maxBatchBytes {
		return fmt.Errorf("a batch of %d bytes is above the store's limit of %d", len(b.log), maxBatchBytes)
	}
	m := s.active
	added := m.with(b)
	latest := m.expect(added.log, uint32(len(m.log)), s.isIndex)
	at.Record = bytes.Clone(at.Record)

	s.mutex.Lock()
	if s.failure != nil {
		defer s.mutex.Unlock()
		return s.failure
	}
	m.changes, m.at, s.dirty = added, at, true
	for _, change := range latest {
		m.index(change)
	}
	due := (at.Size >= s.flushAt || len(m.log) >= s.tuning.flushBytes) && s.hasRoom()
	s.mutex.Unlock()

	if !due && at.Size < s.stallAt && len(m.log) < stallFactor*s.tuning.flushBytes {
		return nil
	}
	if err := s.await(s.hasRoom); err != nil {
		return err
	}
	return s.rotate()
}

// hasRoom tells whether a flush may begin. It needs the mutex.
func (s *Store) hasRoom() bool {
	var runs [bottomTier + 1]int
	for _, r := range s.current.runs {
		runs[r.tier]++
	}
	return s.frozen == nil && (max(runs[0], runs[1], runs[2]) < stallFactor*s.tuning.youngFanIn || s.tuning.byHand)
}

// scheduleFlush varies the interval. Nodes take the same writes, and would otherwise all flush and merge at the same
// moment, so that no majority could avoid the busy ones.
func (s *Store) scheduleFlush() {
	size, usual := s.active.at.Size, s.tuning.flushEntries
	s.flushAt, s.stallAt = size+usual, size+stallFactor*usual
	if !s.tuning.byHand {
		s.flushAt += rand.Uint64N(usual/2+1) - usual/4
	}
}

// rotate begins to flush the active memtable. No other flush may be under way.
func (s *Store) rotate() error {
	full, empty := s.active, s.active.successor()
	s.mutex.Lock()
	s.active, s.frozen, s.dirty = empty, full, false
	s.mutex.Unlock()
	s.scheduleFlush()
	if s.tuning.byHand {
		return s.flush(full)
	}
	s.background.Go(func() { _ = s.flush(full) })
	return nil
}

// Flush returns once every Write so far is synced.
func (s *Store) Flush() error {
	idle := func() bool { return s.frozen == nil }
	err := s.await(idle)
	if err == nil && s.dirty {
		if err = s.rotate(); err == nil {
			err = s.await(idle)
		}
	}
	return err
}

// flush writes a memtable as a run. If it fails, so does the store.
func (s *Store) flush(m *memtable) error {
	older, err := s.hold()
	if err != nil {
		return err
	}
	defer older.release()
	var list []uint32
	all := m.changes
	for _, before := range slices.Backward(all.sorted) {
		list = all.merge(before, list)
	}
	w, needless := writer{folder: s.folder}, s.needless(all, older.runs)
	for i := 0; i < len(list) && w.err == nil; i++ {
		if r := all.log.row(list[i]); r.deleted && needless[list[i]] {
			continue
		} else if w.add(r); w.full() {
			_ = w.cut()
		}
	}
	tables, err := s.finish(&w, false)
	if err != nil {
		return s.fail(fmt.Errorf("writing rows to %s: %w", s.Dir, err))
	}
	e := edit{flushed: m}
	if len(tables) > 0 {
		e.added = []*run{{tables: tables}}
	}
	return s.commit(e)
}

// needless returns the offsets of deletions that hide nothing in some runs. It looks only at those that have
// replaced a change, as mayHold says. It asks one run about all of them before the next, so that its filter stays in the cache.
func (s *Store) needless(c changes, runs []*run) map[uint32]bool {
	type deletion struct {
		key    []byte
		hash   uint64
		offset uint32
	}
	deletions := make([]deletion, len(c.undoing))
	for i, offset := range c.undoing {
		deletions[i] = deletion{c.log.key(offset), s.secret.hash(c.log.key(offset)), offset}
	}
	for i := range slices.Backward(runs) {
		deletions = slices.DeleteFunc(deletions, func(d deletion) bool { return s.mayHoldHashed(runs[i:i+1], d.key, d.hash) })
	}
	offsets := make(map[uint32]bool, len(deletions))
	for _, d := range deletions {
		offsets[d.offset] = true
	}
	return offsets
}

// finish syncs and opens a writer's tables, or removes them.
func (s *Store) finish(w *writer, uncache bool) (tables []*table, err error) {
	err = w.cut()
	for i := 0; i < len(w.tables) && err == nil; i++ {
		var t *table
		if t, err = s.openTable(w.tables[i], w.tier, true); err == nil {
			if tables = append(tables, t); uncache {
				t.native.uncache()
			}
		}
	}
	if err != nil {
		closeAll(tables)
		w.abort()
		return nil, err
	}
	return tables, nil
}

func closeAll(tables []*table) {
	for _, t := range tables {
		t.close()
	}
}
