package node

import (
	"context"
	"errors"
	"time"
)

// followDirectory keeps the register up with the ledger, and erases the signing key at retirement.
func (s *session) followDirectory(ctx context.Context) error {
	for told := false; ; {
		standing, replaced := s.pipeline.Standing(), s.register.Replaced()
		var retry <-chan time.Time
		if err := s.learnDirectory(); err != nil {
			retry = time.After(100 * time.Millisecond)
		}
		if (told || s.retired()) && !s.erased.Load() {
			if err := s.eraseKey(); err != nil {
				return err
			}
			s.Log.Info("retired: the signing key is erased; keep this node running until the voters have read their history back")
		}
		select {
		case <-standing.Outdated:
		case <-replaced:
		case <-retry:
		case <-s.pipeline.EraseKey:
			told = true
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *session) learnDirectory() error {
	committed := s.pipeline.Committed()
	if committed.Roster.Directory().Hash() == s.register.Directory().Hash() {
		return nil
	}
	if committed.Certificate == nil {
		return errors.New("no certificate proves the ledger's directory yet")
	}
	proof, err := s.pipeline.ProveDirectory(committed)
	if err != nil {
		return err
	}
	return s.register.Learn(proof)
}
