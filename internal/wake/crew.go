package wake

import (
	"sync"
	"sync/atomic"
)

// Crew runs functions as the go statement does, but on goroutines that it keeps. It uses the one that finished last, whose
// stack is large enough already, and still in the processor's cache. The zero value is ready for use.
type Crew struct {
	mu      sync.Mutex
	idle    []chan func()
	closed  bool
	running sync.WaitGroup
}

// Go runs work on another goroutine, unless the crew is closed. It never waits.
func (c *Crew) Go(work func()) {
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		next := c.idle[last]
		c.idle = c.idle[:last]
		c.mu.Unlock()
		next <- work
		return
	}
	defer c.mu.Unlock()
	if !c.closed {
		c.running.Go(func() { c.serve(work) })
	}
}

func (c *Crew) serve(work func()) {
	for next := make(chan func(), 1); work != nil; work = <-next {
		work()
		c.mu.Lock()
		if c.closed {
			close(next)
		} else {
			c.idle = append(c.idle, next)
		}
		c.mu.Unlock()
	}
}

// Close returns once nothing runs on the crew, and nothing will.
func (c *Crew) Close() {
	c.mu.Lock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle, c.closed = nil, true
	c.mu.Unlock()
	c.running.Wait()
}

// Task returns a function that has the crew run work. Calls that come before work has begun count as one.
func (c *Crew) Task(work func()) (raise func()) {
	var raised atomic.Bool
	run := func() {
		raised.Store(false)
		work()
	}
	return func() {
		if !raised.Swap(true) {
			c.Go(run)
		}
	}
}
