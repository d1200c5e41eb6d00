package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// tablesAtOnce is how many summaries a start reads side by side.
const tablesAtOnce = 16

// Open opens the store in a folder, or durably creates an empty one.
func Open(config Config) (*Store, error) {
	f, names, err := openFolder(config)
	if err != nil {
		return nil, err
	}
	s := &Store{folder: f, flushEvery: f.tuning.drawFlushInterval(), remover: remover{folder: f, wake: make(chan struct{}, 1)}, pins: map[uint64]*version{}}
	s.changed.L = &s.mutex
	open := map[uint64]*table{}
	if err := s.recover(names, open); err != nil {
		for _, t := range open {
			t.close()
		}
		return nil, errors.Join(err, f.lock.Close())
	}
	s.active = (&memtable{at: s.current.at}).successor(nil)
	s.flushed.Store(s.current.at.Size)
	s.scheduleFlush()
	s.ctx, s.stop = context.WithCancel(context.Background())
	if !s.tuning.byHand && !s.ReadOnly {
		s.background.Go(func() { s.remover.run(s.ctx) })
		for _, tier := range mergedTiers {
			s.background.Go(func() { s.keepMerging(tier) })
		}
	}
	return s, nil
}

// ReadProgress returns what Open would find, and reads only the manifest.
func ReadProgress(config Config) (Progress, error) {
	m, err := (&folder{Config: config.withDefaults()}).readManifest(manifestName)
	return m.at, err
}

// recover reads the manifest and the pins, and notes what a crash has left over.
func (s *Store) recover(names []string, open map[uint64]*table) error {
	if !slices.Contains(names, manifestName) {
		if s.ReadOnly || slices.Contains(names, buildName) || slices.ContainsFunc(names, isTable) {
			return fmt.Errorf("%w: %s is missing, or was never finished", ErrDamaged, s.path(manifestName))
		}
		s.secret = secret{random(), random()}
		if err := s.writeManifest(manifestName, Progress{}, nil); err != nil {
			return err
		}
	}
	m, err := s.readManifest(manifestName)
	if err != nil {
		return err
	}
	s.secret = m.secret
	if s.current, err = s.openVersion(m, open, true); err != nil || s.ReadOnly {
		return err
	}
	for _, name := range names {
		if size, isPin := nameNumber(pinPrefix, name); isPin {
			err = s.recoverPin(name, size, open)
		} else if name == buildName || strings.HasPrefix(name, partPrefix) || strings.HasSuffix(name, tempSuffix) {
			if err = s.removeFile(name); err == nil && name == buildName {
				err = s.sync() // no Builder may take this store for its own
			}
		}
		if err != nil {
			return err
		}
	}
	used := map[string]bool{}
	for id, t := range open {
		if used[tableName(id)] = t.users.Load() > 0; !used[tableName(id)] {
			t.close()
		}
	}
	s.remover.names = slices.DeleteFunc(names, func(name string) bool { return !isTable(name) || used[name] })
	return nil
}

// openVersion opens the tables of a manifest that are not yet open, and adds them to those that are, even if it fails.
func (s *Store) openVersion(m manifest, open map[uint64]*table, filtered bool) (*version, error) {
	var openers errgroup.Group
	openers.SetLimit(tablesAtOnce)
	runs := make([]*run, len(m.runs))
	for i, info := range m.runs {
		runs[i] = newRun(info.runState, make([]*table, len(info.tables)))
		for j, t := range info.tables {
			if runs[i].tables[j] = open[t.id]; open[t.id] == nil {
				openers.Go(func() (err error) {
					runs[i].tables[j], err = s.openTable(t, info.tier, filtered && info.tier != bottomTier)
					return err
				})
			}
		}
	}
	err := openers.Wait()
	for _, r := range runs {
		for _, t := range r.tables {
			if t != nil {
				open[t.id] = t
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return s.newVersion(m.at, runs, nil), nil
}
