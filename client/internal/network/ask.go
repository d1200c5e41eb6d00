package network

import (
	"context"
	"errors"
	"math"
	"time"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// Between rounds of attempts the client pauses, for twice as long each time.
const (
	FirstPause   = 4 * time.Millisecond
	LongestPause = 250 * time.Millisecond
)

// Question is a call that changes nothing, and so may be put to one node after another.
type Question struct {
	Kind   protocol.Kind
	Body   protocol.Body
	Node   string        // the only node to ask; empty for any
	Fresh  bool          // best put to the entry node; otherwise to the nearest follower
	Wait   time.Duration // how long the node may rightly take
	Avoid  []string      // nodes to ask last
	Seat   *Seat         // if it is one of two whose answers are compared
	Tracer Tracer        // or nil

	Order    *receipt.Trust // if set, the question ends when Config.Order is another
	Deadline time.Duration  // since Config.Opened; 0 if the context has one

	// AfterVainRound, if set, is called whenever all nodes in reach have failed to answer.
	AfterVainRound func()
}

// A Tracer hears of each copy of a question, and of its answer.
type Tracer interface {
	Sent(to *Node)
	Heard(from *Node, a Answer)
}

// Begin starts the question's time, unless that is running.
func (q *Question) Begin(ctx context.Context, w *Network) {
	if _, bounded := ctx.Deadline(); !bounded && q.Deadline == 0 {
		q.Deadline = w.elapsed() + w.config.Timeout + q.Wait
	}
}

// Ask puts a question to one node after another, until accept takes an answer or time runs out.
func (w *Network) Ask(ctx context.Context, q Question, accept func(from *Link, body []byte) error) *Failure {
	var (
		tried = make([]*Node, 0, 1)
		last  *Failure
		lost  *Failure // what a node has said of an accepted loss in this round
		said  objections
		rest  <-chan time.Time
		pause = FirstPause
	)
	for q.Begin(ctx, w); ; {
		changed := *w.changed.Load()
		if q.Order != nil && q.Order != w.config.Order() {
			return Failf(RuleNoAnswer, "the client has taken up a recovery order")
		}
		if l := q.Seat.choose(w, &q, tried); l != nil {
			l, body, err := w.attempt(ctx, &q, l, tried)
			if err == nil {
				err = l.WithLineage(ctx, func() error { return accept(l, body) })
			}
			switch {
			case err == nil:
				l.Node.noteServed()
				q.Seat.Hold(l.Node)
				return nil
			case errors.Is(err, errOverdue):
				return w.giveUp(ctx, &q, last)
			case errors.Is(err, errCutOff):
				tried = nil
				continue
			case errors.Is(err, errShunned):
				continue
			}
			if tried, last = append(tried, l.Node), new(Explain(l.Node.Name, err)); last.Rule == RuleBadAnswer {
				w.Distrust(l.Node)
			}
			if !last.final() && !last.isLost() && last.Rule != "invalid" {
				continue
			}
			switch said = said.note(l.Node, last); {
			case !said.stand(&q, last):
				last = l.Node.Unconfirmed("has turned the call down (" + last.Reason + ")")
			case last.isLost():
				lost = last
			case last.Rule == "invalid" || said.include(w.leader.Load(), last):
				return last
			}
			continue
		}
		switch {
		case last != nil && last.final() && (q.Node != "" || last.Rule != RuleForbidden):
			// Every node in reach has said so. Only the leader's word against a key is final, since a
			// lagging or retired node has not heard of a new one, and may be the first to be reached.
			return last
		case lost != nil && pause == LongestPause && w.triedAll(): // Several rounds have found no node that holds it.
			return lost
		case q.Node != "" && w.unlisted(q.Node):
			return w.Obstacle(q.Node)
		case rest == nil:
			if tell := q.AfterVainRound; tell != nil && last != nil && (w.triedAll() || w.elapsed() > dialPatience) {
				tell()
			}
			rest, pause = time.After(min(pause, q.TimeLeft(w))), min(2*pause, LongestPause)
		}
		w.retake.want(w.elapsed())
		select {
		case <-changed:
		case <-rest:
			if rest, tried, lost = nil, nil, nil; q.TimeLeft(w) <= 0 {
				return w.giveUp(ctx, &q, last)
			}
		case <-w.config.Life.Done():
			return Closed()
		case <-ctx.Done():
			return w.giveUp(ctx, &q, last)
		}
	}
}

// TimeLeft returns how long the question may still take, unless its context ends first.
func (q *Question) TimeLeft(w *Network) time.Duration {
	if q.Deadline == 0 {
		return math.MaxInt64
	}
	return q.Deadline - w.elapsed()
}

func (w *Network) giveUp(ctx context.Context, q *Question, last *Failure) *Failure {
	if last == nil {
		last = w.Obstacle(q.Node)
	}
	return GaveUp(ctx, last)
}

// Why an attempt was dropped.
var (
	errOverdue = errors.New("the time is up")
	errCutOff  = errors.New("the node is cut off from the leader")
	errShunned = errors.New("the node answers no reads, and another does")
)

// attempt puts a question to one node. It needs no timer, and none of the channels that all of a client's
// calls would contend for, since the link reminds it once a tick if the answer is late.
// It returns the link that has answered, which may then be another's.
func (w *Network) attempt(ctx context.Context, q *Question, l *Link, tried []*Node) (from *Link, body []byte, err error) {
	box, _ := w.boxes.Get().(remindedBox)
	if box == nil {
		box = make(remindedBox, 2) // a reminder and the answer
	}
	trickled := l.trickled.Load()
	heard := trickled
	due := w.elapsed() + q.Wait
	copies := seconds{first: l.Node, began: due, next: due + ReadPatience + l.RoundTrip}
	defer copies.forget()
	number, err := q.send(l, box)
	for err == nil {
		select {
		case a := <-box:
			if !a.reminder {
				w.boxes.Put(box)
				q.traceAnswer(l, a)
				return l, a.Body, a.Err
			}
		case other := <-copies.answers:
			if q.traceAnswer(other.link, other.answer); copies.take(other) {
				l.forget(number)
				return other.link, other.answer.Body, other.answer.Err
			}
		case <-ctx.Done():
		}
		switch overdue := q.TimeLeft(w) <= 0; {
		case ctx.Err() != nil || overdue && l.trickled.Load() == trickled:
			err = errOverdue
		case overdue: // on a narrow link the answer, or one ahead of it, may still be arriving
			trickled, q.Deadline = l.trickled.Load(), w.elapsed()+w.config.Timeout
		case q.Node != "":
		case q.Fresh && w.cutOff(l.Node, q):
			err = errCutOff
		case w.deserted(l.Node, q, tried):
			err = errShunned
		case l.trickled.Load() != heard && copies.bearsTrickle():
			heard, copies.next = l.trickled.Load(), max(copies.next, w.elapsed()+ReadPatience)
		default:
			copies.add(q, tried)
		}
	}
	l.forget(number)
	return l, nil, err
}

// send puts a question to a node.
func (q *Question) send(l *Link, w Waiter) (number uint64, err error) {
	if number, err = l.send(q.Kind, q.Body, openCall{waiter: w, patient: q.Wait > 0}); err == nil && q.Tracer != nil {
		q.Tracer.Sent(l.Node)
	}
	return number, err
}

func (q *Question) traceAnswer(from *Link, a Answer) {
	if q.Tracer != nil {
		q.Tracer.Heard(from.Node, a)
	}
}

// AskOnce puts a question to the link's node alone, and waits until ctx ends.
func (l *Link) AskOnce(ctx context.Context, kind protocol.Kind, body protocol.Body) ([]byte, error) {
	_, answer, err := l.Node.network.attempt(ctx, &Question{Kind: kind, Body: body, Node: l.Node.Name}, l, nil)
	return answer, err
}
