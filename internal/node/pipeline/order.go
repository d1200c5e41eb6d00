package pipeline

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
)

// maxQueuedInputs is small so that a backlog of writes forms in admission, where it is served fairly. It
// still lets the workers go on through a pause of the ordered goroutine.
const maxQueuedInputs = 64

// longestStep is how long inputs may run before what they lead to is carried out. A follower's whole queue can
// take a third of a second, and its signatures, and so the clients' receipts, would all come in one lump.
const longestStep = 8 * time.Millisecond

// input is something to tell the replica.
type input func(now replica.Now)

// turn is the right to use the replica, which one goroutine holds at a time. Elsewhere that goroutine
// is called the ordered goroutine.
//
// Waking another thread costs more than most inputs do. So whoever brings an input and finds the turn
// free takes it, and runs the input itself. If it is taken, the input joins a queue for the holder.
// Whatever has queued after one burst goes to the pipeline's own goroutine, so no caller is kept long.
type turn struct {
	mu      sync.Mutex
	changed sync.Cond
	queue   []input
	taken   bool
	closed  bool

	passed chan struct{} // gives the turn to the pipeline's own goroutine

	held atomic.Int64 // nanoseconds

	// These belong to the holder.
	spare  []input
	alarm  *time.Timer // brings an empty input when the replica's next timer is due
	wakeAt time.Duration
}

// enqueue waits for room and queues an input. It tells whether the caller now holds the turn.
func (t *turn) enqueue(in input) (holds bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.queue) >= maxQueuedInputs && !t.closed {
		t.changed.Wait()
	}
	if t.closed {
		return false
	}
	t.queue = append(t.queue, in)
	holds, t.taken = !t.taken, true
	return holds
}

// takeQueue returns the inputs so far, which are the holder's until its next call.
func (t *turn) takeQueue() []input {
	clear(t.spare)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queue, t.spare = t.spare[:0], t.queue
	t.changed.Broadcast()
	return t.spare
}

// release gives up the turn, unless inputs have queued meanwhile.
func (t *turn) release() (released bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken = len(t.queue) > 0; t.closed {
		t.changed.Broadcast()
	}
	return !t.taken
}

// close drops all later inputs, and returns once nobody holds the turn.
func (t *turn) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for t.changed.Broadcast(); t.taken; {
		t.changed.Wait()
	}
	close(t.passed)
	t.alarm.Stop()
}

// do runs an input in order, on the caller's goroutine if the replica is free. Once the pipeline has
// stopped, it does nothing.
func (p *Pipeline) do(in input) {
	if p.turn.enqueue(in) {
		if p.burst(); !p.turn.release() {
			p.turn.passed <- struct{}{}
		}
	}
}

// Do is for the Front's inputs, which may use the replica. It may run one at once, on the caller's goroutine.
// The caller then hashes what the ordered goroutine has left for others, since it is awake and a helper may not be.
func (p *Pipeline) Do(in func(now replica.Now)) {
	p.do(in)
	p.State.Help()
	p.Ledger.Help()
}

// post is do for an input that takes long, from a caller that has more work of its own.
func (p *Pipeline) post(in input) {
	if p.turn.enqueue(in) {
		p.turn.passed <- struct{}{}
	}
}

// order is the pipeline's own goroutine.
func (p *Pipeline) order() {
	for range p.turn.passed {
		for p.burst(); !p.turn.release(); {
			p.burst()
		}
	}
}

// burst runs the queued inputs, and carries out what they lead to. The caller holds the turn.
func (p *Pipeline) burst() {
	began := time.Since(p.Clock.Began)
	runInSteps(p.turn.takeQueue(), p.Clock.Now, p.finishStep)
	p.turn.held.Add(int64(time.Since(p.Clock.Began) - began))
}

// OrderedTime returns how long the ordered goroutine has been at work, in all.
func (p *Pipeline) OrderedTime() time.Duration { return time.Duration(p.turn.held.Load()) }

func runInSteps(inputs []input, clock func() replica.Now, finishStep func(replica.Now)) {
	began := clock()
	for i, in := range inputs {
		in(began)
		if now := clock(); i == len(inputs)-1 || now.Elapsed-began.Elapsed > longestStep {
			finishStep(now)
			began = now
		}
	}
}

func (p *Pipeline) finishStep(now replica.Now) {
	t := &p.turn
	p.Replica.Gauge(now, p.width)
	effects := p.Replica.Ready(now)
	if effects.Fatal != nil {
		select {
		case p.fatal <- effects.Fatal:
		default:
		}
		return
	}
	p.carryOut(now, &effects)
	if t.wakeAt <= now.Elapsed || effects.Wake < t.wakeAt { // waking too early is harmless, and cheaper than moving the timer
		t.wakeAt = effects.Wake
		t.alarm.Reset(t.wakeAt - now.Elapsed)
	}
}
