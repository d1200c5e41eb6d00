package state

import (
	"sync/atomic"
	"time"
)

// respiteLength is how long one call of GiveWay lasts.
const respiteLength = 100 * time.Millisecond

// respite is a time in which the warm-up leaves the processor alone.
type respite struct{ until atomic.Pointer[time.Time] }

func (r *respite) lasts() bool {
	until := r.until.Load()
	return until != nil && time.Now().Before(*until)
}

// GiveWay has the cache's warm-up rest for a moment. It saves a backlog fewer cold reads than it costs it
// in processor time. The caller must not keep that up for long. Any goroutine may call it.
func (m *Machine) GiveWay() { m.respite.until.Store(new(time.Now().Add(respiteLength))) }
