package join

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/wake"
)

// Sources can send history faster than a node's cores can check it. But that node also follows the ledger, and may vote and
// serve clients. So the checks leave room for that work.

// longHistory is how many entries keep all cores busy for long enough to delay a vote.
const longHistory = 2_000_000

// outwaitCatchingUp waits while the node is quickly getting through the entries that came during its snapshot, since it can vote
// once it has those. It does not wait for a node that gets nowhere, which may need the history to go on.
func outwaitCatchingUp(ctx context.Context, committed func() uint64, following func() bool) {
	for judgedAt, before := time.Now(), committed(); !following() && wake.Sleep(ctx, retryPause); {
		if time.Since(judgedAt) < time.Second {
			continue
		} else if committed() < before+2*busyEntries {
			return
		}
		judgedAt, before = time.Now(), committed()
	}
}

// spareCores keeps a quarter of a busy node's cores free of checks. Go would otherwise run each step of a commit after one of those.
type spareCores struct {
	once  sync.Once
	taken chan struct{}
}

func (c *spareCores) take(idle bool) (release func()) {
	if idle {
		return func() {}
	}
	c.once.Do(func() { c.taken = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4)) })
	c.taken <- struct{}{}
	return func() { <-c.taken }
}
