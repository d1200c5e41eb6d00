package pipeline

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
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

func TestALongBurstIsCarriedOutAsItGoes(t *testing.T) {
	var now replica.Now
	var ran int
	var inputs []input
	for _, takes := range []time.Duration{0, 0, 2 * longestStep, longestStep, longestStep, 0, 0} {
		inputs = append(inputs, func(replica.Now) { ran, now.Elapsed = ran+1, now.Elapsed+takes })
	}
	var steps []int
	runInSteps(inputs, func() replica.Now { return now }, func(replica.Now) { steps = append(steps, ran) })
	if !slices.Equal(steps, []int{3, 5, 7}) {
		t.Errorf("steps ended after the inputs %v", steps)
	}
}
