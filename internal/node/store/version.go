package store

import (
	"bytes"
	"slices"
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
	users  atomic.Int32 // the versions that list it

	// These are set when the first version lists it, so that a flush need not look at every table.
	diskBytes, memoryBytes, filterBytes uint64
	encoded                             []byte // as in a manifest
}

func newRun(state runState, tables []*table) *run { return &run{runState: state, tables: tables} }

// hold adds a user. A run that has lost its last one gets no other.
func (r *run) hold() {
	if r.users.Add(1) > 1 {
		return
	}
	info := runInfo{r.runState, make([]tableInfo, len(r.tables))}
	for i, t := range r.tables {
		t.users.Add(1)
		info.tables[i] = t.tableInfo
		r.diskBytes, r.memoryBytes = r.diskBytes+uint64(t.fileBytes()), r.memoryBytes+uint64(len(t.summary))
		r.filterBytes += uint64(t.filterBytes)
	}
	r.encoded = info.encode()
}

func (r *run) release(remover *remover) {
	if r.users.Add(-1) == 0 {
		for _, t := range r.tables {
			t.release(remover)
		}
	}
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
	users atomic.Int32
	// inRush says that the last flush was several times the usual size.
	inRush bool

	live, archive                       *atlas
	diskBytes, memoryBytes, filterBytes uint64
}

// newVersion returns a version with one user. earlier is the archive's atlas of another version, or nil.
func (s *Store) newVersion(at Progress, runs []*run, earlier *atlas) *version {
	v, live := &version{store: s, at: at, runs: runs}, 0
	v.users.Store(1)
	for _, r := range runs {
		r.hold()
		v.diskBytes, v.memoryBytes = v.diskBytes+r.diskBytes, v.memoryBytes+r.memoryBytes
		if r.tier >= baseTier && r.tier != bottomTier { // Young runs come and go, and the bottom is for good.
			v.filterBytes += r.filterBytes
		}
		if r.tier <= baseTier {
			live++
		}
	}
	v.live, v.archive = newAtlas(runs[:live], nil), newAtlas(slices.Clone(runs[live:]), earlier)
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
		r.release(&v.store.remover)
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

// encodedRuns returns the runs as a manifest has them.
func (v *version) encodedRuns() [][]byte {
	runs := make([][]byte, len(v.runs))
	for i, r := range v.runs {
		runs[i] = r.encoded
	}
	return runs
}
