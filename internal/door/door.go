// Package door keeps a disk that is slow, or hangs, from holding up those who need it for more than a moment.
// One goroutine at a time visits the disk, and does the work of all callers that have come since the last visit began.
package door

import (
	"fmt"
	"sync"
	"time"
)

// Patience is how long a caller waits. It is counted in Steps, so that a pause of the whole program is only one of them.
const (
	Patience = 2 * time.Second
	Step     = 100 * time.Millisecond
)

// ErrHangs means that a visit has outlasted a caller's patience. The caller's work may still be done later.
var ErrHangs = fmt.Errorf("the disk has not answered for %v", Patience)

// Door gathers work of type W for visits to one disk. It is safe for concurrent use.
type Door[W any] struct {
	visit func(W) error

	mu      sync.Mutex
	present *visit[W] // nil if no goroutine is at work
	next    *visit[W] // for callers that have come since that one began
}

type visit[W any] struct {
	work W
	hung bool // a caller has given up on it
	done chan struct{}
	err  error
}

// New returns a door that never runs two calls of visit at once.
func New[W any](visit func(W) error) *Door[W] { return &Door[W]{visit: visit} }

// Await adds to the work of a visit that begins after the call, and returns that visit's result. While the disk hangs it fails at once.
func (d *Door[W]) Await(add func(*W)) error {
	d.mu.Lock()
	if d.next == nil {
		d.next = &visit[W]{done: make(chan struct{})}
	}
	v := d.next
	if add(&v.work); d.present == nil {
		go d.work(d.begin())
	}
	hung := d.present.hung
	d.mu.Unlock()
	if hung {
		return ErrHangs
	}
	if Wait(v.done) {
		return v.err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.present != nil {
		d.present.hung = true
	}
	return ErrHangs
}

// Wait tells whether done is closed within Patience.
func Wait(done <-chan struct{}) bool {
	for range Patience / Step {
		select {
		case <-done:
			return true
		case <-time.After(Step):
		}
	}
	return false
}

// Hangs tells whether a caller has given up on the visit that is under way.
func (d *Door[W]) Hangs() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.present != nil && d.present.hung
}

// begin needs d.mu.
func (d *Door[W]) begin() *visit[W] {
	d.present, d.next = d.next, nil
	return d.present
}

func (d *Door[W]) work(v *visit[W]) {
	for v != nil {
		ended := v
		ended.err = d.visit(ended.work)
		d.mu.Lock()
		v = d.begin()
		d.mu.Unlock()
		close(ended.done)
	}
}
