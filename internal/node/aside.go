package node

import (
	"context"
	"time"
)

// dropAside removes the states that are set aside, once a later one is verified and on disk.
//
// Every root entry has checked the state that is running. After a barrier it holds all that any node had committed,
// and so all that an older state held.
func (s *session) dropAside(ctx context.Context) {
	await := func(done func() bool) bool {
		for !done() {
			select {
			case <-time.After(folderPoll):
			case <-ctx.Done():
				return false
			}
		}
		return true
	}
	if !s.data.HasAside() || !await(func() bool { return s.pipeline.Standing().Confirmed && s.pipeline.Barrier() }) {
		return
	}
	size := s.pipeline.Committed().Size
	if s.data.State.SaveThrough(size); !await(func() bool { return s.data.State.Saved() >= size }) {
		return
	}
	if err := s.data.DropAside(); err != nil {
		s.Log.Warn("the state that was set aside is no longer needed, but could not be removed", "cause", err)
	}
}
