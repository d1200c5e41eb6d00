package pipeline

import (
	"sync/atomic"

	"tidewater.example/tidewater/internal/wake"
)

const (
	// maxPassedOn is seconds of messages.
	maxPassedOn = 8192
	// maxPassedBytes is several of the leader's windows. One would do, but each new link brings a window again, and a
	// starved node's links are replaced over and over.
	maxPassedBytes = 64 << 20
)

// passedOn holds the appends that this node has yet to check, if they are large or it has passed them on. They wait here,
// and not in the link, so that a busy node hears its leader in time and keeps no other node of its region waiting.
type passedOn struct {
	queue   chan func()
	waiting atomic.Int64 // in the queue, or running
	bytes   atomic.Int64 // of those
	room    wake.Signal
}

func (q *passedOn) open() { q.queue, q.room = make(chan func(), maxPassedOn), wake.New() }

// addMessage is add for a message of some size. It waits while too many bytes do.
func (q *passedOn) addMessage(stopped <-chan struct{}, bytes int, take func()) {
	for q.bytes.Load() >= maxPassedBytes {
		select {
		case <-q.room:
		case <-stopped:
			return
		}
	}
	q.bytes.Add(int64(bytes))
	q.add(stopped, func() {
		take()
		q.bytes.Add(-int64(bytes))
		q.room.Raise()
	})
}

func (q *passedOn) busy() bool { return q.waiting.Load() > 0 }

func (q *passedOn) add(stopped <-chan struct{}, take func()) {
	q.waiting.Add(1)
	select {
	case q.queue <- take:
	case <-stopped:
	}
}

func (q *passedOn) run(stopped <-chan struct{}) {
	for {
		select {
		case take := <-q.queue:
			take()
			q.waiting.Add(-1)
		case <-stopped:
			return
		}
	}
}

// afterPassed is do for news of a link, which must not overtake the messages that came by it.
func (p *Pipeline) afterPassed(in input) {
	if p.passed.busy() {
		p.passed.add(p.stopped, func() { p.do(in) })
	} else {
		p.do(in)
	}
}
