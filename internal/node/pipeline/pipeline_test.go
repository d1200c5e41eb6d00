package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
)

// Peers' messages share the queue of inputs, and would wait behind whatever clients can put in it.
func TestClientsCannotCrowdTheQueueOfInputs(t *testing.T) {
	const flood = 1024
	p := &Pipeline{Config: Config{Clock: Clock{Began: time.Now(), Wall: time.Now}}, stopped: make(chan struct{})}
	p.turn.changed.L, p.turn.taken = &p.turn.mu, true // by a long burst
	var calls, begun sync.WaitGroup
	begun.Add(flood)
	for range flood {
		calls.Go(func() { begun.Done(); p.Inspect() })
	}
	begun.Wait()
	for deadline, queued := time.Now().Add(10*time.Second), 0; queued == 0 && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond) // for all of them to get as far as they can
		p.turn.mu.Lock()
		queued = len(p.turn.queue)
		p.turn.mu.Unlock()
	}
	p.turn.mu.Lock()
	if queued := len(p.turn.queue); queued != 1 {
		t.Errorf("%d inputs are queued", queued)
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
