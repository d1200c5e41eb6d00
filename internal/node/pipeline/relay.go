package pipeline

import "sync/atomic"

// maxPassedOn is seconds of messages. The leader's window bounds their bytes.
const maxPassedOn = 8192

// passedOn holds the appends that this node has yet to check, if they are large or it has passed them on. They wait here,
// and not in the link, so that a busy node hears its leader in time and keeps no other node of its region waiting.
type passedOn struct {
	queue   chan func()
	waiting atomic.Int64 // in the queue, or running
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
