package join

import (
	"context"
	"sync"
	"time"
)

// Bulk work yields to commit traffic. A node that commits busyEntries a second or more does busyBytes
// a second of it, for all who ask together. One that commits a tenth of that does ten times as much,
// and an idle one has no limit.
const (
	busyEntries = 20_000
	busyBytes   = 12 << 20
	idleLoad    = 0.01
	// The rate of commits is taken afresh this often, so a burst slows transfers almost at once.
	loadWindow = 20 * time.Millisecond
)

type pacer struct {
	mutex     sync.Mutex
	sampledAt time.Time
	committed uint64
	load      float64   // from 0, idle, to 1, busy
	free      time.Time // when the bytes allowed so far have had their time
}

// delay returns how long to wait before moving some bytes.
func (p *pacer) delay(now time.Time, committed uint64, bytes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	committed = max(committed, p.committed) // Another caller may have read it later, and got here first.
	if elapsed := now.Sub(p.sampledAt); elapsed >= loadWindow {
		load := min(1, float64(committed-p.committed)/elapsed.Seconds()/busyEntries)
		// It falls slowly: a stall of commits, which bulk work may have caused, must not speed that up.
		p.load = max(load, p.load*(1-elapsed.Seconds()))
		p.sampledAt, p.committed = now, committed
	}
	wait := max(0, p.free.Sub(now))
	p.free = now.Add(wait + time.Duration(p.load*float64(bytes)/busyBytes*float64(time.Second)))
	return wait
}

// idle tells whether there were few commits of late.
func (p *pacer) idle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.load < idleLoad
}

// yield waits until it is the turn of some bytes, and tells whether ctx is still alive.
func (n *Node) yield(ctx context.Context, bytes int) bool {
	return sleep(ctx, n.pacer.delay(time.Now(), n.Ledger.Committed(), bytes))
}
