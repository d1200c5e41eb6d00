package state

import "bytes"

// MendedBy returns a view of the snapshot that reads past its damage. Where one copy fails, the next goes on from the last row
// that came. others gives snapshots of the same size, and is called only after a failure. The view needs no Close.
//
// It may leave out rows that no copy has, so the caller must check the rows against their digest.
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
				// One copy's bad page may begin just where another's ends. Neither can then show that no row lies between the two.
				if next, failures = nextBlock(all, next), 0; next == nil {
					return err
				}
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
