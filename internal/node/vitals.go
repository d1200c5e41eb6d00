package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// stallLimit is the longest that a write should wait while a majority is up.
	stallLimit   = 2 * time.Second
	samplePeriod = 250 * time.Millisecond
	// Each test read has the leader call on every follower, so a large network cannot afford many.
	readPeriod = 2 * time.Second
)

// vitals is one sample of a session's replica, with what it takes from earlier ones. It never changes.
type vitals struct {
	consensus.Health
	of         *session
	at         time.Time
	relievedAt time.Time    // when the state store was last seen to keep up
	waiting    []sizeSample // oldest first
}

// sizeSample says that the log had this size at that time, and that so much has not been seen to commit.
type sizeSample struct {
	size uint64
	at   time.Time
}

func firstVitals(s *session, now time.Time) *vitals { return &vitals{of: s, at: now, relievedAt: now} }

// next returns the sample that follows v.
func (v *vitals) next(health consensus.Health, now time.Time) *vitals {
	next := &vitals{Health: health, of: v.of, at: now, relievedAt: now}
	if health.Congested {
		next.relievedAt = v.relievedAt
	}
	next.waiting = slices.DeleteFunc(append(slices.Clone(v.waiting), sizeSample{health.Size, now}), func(m sizeSample) bool {
		return m.size <= health.Commit || m.size > health.Size // committed, or dropped by a later leader
	})
	// The log stops growing soon after commit does, so this bounds the samples.
	next.waiting = slices.CompactFunc(next.waiting, func(a, b sizeSample) bool { return a.size == b.size })
	return next
}

// commitWait returns for how long the oldest uncommitted entry has been in the log, at least.
func (v *vitals) commitWait() time.Duration {
	if len(v.waiting) == 0 {
		return 0
	}
	return v.at.Sub(v.waiting[0].at)
}

func (s *session) lastVitals() *vitals {
	if v := s.vitals.Load(); v != nil && v.of == s {
		return v
	}
	return firstVitals(s, time.Now())
}

// watchHealth keeps the vitals current and logs the causes, until stop is called. Each job has its own
// goroutine, so that the log can tell of a replica that keeps the others waiting.
func (n *node) watchHealth() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var jobs sync.WaitGroup
	repeat := func(job func()) {
		jobs.Go(func() {
			for ; ctx.Err() == nil; wake.Poll(ctx, samplePeriod) {
				job()
			}
		})
	}
	repeat(n.sampleVitals)
	repeat(n.heap.tend)
	var readAt time.Time
	repeat(func() {
		if n.lagging.Load() != nil || time.Since(readAt) >= readPeriod {
			n.tryRead()
			readAt = time.Now()
		}
	})
	log := causeLog{log: n.Log, seen: map[protocol.CauseCode]*sighting{}}
	repeat(func() { log.note(n.causes(), time.Now()) })
	return func() {
		cancel()
		jobs.Wait()
	}
}

func (n *node) sampleVitals() {
	s := n.current.Load()
	if s == nil {
		n.vitals.Store(nil)
		return
	}
	last := s.lastVitals()
	n.vitals.Store(last) // a session's first sample may hang too
	if health, running := s.pipeline.Health(stallLimit); running {
		n.vitals.Store(last.next(health, time.Now()))
		s.pipeline.Do(s.pipeline.Replica.TryDisk)
	}
}

// tryRead finds out whether a node that should be able to answer a linearizable read can do so.
func (n *node) tryRead() {
	s := n.current.Load()
	able := func() bool {
		standing := s.pipeline.Standing()
		return standing.Confirmed && standing.Leader != "" && time.Since(s.lastVitals().at) <= stallLimit
	}
	if s != nil && able() && !s.pipeline.Barrier() && able() {
		n.lagging.Store(s)
	} else {
		n.lagging.Store(nil)
	}
}
