package pipeline

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Peers' messages share the queue of inputs, and would wait behind whatever clients can put in it.
func TestClientsCannotCrowdTheQueueOfInputs(t *testing.T) {
	const flood = 2 * maxSignatureWaits
	p := &Pipeline{Config: Config{Clock: Clock{Began: time.Now(), Wall: time.Now}}, stopped: make(chan struct{})}
	p.turn.changed.L, p.turn.taken = &p.turn.mu, true // by a long burst
	var calls sync.WaitGroup
	var turnedAway atomic.Int32
	for range flood {
		calls.Go(func() { p.Inspect() })
		calls.Go(func() {
			p.AwaitSignature(math.MaxUint64)
			turnedAway.Add(1)
		})
	}
	for deadline := time.Now().Add(10 * time.Second); turnedAway.Load() < flood-maxSignatureWaits && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	p.turn.mu.Lock()
	if queued, waiting := len(p.turn.queue), flood-turnedAway.Load(); queued > 2 || waiting != maxSignatureWaits {
		t.Errorf("%d inputs are queued, and %d calls wait for a signature", queued, waiting)
	}
	p.turn.closed = true
	p.turn.changed.Broadcast()
	p.turn.mu.Unlock()
	close(p.stopped)
	calls.Wait()
}
