package store

import (
	"bytes"
	"slices"
)

// atlas says, with one search, which tables of a version may hold a key. A search in each of twenty runs would cost
// as much as their filters do. A version has one for its live runs, which each flush changes, and one for its archive.
type atlas struct {
	runs    []*run
	starts  [][]byte   // of the regions, ascending from the empty key
	regions [][]*table // a region is keys for which the same tables must be asked, the newest first
}

// newAtlas returns the earlier atlas if that has the same runs. It may be nil.
func newAtlas(runs []*run, earlier *atlas) *atlas {
	if earlier != nil && slices.Equal(earlier.runs, runs) {
		return earlier
	}
	starts := [][]byte{nil}
	for _, r := range runs {
		for _, t := range r.tables {
			starts = append(starts, t.first)
		}
		if len(r.tables) > 0 {
			starts = append(starts, r.from, append(slices.Clip(r.tables[len(r.tables)-1].last), 0))
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	a := &atlas{runs: runs, starts: starts, regions: make([][]*table, len(starts))}
	keys, tables := slices.Concat(starts...), make([]*table, 0, len(starts)*len(runs))
	next := make([]int, len(runs)) // of each run: its first table that begins after the region does
	for i, start := range starts {
		starts[i], keys = keys[:len(start)], keys[len(start):] // side by side, for the processor's cache
		for j, r := range runs {
			for next[j] < len(r.tables) && bytes.Compare(r.tables[next[j]].first, start) <= 0 {
				next[j]++
			}
			if next[j] == 0 || bytes.Compare(start, r.from) < 0 || bytes.Compare(start, r.tables[next[j]-1].last) > 0 {
				continue
			}
			tables = append(tables, r.tables[next[j]-1])
		}
		a.regions[i], tables = tables, tables[len(tables):]
	}
	return a
}

func (a *atlas) tablesOf(key []byte) []*table {
	i, found := slices.BinarySearchFunc(a.starts, key, bytes.Compare)
	if !found {
		i--
	}
	return a.regions[i]
}
