package node

import (
	"context"
	"errors"
	"time"
)

// followDirectory keeps the register up with the ledger.
func (s *session) followDirectory(ctx context.Context) {
	for {
		standing := s.pipeline.Standing()
		var retry <-chan time.Time
		if err := s.learnDirectory(); err != nil {
			retry = time.After(100 * time.Millisecond)
		}
		select {
		case <-standing.Outdated:
		case <-retry:
		case <-ctx.Done():
			return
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
