package runs

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Tiers 0 to 2 are young. The archive's runs hold about 6, 24 and 96 million rows, and the oldest are never merged.
const (
	baseTier     = 3
	archiveTier  = 4
	oldestTier   = 6
	archiveFanIn = 4
)

func (s *Store) fanIn(tier int) int {
	switch {
	case tier < baseTier-1:
		return s.config.YoungFanIn
	case tier < baseTier:
		return s.config.BaseFanIn
	}
	return archiveFanIn
}

// inTier needs the mutex.
func (s *Store) inTier(tier int) []*run {
	return slices.DeleteFunc(slices.Clone(s.runs), func(r *run) bool { return r.tier != tier })
}

// awaitRoom holds a flush back while any young tier has twice the runs that start its merge.
func (s *Store) awaitRoom() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for tier := 0; tier < baseTier && s.failure == nil; tier++ {
		for len(s.inTier(tier)) >= 2*s.fanIn(tier) && s.failure == nil {
			s.changed.Wait()
		}
	}
	return s.failure
}

// awaitInputs returns a tier's oldest runs, and the base if they go into that. Only their merge removes them.
func (s *Store) awaitInputs(tier int) []*run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.inTier(tier)) < s.fanIn(tier) {
		s.changed.Wait()
	}
	inputs := s.inTier(tier)
	if inputs = inputs[len(inputs)-s.fanIn(tier):]; tier+1 == baseTier {
		inputs = append(inputs, s.inTier(baseTier)...)
	}
	return inputs
}

func (s *Store) mergeForEver(tier int) {
	time.Sleep(time.Second) // the replay after a crash goes first
	var err error
	for err == nil {
		err = s.merge(s.awaitInputs(tier), tier+1)
	}
	s.mutex.Lock()
	s.failure = err
	s.mutex.Unlock()
	s.changed.Broadcast()
}

func (s *Store) merge(inputs []*run, into int) error {
	var p *pace
	if s.config.MergeRate > 0 {
		p = &pace{start: time.Now(), bytesPerSecond: s.config.MergeRate}
	}
	kept, archived := &writer{store: s, pace: p}, &writer{store: s, pace: p}
	err := walk(inputs, nil, func(row kv.Row) bool {
		switch {
		case into == baseTier && row.Class == kv.Deleted: // the archive holds no index rows, so nothing is left to hide
		case into == baseTier && row.Class == kv.Final:
			archived.add(row)
		default:
			kept.add(row)
		}
		return kept.err == nil && archived.err == nil
	})
	keptTables, keptErr := kept.finish()
	archivedTables, archivedErr := archived.finish()
	if err = errors.Join(err, keptErr, archivedErr); err != nil {
		return err
	}
	return s.edit(0, inputs, newRun(into, keptTables), newRun(archiveTier, archivedTables))
}
