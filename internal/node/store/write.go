package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Writes wait for the disk once a memtable has this many times the bytes that a flush should, or a young tier has this
// many times the runs that start a merge.
const stallFactor = 4

// In a rush, when the usual number of entries comes in less than tuning.flushGap, a flush takes up to this many times
// that number. A replay takes about as long as the writes did, so it stays short.
const rushFactor = 8

// Write applies a batch and its progress at once, and copies both. The batch must be reset before its next Write.
// Readers see them when it returns, but nothing need
// be on disk. It waits only if the disk has fallen far behind.
func (s *Store) Write(b *Batch, at Progress) error {
	if err := b.check(&s.Config); err != nil {
		return err
	}
	m := s.active
	added, err := m.with(b, &s.Config)
	if err != nil {
		return err
	}
	at.Record = bytes.Clone(at.Record)

	s.mutex.Lock()
	if s.failure != nil {
		defer s.mutex.Unlock()
		return s.failure
	}
	m.changes, m.at, s.dirty = added, at, true
	m.index()
	due := (at.Size >= s.flushAt || len(m.log) >= s.tuning.flushBytes) && time.Since(s.rotated) >= s.flushGap() && s.hasRoom()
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

// drawFlushInterval gives each start its own number of entries between flushes. Nodes take the same writes, and would otherwise
// all flush and merge at the same moment, so that no majority could avoid the busy ones. A draw for each flush would
// even out over the flushes that make a merge.
func (t *tuning) drawFlushInterval() uint64 {
	if t.byHand {
		return t.flushEntries
	}
	return t.flushEntries + rand.Uint64N(t.flushEntries/2+1) - t.flushEntries/4
}

// flushGap is as far from the usual gap as this start's number of entries is from the usual number. With one gap for all,
// the nodes would be in step again in a rush. See journal/decisions/in-step-and-in-order.md.
func (s *Store) flushGap() time.Duration {
	return s.tuning.flushGap / time.Duration(s.tuning.flushEntries) * time.Duration(s.flushEvery)
}

func (s *Store) scheduleFlush() {
	size := s.active.at.Size
	s.flushAt, s.stallAt = size+s.flushEvery, size+rushFactor*s.tuning.flushEntries
}

// rotate begins to flush the active memtable. No other flush may be under way.
func (s *Store) rotate() error {
	full, empty := s.active, s.active.successor(s.retired)
	s.mutex.Lock()
	s.active, s.frozen, s.dirty = empty, full, false
	s.mutex.Unlock()
	s.retired, s.rotated = full, time.Now()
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
	w := writer{folder: s.folder}
	s.writeChanges(&w, m.changes, older.runs)
	tables, err := s.finish(&w, false)
	if err != nil {
		return s.fail(fmt.Errorf("writing rows to %s: %w", s.Dir, err))
	}
	e := edit{flushed: m, inRush: m.at.Size >= older.at.Size+rushFactor*s.flushEvery/2}
	if len(tables) > 0 {
		e.added = []*run{{tables: tables}}
		if e.inRush && !older.needsLargerRuns() && s.merging[0].TryLock() {
			defer s.merging[0].Unlock()
			s.mutex.RLock()
			e.skipFirstTier(s.current.settled(0))
			s.mutex.RUnlock()
		}
	}
	return s.commit(e)
}

// writeChanges leaves any error in the writer.
func (s *Store) writeChanges(w *writer, c changes, older []*run) {
	add := func(r *row) bool {
		if w.add(r); w.full() {
			_ = w.cut()
		}
		return w.err == nil
	}
	var rows walker
	var newest row
	var pastIndex []row // their postings must be known first
	rows.addChanges(c)
	s.lists.begin(c)
	for rows.start(); rows.more() && w.err == nil; {
		first, count := &rows.first().row, 0
		newest.key, newest.value, newest.deleted = first.key, first.value, first.deleted
		for ; count == 0 || rows.isHidden(); count++ {
			s.lists.note(rows.winner.cursor, c.log.postings(rows.first().offset))
			rows.advance()
		}
		switch s.lists.endKey(newest.key); {
		case newest.deleted && count > 1 && !s.mayHold(older, newest.key):
		case s.IndexPrefix != 0 && newest.key[0] > s.IndexPrefix:
			pastIndex = append(pastIndex, newest)
		default:
			add(&newest)
		}
	}
	s.lists.rows(add)
	for i := range pastIndex {
		add(&pastIndex[i])
	}
}

// needsLargerRuns tells whether the flushes of a rush should go through tier 0 after all, which makes the runs of tier 2 eight times
// as large. That pays once rewriting the base costs more than another merge of every row, and if there is room for those runs' filters.
func (v *version) needsLargerRuns() bool {
	const leastBase, leastFilters = 192, 128 // times the bytes of a flush
	var base uint64
	for _, r := range v.runs {
		if r.tier == baseTier {
			base += r.diskBytes
		}
	}
	s, flush := v.store, uint64(v.store.tuning.flushBytes)
	return s.Bulk && base >= leastBase*flush && uint64(s.FilterBytes) >= leastFilters*flush
}

// skipFirstTier makes the run of a flush, and all runs in tier 0, runs of tier 1. A flush in a rush is about as large as
// those, so merging it in tier 0 would only write its rows once more. No merge of tier 0 may be at work.
func (e *edit) skipFirstTier(first []*run) {
	if slices.ContainsFunc(first, (*run).isBeingMerged) {
		return
	}
	e.replaced = map[*run]*run{}
	for _, r := range first {
		e.replaced[r] = newRun(runState{tier: 1}, r.tables)
	}
	e.added[0].tier = 1
}

// finish syncs and opens a writer's tables, or removes them.
func (s *Store) finish(w *writer, uncache bool) (tables []*table, err error) {
	err = w.cut()
	for i := 0; i < len(w.tables) && err == nil; i++ {
		var t *table
		if t, err = s.openTable(w.tables[i], w.tier, true); err == nil {
			if tables = append(tables, t); uncache {
				t.uncache()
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
