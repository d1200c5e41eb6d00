package join

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/wake"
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

// Rows and packed history are cheap to send. So a busy source may spend one part in readShare of its processors' time on
// reading them, if that gives more than busyBytes. A source that is short of time, or whose disk is slow, reads them slowly,
// and so falls back to busyBytes by itself. journal/decisions/join-at-link-speed.md has the figures.
const (
	readShare = 16
	// narrowFactor bounds the gain, so that commits keep over half of a source's link of 1 Gbit/s.
	narrowFactor = 4
	// wideFactor bounds it instead while the connection's packets wait under shortQueue, so its link cannot be full.
	wideFactor = 16
	shortQueue = time.Millisecond
)

// hasRoom tells whether a connection's round trips show that its packets wait nowhere.
func hasRoom(present, least time.Duration) bool { return present > 0 && present-least < shortQueue }

// weightOf returns as how many bytes some count that took so long to read.
func weightOf(bytes int, took time.Duration, processors int, room bool) int {
	factor := narrowFactor
	if room {
		factor = wideFactor
	}
	return min(bytes, max(bytes/factor, int(took.Seconds()*readShare/float64(processors)*busyBytes)))
}

// After a stall, the writes that piled up have 2 s to commit, and need all that the machine has. So bulk
// work stops altogether while they drain. It never waits while commit stands still, since commit may
// then be waiting for the very node that it would serve.
const (
	stallAfter   = 300 * time.Millisecond
	longestDrain = 2 * time.Second
	drainLoad    = 0.5
	drainPoll    = 50 * time.Millisecond
)

type pacer struct {
	mutex     sync.Mutex
	sampledAt time.Time
	committed uint64
	load      float64   // from 0, idle, to 1, busy
	free      time.Time // when the bytes allowed so far have had their time

	flowing   bool      // false at the start, and once commit has been seen to stall
	movedAt   time.Time // when commit was last seen to have moved
	resumedAt time.Time // when the last stall ended
}

// sample takes the load afresh, if that is due. The caller holds the mutex.
func (p *pacer) sample(now time.Time, committed uint64) {
	elapsed := now.Sub(p.sampledAt)
	if elapsed < loadWindow {
		return
	}
	committed = max(committed, p.committed) // Another caller may have read it later, and got here first.
	if committed > p.committed {
		if !p.flowing {
			p.resumedAt = now
		}
		p.movedAt = now
	}
	p.flowing = now.Sub(p.movedAt) < stallAfter
	load := min(1, float64(committed-p.committed)/elapsed.Seconds()/busyEntries)
	// It falls slowly: a stall of commits, which bulk work may have caused, must not speed that up.
	p.load = max(load, p.load*(1-elapsed.Seconds()))
	p.sampledAt, p.committed = now, committed
}

// draining tells whether the backlog of a stall seems to be committing.
func (p *pacer) draining(now time.Time, committed uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sample(now, committed)
	return p.flowing && p.load >= drainLoad && now.Sub(p.resumedAt) < longestDrain
}

// delay returns how long to wait before moving some bytes.
func (p *pacer) delay(now time.Time, committed uint64, bytes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sample(now, committed)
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
	return n.outwaitDrain(ctx) && wake.Sleep(ctx, n.pacer.delay(time.Now(), n.Ledger.Committed(), bytes))
}

// outwaitDrain waits while a backlog drains, and tells whether ctx is still alive.
func (n *Node) outwaitDrain(ctx context.Context) bool {
	// One stall may follow another, and the other side of a link does not wait for ever.
	for began := time.Now(); time.Since(began) < longestDrain && n.pacer.draining(time.Now(), n.Ledger.Committed()); {
		if !wake.Sleep(ctx, drainPoll) {
			break
		}
	}
	return ctx.Err() == nil
}

// watchLoad samples the load until ctx ends, so that a stall is seen and the first request finds the load known.
func (n *Node) watchLoad(ctx context.Context) {
	for ; ctx.Err() == nil; wake.Poll(ctx, retryPause) {
		n.pacer.delay(time.Now(), n.Ledger.Committed(), 0)
	}
}
