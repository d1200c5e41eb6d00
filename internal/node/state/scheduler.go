package state

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/tidewater/internal/wake"
)

// startRespite is how long after a start neither a compaction nor the warm-up begins, so that the node can
// catch up first, or commit the backlog of an outage.
const startRespite = 3 * time.Second

// scheduler grants every compaction that Pebble asks for, except during a start. Pebble's own begins one
// that is due while the store opens, and the opening then waits seconds for it to end.
type scheduler struct {
	db      pebble.DBForCompaction
	running atomic.Int32
	due     wake.Signal

	stop, stopped chan struct{}
}

func newScheduler() *scheduler {
	return &scheduler{due: wake.New(), stop: make(chan struct{}), stopped: make(chan struct{})}
}

// run must be called once the store is open. It returns when that closes.
func (s *scheduler) run() {
	defer close(s.stopped)
	select {
	case <-s.stop:
		return
	case <-time.After(startRespite):
	}
	for {
		select {
		case <-s.stop:
			return
		case <-s.due:
		}
		for int(s.running.Load()) < s.db.GetAllowedWithoutPermission() && s.db.Schedule(s) {
			s.running.Add(1)
		}
	}
}

// The rest is Pebble's CompactionScheduler, and the CompactionGrantHandle of every compaction.

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	close(s.stop)
	<-s.stopped
}

// TrySchedule leaves the compaction waiting for run.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.due.Raise()
	return false, nil
}

func (s *scheduler) UpdateGetAllowedWithoutPermission() { s.due.Raise() }

func (s *scheduler) Done() {
	s.running.Add(-1)
	s.due.Raise()
}

func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
