package store

import (
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A merge goes in steps of about one table, or a few for each core that it has. Each step takes a range of keys from its inputs, gives it to the runs that
// it is growing, and commits that. So a restart loses one step at most, and a merge needs little room of its own.

// mergedTiers are those whose runs start a merge into the next. Each has a goroutine, which alone changes the inputs and
// the growing runs of its merge.
var mergedTiers = []int{0, 1, baseTier - 1, archiveTier, oldestTier - 1, oldestTier}

func (s *Store) fanIn(tier int) int {
	if tier < baseTier {
		return s.tuning.youngFanIn
	}
	return s.tuning.archiveFanIn
}

// mergeInputs returns the runs of a tier's merge that is under way or due, newest first.
func (v *version) mergeInputs(tier int) []*run {
	runs, fanIn := v.settled(tier), v.store.fanIn(tier)
	switch begun := slices.IndexFunc(runs, (*run).isBeingMerged); {
	case begun >= 0:
		runs = runs[begun:]
	case tier == oldestTier:
		if len(runs) == 0 || v.filterBytes <= uint64(v.store.FilterBytes) {
			return nil
		}
	case len(runs) < fanIn:
		return nil
	case tier+1 != baseTier:
		runs = runs[len(runs)-fanIn:]
	case v.inRush && len(runs) < 2*fanIn && diskBytes(v.settled(baseTier)) > 2*diskBytes(runs):
		// Such a merge is mostly the rewriting of the base, so it waits for more runs, and takes all that there are.
		// At its first slow pace as many would arrive anyway. See journal/decisions/less-for-each-write.md.
		return nil
	}
	if tier+1 == baseTier || tier+1 == bottomTier { // these have one run, which is rewritten
		runs = append(runs, v.settled(tier+1)...)
	}
	return runs
}

func diskBytes(runs []*run) (total uint64) {
	for _, r := range runs {
		total += r.diskBytes
	}
	return total
}

func (s *Store) keepMerging(tier int) {
	sleep(s.ctx, s.tuning.mergeDelay)
	for s.await(func() bool { return s.current.mergeInputs(tier) != nil }) == nil {
		_, _ = s.mergeStep(tier)
	}
}

// mergeStep reports whether the tier had any work. If it fails, so does the store.
func (s *Store) mergeStep(tier int) (bool, error) {
	s.merging[tier].Lock()
	defer s.merging[tier].Unlock()
	v, err := s.hold()
	if err != nil {
		return false, err
	}
	defer v.release()
	m := merge{version: v, inputs: v.mergeInputs(tier), into: tier + 1}
	if m.inputs == nil {
		return false, nil
	}
	runs := len(v.settled(tier))
	m.divide(s.mergeCores(tier, runs), s.mergeRate(tier, runs))
	e, err := m.step()
	if err != nil {
		m.abort()
		return false, s.fail(fmt.Errorf("merging rows in %s: %w", s.Dir, err))
	}
	return true, s.commit(e)
}

// mergeRate returns the bytes a second for the merge of a tier that has so many runs, or 0 for any. Commits wait longer
// while a merge writes, so it begins slowly, and speeds up ever more with each run that arrives meanwhile.
// Each of those runs costs every look-up a probe.
func (s *Store) mergeRate(tier, runs int) int64 {
	late := max(0, runs-s.fanIn(tier))
	if s.Bulk || tier != oldestTier && late >= s.fanIn(tier) {
		return 0
	}
	return s.tuning.mergeRate * int64(4+late+late*late) / 4
}

// mergeCores returns how many cores the merge of a tier that has so many runs may take. A merge that is no longer held back, and
// still falls behind, gets more with each run, since writes will soon wait for it. See journal/decisions/an-audit-that-keeps-its-rate.md.
func (s *Store) mergeCores(tier, runs int) int {
	if tier >= baseTier {
		return 1
	}
	return max(1, min(runs-2*s.fanIn(tier), s.tuning.mergeCores, runtime.GOMAXPROCS(0)))
}

// merge is one step.
type merge struct {
	*version
	inputs []*run
	into   int
	pieces []*piece // in the order of their keys
}

func (m *merge) step() (edit, error) {
	var working errgroup.Group
	if m.store.tuning.byHand {
		working.SetLimit(1)
	}
	for _, p := range m.pieces {
		working.Go(p.write)
	}
	if err := working.Wait(); err != nil {
		return edit{}, err
	}
	var kept, archived []*table
	for _, p := range m.pieces {
		kept, archived = append(kept, p.keptTables...), append(archived, p.archivedTables...)
	}
	e := edit{replaced: map[*run]*run{}}
	for _, r := range m.inputs {
		if e.replaced[r] = nil; m.next() != nil {
			e.replaced[r] = newRun(runState{tier: r.tier, from: m.next()}, slices.Clone(r.tables[r.search(m.next()):]))
		}
	}
	if m.grow(&e, m.into, kept); m.into == baseTier {
		m.grow(&e, archiveTier, archived)
	}
	return e, nil
}

// next returns the key at which the next step begins, or nil if this is the last.
func (m *merge) next() []byte { return m.pieces[len(m.pieces)-1].span.End }

func (m *merge) abort() {
	for _, p := range m.pieces {
		closeAll(slices.Concat(p.keptTables, p.archivedTables))
		p.kept.abort()
		p.archived.abort()
	}
}

// grow adds tables to the growing run of a tier, or begins one.
func (m *merge) grow(e *edit, tier int, tables []*table) {
	state := runState{tier: tier, growing: m.next() != nil}
	if i := slices.IndexFunc(m.runs, func(r *run) bool { return r.tier == tier && r.growing }); i >= 0 {
		e.replaced[m.runs[i]] = newRun(state, slices.Concat(m.runs[i].tables, tables))
	} else if len(tables) > 0 {
		e.added = append(e.added, newRun(state, tables))
	}
}

// mayHold tells, without a read, whether any of some runs may have a row with this key. If none has, its deletion has
// nothing to hide, and is dropped. Index rows come and go all the time, and a list would otherwise have to pass over
// every deletion since the last merge into the base. Until that merge it is asked only about a deletion that has met
// the row it deletes: any other is nearly always still on its way there.
func (s *Store) mayHold(runs []*run, key []byte) bool {
	index, hash := s.isIndex(key), s.secret.hash(key)
	filters, slots := make([]*filter, 0, 32), make([]*byte, 0, 32)
	for _, r := range runs {
		if index && r.tier > baseTier {
			break
		}
		if t := r.tableOf(key); t != nil {
			filters, slots = append(filters, &t.filter), t.filter.appendSlots(slots, hash)
		}
	}
	touch(slots)
	return slices.ContainsFunc(filters, func(f *filter) bool { return f.admits(hash) })
}
