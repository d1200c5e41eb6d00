package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// Between rounds of attempts the client pauses, for twice as long each time.
const (
	firstPause   = 4 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

// question is a call that changes nothing, and so may be put to one node after another.
type question struct {
	kind   protocol.Kind
	body   protocol.Body
	node   string        // the only node to ask; empty for any
	fresh  bool          // best put to the entry node; otherwise to the nearest follower
	wait   time.Duration // how long the node may rightly take
	avoid  []string      // nodes to ask last
	seat   *seat         // if it is one of two that a crossCheck asks
	flight *flight       // if it is a second copy of refused writes

	order    *receipt.Trust // if set, the question ends when Client.Order is another; see inOneEra
	deadline time.Duration  // by Client.elapsed; 0 if the context has one
}

// ask puts a question until accept takes an answer, or time runs out. It is for answers that prove themselves.
func (c *Client) ask(ctx context.Context, q question, accept func(from *link, body []byte) error) error {
	q.node = c.errand.nodeFor(q.node)
	return c.errand.failure(c.askAround(ctx, q, accept))
}

// begin starts the question's time, unless that is running.
func (q *question) begin(ctx context.Context, c *Client) {
	if _, bounded := ctx.Deadline(); !bounded && q.deadline == 0 {
		q.deadline = c.elapsed() + c.options.Timeout + q.wait
	}
}

func (c *Client) askAround(ctx context.Context, q question, accept func(from *link, body []byte) error) error {
	var (
		tried = make([]*node, 0, 1)
		last  *Error
		lost  *Error // what a node has said of an accepted loss in this round
		said  objections
		rest  <-chan time.Time
		pause = firstPause
	)
	for q.begin(ctx, c); ; {
		changed := *c.network.changed.Load()
		if q.order != nil && q.order != c.Order() {
			return errorf(NotNow, RuleNoAnswer, "the client has taken up a recovery order")
		}
		if l := q.seat.choose(&c.network, &q, tried); l != nil {
			l, body, err := c.attempt(ctx, &q, l, tried)
			if err == nil {
				err = l.withLineage(ctx, func() error { return accept(l, body) })
			}
			switch {
			case err == nil:
				l.node.noteServed()
				q.seat.hold(l.node)
				return nil
			case errors.Is(err, errOverdue):
				return c.giveUp(ctx, &q, last)
			case errors.Is(err, errCutOff):
				tried = nil
				continue
			case errors.Is(err, errShunned):
				continue
			}
			if tried, last = append(tried, l.node), explain(l.node.name, err); last.Rule == RuleBadAnswer {
				c.network.distrust(l.node)
			}
			if !last.final() && !isLost(last) && last.Rule != "invalid" {
				continue
			}
			switch said = said.note(l.node, last); {
			case !said.stand(&q, last):
				last = unconfirmed(l.node, "has turned the call down ("+last.Reason+")")
			case isLost(last):
				lost = last
			case last.Rule == "invalid" || said.include(c.network.leader.Load(), last):
				return last
			}
			continue
		}
		switch {
		case last != nil && last.final() && (q.node != "" || last.Rule != RuleForbidden):
			// Every node in reach has said so. Only the leader's word against a key is final, since a
			// lagging or retired node has not heard of a new one, and may be the first to be reached.
			return last
		case lost != nil && pause == longestPause && c.network.triedAll(): // Several rounds have found no node that holds it.
			return lost
		case q.node != "" && c.network.unlisted(q.node):
			return c.network.obstacle(q.node)
		case rest == nil:
			if tell := c.errand.afterVainRound; tell != nil && last != nil && (c.network.triedAll() || c.elapsed() > dialPatience) {
				tell()
			}
			rest, pause = time.After(min(pause, q.timeLeft(c))), min(2*pause, longestPause)
		}
		c.network.retake.want(c.elapsed())
		select {
		case <-changed:
		case <-rest:
			if rest, tried, lost = nil, nil, nil; q.timeLeft(c) <= 0 {
				return c.giveUp(ctx, &q, last)
			}
		case <-c.life.Done():
			return errClosed()
		case <-ctx.Done():
			return c.giveUp(ctx, &q, last)
		}
	}
}

func (q *question) timeLeft(c *Client) time.Duration {
	if q.deadline == 0 {
		return math.MaxInt64
	}
	return q.deadline - c.elapsed()
}

func (c *Client) giveUp(ctx context.Context, q *question, last *Error) error {
	if last == nil {
		last = c.network.obstacle(q.node)
	}
	return gaveUp(ctx, last)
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
func (c *Client) attempt(ctx context.Context, q *question, l *link, tried []*node) (from *link, body []byte, err error) {
	box, _ := c.boxes.Get().(remindedBox)
	if box == nil {
		box = make(remindedBox, 2) // a reminder and the answer
	}
	trickled := l.trickled.Load()
	heard := trickled
	due := c.elapsed() + q.wait
	copies := seconds{first: l.node, began: due, next: due + readPatience + l.roundTrip}
	defer copies.forget()
	number, err := q.send(l, box)
	for err == nil {
		select {
		case a := <-box:
			if !a.reminder {
				c.boxes.Put(box)
				q.traceAnswer(l, a)
				return l, a.body, a.err
			}
		case other := <-copies.answers:
			if q.traceAnswer(other.link, other.answer); copies.take(other) {
				l.forget(number)
				return other.link, other.answer.body, other.answer.err
			}
		case <-ctx.Done():
		}
		switch overdue := q.timeLeft(c) <= 0; {
		case ctx.Err() != nil || overdue && l.trickled.Load() == trickled:
			err = errOverdue
		case overdue: // on a narrow link the answer, or one ahead of it, may still be arriving
			trickled, q.deadline = l.trickled.Load(), c.elapsed()+c.options.Timeout
		case q.node != "":
		case q.fresh && c.network.cutOff(l.node, q):
			err = errCutOff
		case c.network.deserted(l.node, q, tried):
			err = errShunned
		case l.trickled.Load() != heard && copies.bearsTrickle():
			heard, copies.next = l.trickled.Load(), max(copies.next, c.elapsed()+readPatience)
		default:
			copies.add(q, tried)
		}
	}
	l.forget(number)
	return l, nil, err
}

// final tells whether asking again is useless, provided that the node was not lagging.
func (e *Error) final() bool { return e.Result == Refused || e.Rule == protocol.CodeNotFound.String() }

// choose returns a link to the best node that has not been tried, or nil.
func (w *network) choose(q *question, tried []*node) *link {
	leader, first := w.leader.Load(), w.reader.Load()
	if q.kind == protocol.KindDirectory && leader != nil {
		first = leader // nothing in that call makes a follower catch up first
	}
	if q.fresh && q.node == "" && first != nil && len(tried) == 0 && len(q.avoid) == 0 && !first.outrun() && q.seat.admits(first) {
		if l := first.pick(); l != nil {
			return l
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if q.node != "" {
		if n := w.nodes[q.node]; n != nil && n.usable() && !slices.Contains(tried, n) {
			return n.pick()
		}
		return nil
	}
	if best := w.best(q, tried); best != nil {
		return best.pick()
	}
	return nil
}

// best returns the node that is likeliest to answer soon, or nil. It needs w.mu.
func (w *network) best(q *question, tried []*node) (best *node) {
	leader := w.leader.Load()
	var bestCost time.Duration
	for _, n := range w.nodes {
		if !n.usable() || slices.Contains(tried, n) || !q.seat.admits(n) {
			continue
		}
		cost := n.roundTrip
		if !n.led() || n.stuck || q.seat != nil && n.behind > 0 && w.lost(n) {
			cost += time.Hour
		}
		if disputed := q.seat != nil && len(q.avoid) > 0; n.mute || n.outrun() && !disputed { // it may be the only third node
			cost += 2 * time.Hour
		}
		if n.inDoubt || n.away() {
			cost += 2 * time.Minute
		}
		if slices.Contains(q.avoid, n.name) {
			cost += time.Minute
		}
		if !n.trusted {
			cost += checkedCost
		}
		if (n == leader) != (q.fresh || len(tried) > 0) {
			cost += 20 * time.Millisecond // worth going this much further to spare the leader, or to reach it
		}
		if best == nil || cost < bestCost {
			best, bestCost = n, cost
		}
	}
	return best
}

// cutOff tells whether n cannot confirm a read, and the node that choose would take next can.
func (w *network) cutOff(n *node, q *question) bool {
	reader := w.reader.Load()
	if reader == nil || reader == n {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.lost(n) {
		return false
	}
	if q.seat == nil {
		return !reader.outrun()
	}
	next := w.best(q, nil)
	return next != nil && next.led() && !w.lost(next)
}

// triedAll tells whether the first dial of every node has ended. Until then one that is not up may only be far away.
func (w *network) triedAll() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.nodes {
		if !n.up && n.trouble == nil {
			return false
		}
	}
	return true
}

// unlisted tells whether the directory of the leader, or else of the entry node, lacks a node, so that waiting for it is useless.
func (w *network) unlisted(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	witness := cmp.Or(w.leader.Load(), w.entry.Load())
	return w.nodes[name] == nil && witness != nil && witness.outlook.Directory == w.hash
}
