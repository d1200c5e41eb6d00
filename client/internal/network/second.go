package network

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// A node may answer pings and no reads, as when its disk hangs. But a read may also be long at any node. So a late question
// stays where it is, and is put to a second node as well. If that one is much quicker, other reads follow it for a while.

const (
	// ReadPatience is how long, beyond a round trip, a question waits before it is put to one more node.
	ReadPatience = 400 * time.Millisecond
	// mostSeconded is how many of a node's questions may be with others too, since it may be late only because all are busy.
	mostSeconded = 16
	shunFor      = 5 * time.Second
	// tricklePatience is how long an answer may keep arriving from an untrusted node, and hold every copy back.
	tricklePatience = 2 * ReadPatience
)

// seconds are the copies of a question that one node is late with.
type seconds struct {
	first   *Node
	began   time.Duration // when an answer was due
	next    time.Duration // when another copy is
	open    []*second
	answers chan *second // nil until there is a copy
}

type second struct {
	link    *Link
	number  uint64
	sent    time.Duration
	answer  Answer
	answers chan<- *second
}

func (s *second) Answered(a Answer) {
	s.answer = a
	s.answers <- s
}

// mostCopies are open at once. With the first that is a majority of seven.
const mostCopies = 3

// bearsTrickle tells whether an answer that is still arriving is a reason to send no further copy. On a narrow line a copy would
// only share that line. But a node can also make its answer last for ever, so one that is not trusted gets one rival.
func (s *seconds) bearsTrickle() bool {
	return s.first.Trusted || len(s.open) > 0 || s.first.network.elapsed() < s.began+tricklePatience
}

// add sends one more copy, if that is due.
func (s *seconds) add(q *Question, tried []*Node) {
	w := s.first.network
	now := w.elapsed()
	if now < s.next || len(s.open) == mostCopies {
		return
	}
	if s.answers == nil && s.first.seconded.Add(1) > mostSeconded {
		s.first.seconded.Add(-1)
		return
	} else if s.answers == nil {
		s.answers = make(chan *second, mostCopies)
	}
	s.next = now + max(ReadPatience, (now-s.began)/2)
	asked := append(slices.Clone(tried), s.first)
	for _, other := range s.open {
		asked = append(asked, other.link.Node)
	}
	if l := w.choose(q, asked); l != nil {
		another := &second{link: l, sent: now, answers: s.answers}
		var err error
		if another.number, err = q.send(l, another); err == nil {
			s.open = append(s.open, another)
		}
	}
}

// take tells whether the answer to a copy is one to the question. "Busy" is not, nor is "invalid", which a node says of a call that its release lacks.
func (s *seconds) take(from *second) bool {
	s.open = slices.DeleteFunc(s.open, func(other *second) bool { return other == from })
	if err := from.answer.Err; err != nil {
		failure, said := errors.AsType[*protocol.Failure](err)
		if !said || failure.Code == protocol.CodeInvalid || !new(Explain(from.link.Node.Name, err)).final() {
			return false
		}
	}
	// After an election both answer at about the same time, and then it is chance that this one came first.
	if now := s.first.network.elapsed(); now-from.sent < from.sent-s.began {
		s.first.Shun()
	}
	return true
}

func (s *seconds) forget() {
	for _, other := range s.open {
		other.link.forget(other.number)
	}
	if s.answers != nil {
		s.first.seconded.Add(-1)
	}
}

// Shun has reads pass n over for a while.
func (n *Node) Shun() { n.shunnedUntil.Store(int64(n.network.elapsed() + shunFor)) }

// outrun tells whether other nodes have lately answered a read that n had long left unanswered, or had answered otherwise.
func (n *Node) outrun() bool {
	until := time.Duration(n.shunnedUntil.Load())
	return until != 0 && n.network.elapsed() < until
}

// shunned tells whether reads should go to another node. It needs Network.mu.
func (n *Node) shunned() bool { return n.mute || n.outrun() }

// deserted tells whether a question should leave n, for a node that is not shunned.
func (w *Network) deserted(n *Node, q *Question, tried []*Node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !n.shunned() {
		return false
	}
	best := w.best(q, tried)
	return best != nil && !best.shunned()
}
