package server

import (
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/pipeline"
)

// answersTogether is about how many writes a goroutine answers at a time. At the peak that is all of a commit, so each
// connection gets one packet for it.
const answersTogether = 256

// answering is the batches that the desk has finished, and who answers them. It is guarded by the desk, which bounds it too.
type answering struct {
	first, last *batch
	idle        []*answerer
	start       func() // has answerWrites called
}

func (s *Server) startAnswering(threads int) {
	for range threads {
		s.answering.idle = append(s.answering.idle, &answerer{Server: s})
	}
	s.answering.start = s.crew.Task(s.answerWrites)
}

// answerLater has finished batches answered by other goroutines. The caller holds the desk.
func (s *Server) answerLater(finished []*intake.Batch, committed *pipeline.Committed) {
	q := &s.answering
	for _, f := range finished {
		b := f.Owner.(*batch)
		b.committed = committed
		if q.first == nil {
			q.first, q.last = b, b
			q.recruit()
		} else {
			q.last.next, q.last = b, b
		}
	}
}

func (q *answering) recruit() {
	if q.first != nil && len(q.idle) > 0 {
		q.start()
	}
}

// take returns a chain of the first batches. There must be one.
func (q *answering) take() (first *batch) {
	first, last := q.first, q.first
	for writes := first.Writes; writes < answersTogether && last.next != nil; writes += last.Writes {
		last = last.next
	}
	if q.first, last.next = last.next, nil; q.first == nil {
		q.last = nil
	}
	return first
}

// answerWrites answers until no batch is left, unless enough other goroutines are at that.
func (s *Server) answerWrites() {
	q := &s.answering
	s.desk.Lock()
	defer s.desk.Unlock()
	for q.first != nil && len(q.idle) > 0 {
		a, first := q.idle[len(q.idle)-1], q.take()
		q.idle = q.idle[:len(q.idle)-1]
		q.recruit()
		s.desk.Unlock()
		a.answerChain(first)
		s.desk.Lock()
		for b := first; b != nil; b = b.next {
			if b.held == nil {
				s.desk.Done(&b.Batch)
			}
		}
		q.idle = append(q.idle, a)
	}
}

// answerChain answers batches in the order of their entries, since neighbours share most of their proofs. It then writes once to each connection.
func (a *answerer) answerChain(first *batch) {
	for b := first; b != nil; b = b.next {
		b.corks = b.session.conn.Cork()
		a.answer(b)
	}
	for b := first; b != nil; b = b.next {
		if b.corks {
			b.session.conn.Uncork(batchBytes)
		}
		if b.held != nil {
			for _, v := range b.held.begin() {
				a.reviewLater(v)
			}
		}
	}
}
