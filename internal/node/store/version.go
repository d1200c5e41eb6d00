package store

import (
	"bytes"
	"sync/atomic"
)

// From new to old there are three tiers of young runs, one base, three tiers of archive and one bottom. A merge into the
// base sends final rows on to the archive, so the cost of a write depends on the number of live rows and hardly on the
// ledger's age. The oldest runs of the archive stay as they are until filters outgrow their memory. They are then merged
// into the bottom, which has none. A newer run hides an older one, so a final row can still change.
const (
	baseTier    = 3
	archiveTier = 4
	oldestTier  = 6
	bottomTier  = 7
)

// run is ascending tables that do not overlap. It never changes.
type run struct {
	runState
	tables []*table
}

func (r *run) isBeingMerged() bool { return len(r.from) > 0 }

// search returns the index of the first table that does not end before a key.
func (r *run) search(key []byte) int {
	low, high := 0, len(r.tables)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(r.tables[middle].last, key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// tableOf returns the only table that can hold a key, or nil.
func (r *run) tableOf(key []byte) *table {
	if len(r.from) > 0 && bytes.Compare(key, r.from) < 0 {
		return nil
	}
	if i := r.search(key); i < len(r.tables) && bytes.Compare(r.tables[i].first, key) <= 0 {
		return r.tables[i]
	}
	return nil
}

// version is the runs of one manifest. Their files stay while it has users.
type version struct {
	store *Store
	at    Progress
	runs  []*run // newest first
	atlas atlas
	users atomic.Int32

	diskBytes, memoryBytes, filterBytes uint64
}

// newVersion returns a version with one user.
func (s *Store) newVersion(at Progress, runs []*run) *version {
	v := &version{store: s, at: at, runs: runs, atlas: newAtlas(runs)}
	v.users.Store(1)
	for _, r := range runs {
		for _, t := range r.tables {
			t.users.Add(1)
			v.diskBytes, v.memoryBytes = v.diskBytes+uint64(t.fileBytes()), v.memoryBytes+uint64(len(t.summary))
			if r.tier >= baseTier && r.tier != bottomTier { // Young runs come and go, and the bottom is for good.
				v.filterBytes += uint64(t.filterBytes)
			}
		}
	}
	return v
}

// hold adds a user to a version that has one.
func (v *version) hold() *version {
	v.users.Add(1)
	return v
}

func (v *version) release() {
	if v.users.Add(-1) > 0 {
		return
	}
	for _, r := range v.runs {
		for _, t := range r.tables {
			t.release(&v.store.remover)
		}
	}
}

// direct tells whether the version is too large to be worth the page cache.
func (v *version) direct() bool { return v.diskBytes > v.store.tuning.cachedBytes }

// settled returns the runs of a tier that no merge is adding to, newest first.
func (v *version) settled(tier int) (runs []*run) {
	for _, r := range v.runs {
		if r.tier == tier && !r.growing {
			runs = append(runs, r)
		}
	}
	return runs
}

func describe(runs []*run) []runInfo {
	infos := make([]runInfo, len(runs))
	for i, r := range runs {
		infos[i] = runInfo{r.runState, make([]tableInfo, len(r.tables))}
		for j, t := range r.tables {
			infos[i].tables[j] = t.tableInfo
		}
	}
	return infos
}
