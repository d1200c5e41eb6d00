package state

import (
	"bytes"
	"maps"
	"slices"

	rowstore "tidewater.example/tidewater/internal/node/store"
)

// MendedBy returns a view of the snapshot that reads past its damage. Where one copy fails, the next goes on from the last row
// that came. others gives snapshots of the same size, and is called only after a failure. The view needs no Close.
//
// It may leave out rows that no copy has, or give old versions of those, so the caller must check the rows against their digest.
func (s *Snapshot) MendedBy(others func() []*Snapshot) *Snapshot {
	mended := *s
	mended.close = func() {}
	mended.scan = func(rest KeyRange, visit func(key, value []byte) bool) error {
		next, failures := bytes.Clone(rest.Start), 0 // the key from which rows are due, and how many copies have failed there
		for turn, from := 1, s; ; turn++ {
			rest.Start = bytes.Clone(next)
			err := from.scan(rest, func(key, value []byte) bool {
				next, failures = append(append(next[:0], key...), 0), 0
				return visit(key, value)
			})
			if err == nil || len(others()) == 0 {
				return err
			}
			all := append([]*Snapshot{s}, others()...)
			if failures++; failures == len(all) {
				// The bad pages may only adjoin, or be of different ages, so each copy may have the rows that another has lost.
				gap, end := KeyRange{Start: next, End: rest.End}, nextBlock(all, next)
				goesOn := end != nil && gap.contains(end)
				if goesOn {
					gap.End = end
				}
				if !visitRemains(all, gap, visit) || !goesOn {
					return nil
				}
				next, failures = end, 0
			}
			from = all[turn%len(all)]
		}
	}
	return &mended
}

func nextBlock(copies []*Snapshot, after []byte) (least []byte) {
	for _, s := range copies {
		if key := s.stored.NextBlock(after); key != nil && (least == nil || bytes.Compare(key, least) < 0) {
			least = key
		}
	}
	return least
}

// visitRemains joins what the copies still have of a range in which no block begins. It tells whether visit wants more.
func visitRemains(copies []*Snapshot, gap KeyRange, visit func(key, value []byte) bool) bool {
	joined := map[string]rowstore.Remain{}
	for _, s := range copies {
		rows, whole := s.stored.Remains(gap.Start, gap.End)
		if s.replayed != nil {
			for _, c := range s.replayed(gap) {
				rows[string(c.Key)] = rowstore.Remain{Value: c.Value, Deleted: c.Value == nil, Sure: true}
			}
		}
		if whole {
			joined = rows
			break
		}
		for key, row := range rows {
			if _, has := joined[key]; !has || row.Sure {
				joined[key] = row
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(joined)) {
		if row := joined[key]; !row.Deleted && !visit([]byte(key), row.Value) {
			return false
		}
	}
	return true
}
