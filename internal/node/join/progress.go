package join

import (
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// The phases that Progress reports, with the unit of their Done and Total.
const (
	PhaseWaiting  = "waiting for a snapshot"
	PhaseSnapshot = "fetching the snapshot" // bytes, as the source estimates them
	PhaseBuilding = "building the state"
	PhaseHistory  = "filling in the history" // entries
)

// meter measures the phase that one kind of work is in.
type meter struct{ present atomic.Pointer[phase] }

type phase struct {
	name    string
	began   time.Time
	atFirst uint64 // what was done before it began
	total   uint64
	done    func() uint64
}

func (m *meter) begin(name string, total uint64, done func() uint64) {
	if done == nil {
		done = func() uint64 { return 0 }
	}
	m.present.Store(&phase{name: name, began: time.Now(), atFirst: done(), total: total, done: done})
}

func (m *meter) end() { m.present.Store(nil) }

// Progress says how far the node has got with a snapshot, or else with its history. It is nil if
// there is nothing to do. SecondsLeft is 0 until there is a rate to go by.
func (n *Node) Progress() *protocol.JoinStatus {
	p := n.snapshot.present.Load()
	if p == nil {
		if p = n.history.present.Load(); p == nil {
			return nil
		}
	}
	status := &protocol.JoinStatus{Phase: p.name, Done: min(p.done(), p.total), Total: p.total}
	if status.Done > p.atFirst {
		status.SecondsLeft = time.Since(p.began).Seconds() * float64(p.total-status.Done) / float64(status.Done-p.atFirst)
	}
	return status
}
