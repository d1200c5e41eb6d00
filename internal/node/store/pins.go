package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A pin is a copy of a manifest. It shares its tables with the store, and takes more space as merges replace them.

// Pin flushes, and keeps the present state under its Progress.Size until Unpin. The pin is synced when it returns.
// If there is one of that size already, that stays.
func (s *Store) Pin() error {
	if err := s.Flush(); err != nil {
		return err
	}
	s.pinning.Lock()
	defer s.pinning.Unlock()
	v, err := s.hold()
	if err != nil {
		return err
	}
	if slices.Contains(s.Pins(), v.at.Size) {
		v.release()
		return nil
	}
	if err := s.writeManifest(numberedName(pinPrefix, v.at.Size), v.at, v.encodedRuns()); err != nil {
		v.release()
		return s.fail(fmt.Errorf("pinning the rows in %s: %w", s.Dir, err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pins[v.at.Size] = v
	return nil
}

// Pins returns the sizes of the pins, also those of earlier runs, in ascending order.
func (s *Store) Pins() []uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.pins))
}

// OpenPin returns a view of a pin, which stays valid after Unpin.
func (s *Store) OpenPin(size uint64) (*View, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	v := s.pins[size]
	if v == nil {
		return nil, ErrNoPin
	}
	return &View{at: v.at, version: v.hold()}, nil
}

// Unpin drops a pin, if there is one. A crash may bring it back.
func (s *Store) Unpin(size uint64) error {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	s.mutex.Lock()
	v := s.pins[size]
	delete(s.pins, size)
	s.mutex.Unlock()
	if v == nil {
		return nil
	}
	defer v.release()
	return s.removeFile(numberedName(pinPrefix, size))
}

// recoverPin opens a pin of an earlier run. Nothing is looked up in a pin, so the tables that only it keeps need no
// filters. One that is damaged, or that a crash brought back without its tables, is dropped: other nodes have their own.
func (s *Store) recoverPin(name string, size uint64, open map[uint64]*table) error {
	m, err := s.readManifest(name)
	if err == nil && (m.secret != s.secret || m.at.Size != size) {
		err = ErrDamaged
	}
	var v *version
	if err == nil {
		v, err = s.openVersion(m, open, false)
	}
	if errors.Is(err, ErrDamaged) {
		return s.removeFile(name)
	} else if err == nil {
		s.pins[size] = v
	}
	return err
}
