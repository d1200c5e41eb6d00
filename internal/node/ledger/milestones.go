package ledger

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
)

// Behind a very narrow link, the entries from one waypoint to the next take seconds to arrive, and a node that trails
// could commit none of them meanwhile. So the ledger remembers some of the latest certificates in between, in memory only.
const (
	milestonesPerWaypoint = 16
	mostMilestones        = 512
)

type milestones struct {
	bytes int // committed since the last; only the ordered goroutine uses it

	mu     sync.Mutex
	latest []*entry.Certificate // by ascending size
}

// note takes each certificate that is committed, and keeps one after every so many bytes.
func (m *milestones) note(c *entry.Certificate, everyBytes int) {
	if m.bytes < everyBytes {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bytes, m.latest = 0, append(m.latest, c); len(m.latest) > mostMilestones {
		m.latest[0], m.latest = nil, m.latest[1:]
	}
}

// Milestone returns the last remembered certificate whose size is above after and at most end, or nil.
func (l *Ledger) Milestone(after, end uint64) *entry.Certificate {
	l.milestones.mu.Lock()
	defer l.milestones.mu.Unlock()
	for _, c := range slices.Backward(l.milestones.latest) {
		if after < c.Size && c.Size <= end {
			return c
		}
	}
	return nil
}
