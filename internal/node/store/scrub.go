package store

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/node/disk"
)

// Scrub reads and checks the manifest and its tables once, at so many bytes a second, or at full speed for 0. Tables
// that are merged away meanwhile are left out, and so are those that only a pin keeps.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) error {
	v, err := s.hold()
	if err != nil {
		return err
	}
	runs := v.runs
	v.release()
	if err := s.scrubManifest(); err != nil {
		return err
	}
	p := &pace{ctx: ctx, bytesPerSecond: bytesPerSecond}
	for _, r := range runs {
		for _, t := range r.tables {
			if !t.hold() {
				continue
			}
			err := s.scrubTable(t, p)
			if t.release(&s.remover); err != nil {
				return err
			}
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
	if err := disk.StillAt(s.FS, t.path, t.file); err != nil {
		if errors.Is(s.err(), ErrClosed) {
			return ErrClosed // the folder is no longer this store's
		}
		return readFailure(t.path, err)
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
	_, _, err := t.readSummary(aligned(roundUp(t.summaryBytes(), pageBytes)), t.filterBytes > 0)
	return err
}
