package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

// Scrub reads and checks the manifest and its tables once, at so many bytes a second, or at full speed for 0. Tables
// that are merged away meanwhile are left out, and so are those that only a pin keeps. A pass over a large store takes days, so
// it begins at a random table: a node that restarts more often than that covers every table too.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) error {
	v, err := s.hold()
	if err != nil {
		return err
	}
	var tables []*table
	for _, r := range v.runs {
		tables = append(tables, r.tables...)
	}
	v.release()
	if err := s.scrubManifest(); err != nil {
		return err
	}
	p := &pace{ctx: ctx, bytesPerSecond: bytesPerSecond}
	first := rand.IntN(max(len(tables), 1))
	for _, t := range slices.Concat(tables[first:], tables[:first]) {
		if !addUser(&t.users) {
			continue
		}
		err := s.scrubTable(t, p)
		if t.release(&s.remover); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) scrubManifest() error {
	s.editing.Lock()
	defer s.editing.Unlock()
	s.mutex.RLock()
	current, err := s.current, s.failure
	s.mutex.RUnlock()
	if err != nil {
		return err
	}
	sealed, err := disk.ReadStored(s.FS, s.path(manifestName))
	if err != nil {
		return readFailure(s.path(manifestName), err)
	}
	m, err := s.parseManifest(manifestName, sealed)
	if err == nil && (m.secret != s.secret || m.at.Size != current.at.Size) {
		return fmt.Errorf("%w: %s has been replaced", ErrDamaged, s.path(manifestName))
	}
	return err
}

func (s *Store) scrubTable(t *table, p *pace) error {
	f, err := t.open(false)
	if err != nil {
		return err
	}
	defer f.release()
	if err := disk.StillAt(s.FS, t.path, f.file); err != nil {
		return t.readFailure(err)
	}
	c := cursor{tables: []*table{t}, ahead: chunkBytes, direct: true}
	defer c.close()
	for c.page < t.pages {
		if len(c.window) == 0 {
			if err := p.spend(min(chunkBytes, (t.pages-c.page)*pageBytes)); err != nil {
				return err
			}
		}
		if err := c.nextBlock(); err != nil {
			return err
		}
	}
	_, _, err = t.readSummary(aligned(roundUp(t.summaryBytes(), pageBytes)), t.filterBytes > 0)
	return err
}
