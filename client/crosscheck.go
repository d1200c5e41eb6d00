package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
)

// Rows, a member's feed and refusals come with no proof. A profile takes them from a node that it trusts. From any
// other node it takes them only if a node of another member says the same. Every majority has two owners, so two
// such nodes are up whenever writes commit.

// A word is one node's answer.
type word[T any] struct {
	from   *network.Link
	answer T
}

// A matter is something that nodes are asked, and that two of them can agree on.
type matter[T any] interface {
	// read parses a reply, and checks what can be checked in one alone.
	read(body []byte) (T, error)
	// agree returns what two nodes have both vouched for. It may put further calls to them.
	agree(ctx context.Context, a, b word[T]) (T, error)
}

var (
	errDiffer = errors.New("their answers differ")
	// errIncomparable casts no doubt on either node.
	errIncomparable = errors.New("their answers are from different positions")
)

// crossCheck puts one question to nodes of different members until two agree, or until a trusted one answers. If the
// question names a node, that node must be one of the two.
//
// It goes in rounds. Each round asks two nodes at once, and prefers those that the round before has not heard. A new word
// is compared with every other member's of the same round and of the round before. So if one node lies, the second
// round decides, and if only two nodes are up, they are asked again.
type crossCheck[T any] struct {
	client   *Client
	question network.Question
	matter   matter[T]

	events     chan event[T]
	over       chan struct{}
	earlier    []word[T]     // of the last round
	words      []word[T]     // of this one
	began      time.Duration // when this one did
	waiting    int           // seats of this round that have yet to bring a word
	comparing  int
	dissenters []*network.Node // that have failed to agree with another
	dispute    error           // the last such failure
}

// An event ends a seat or a comparison.
type event[T any] struct {
	word[T]
	other *network.Link // set if it ends the comparison with this node's word
	err   error
}

// agreed returns the answer that two members' nodes give, or one trusted node. The caller may have heard one word already.
func agreed[T any](ctx context.Context, c *Client, q network.Question, m matter[T], heard ...word[T]) (T, error) {
	if len(heard) > 0 && heard[0].from.Node.Trusted {
		return heard[0].answer, nil
	}
	q.Begin(ctx, &c.network)
	x := &crossCheck[T]{client: c, question: q, matter: m, words: slices.Clone(heard), events: make(chan event[T]), over: make(chan struct{})}
	defer close(x.over)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answer, err := x.run(ctx)
	return answer, c.errand.failure(err)
}

// run needs no case for the end of ctx, since that ends every seat with an error.
func (x *crossCheck[T]) run(ctx context.Context) (none T, _ error) {
	var (
		next <-chan time.Time // begins the next round
		rest time.Duration
	)
	for x.openSeats(ctx); ; {
		select {
		case e := <-x.events:
			switch {
			case e.other == nil && e.err != nil:
				return none, x.explain(e.err)
			case e.other == nil && (!e.from.Node.Trusted || x.question.Node != "" && e.from.Node.Name != x.question.Node):
				x.compare(ctx, e.word)
			case e.err == nil:
				x.shunOutvoted(e)
				return e.answer, nil
			default:
				x.noteDispute(e)
			}
			if x.waiting == 0 && x.comparing == 0 {
				next = time.After(rest)
			} else if x.waiting == 0 && next == nil {
				next = time.After(x.patience())
			}
		case <-next:
			if next = nil; x.question.TimeLeft(&x.client.network) > 0 {
				x.earlier, x.words, rest = x.words, nil, min(max(2*rest, network.FirstPause), tick)
				x.openSeats(ctx)
			} else if x.comparing == 0 {
				return none, x.explain(errorOf(network.GaveUp(ctx, x.client.network.Obstacle(""))))
			}
		}
	}
}

// patience is how long a comparison may rightly take. It may need a call that is as slow as the words were.
func (x *crossCheck[T]) patience() time.Duration {
	return network.ReadPatience + 2*(x.client.elapsed()-x.began)
}

// openSeats asks for as many words as this round lacks.
func (x *crossCheck[T]) openSeats(ctx context.Context) {
	x.began = x.client.elapsed()
	for i, s := range network.NewSeats() {
		q := x.question
		q.Seat = s
		for _, w := range x.earlier {
			q.Avoid = append(q.Avoid, w.from.Node.Name)
		}
		switch {
		case i < len(x.words):
			s.Hold(x.words[i].from.Node)
			continue
		case i > 0:
			q.Node = ""
		case q.Node != "":
			s.Hold(x.client.network.Named(q.Node))
		}
		x.waiting++
		go func() {
			var e event[T]
			e.word, e.err = hear(ctx, x.client, q, x.matter)
			x.tell(e)
		}()
	}
}

// hear returns the word of the first node that gives one.
func hear[T any](ctx context.Context, c *Client, q network.Question, m matter[T]) (w word[T], err error) {
	q.AfterVainRound = c.errand.afterVainRound
	failure := c.network.Ask(ctx, q, func(from *network.Link, body []byte) (err error) {
		w.from = from
		w.answer, err = m.read(body)
		return err
	})
	return w, failed(failure)
}

func (x *crossCheck[T]) tell(e event[T]) {
	select {
	case x.events <- e:
	case <-x.over:
	}
}

// compare begins to compare a new word with the others that could bear it out.
func (x *crossCheck[T]) compare(ctx context.Context, w word[T]) {
	for _, other := range slices.Concat(x.words, x.earlier) {
		a, b := w.from.Node, other.from.Node
		if named := x.question.Node; a.Owner != b.Owner && (named == "" || named == a.Name || named == b.Name) {
			x.comparing++
			ctx, cancel := context.WithTimeout(ctx, max(x.patience(), x.question.TimeLeft(&x.client.network)))
			go func() {
				defer cancel()
				answer, err := x.matter.agree(ctx, other, w)
				x.tell(event[T]{word[T]{w.from, answer}, other.from, err})
			}()
		}
	}
	x.words, x.waiting = append(x.words, w), x.waiting-1
}

func (x *crossCheck[T]) noteDispute(e event[T]) {
	x.comparing--
	x.dispute = fmt.Errorf("nodes %s and %s do not agree: %w", e.other.Node.Name, e.from.Node.Name, e.err)
	for _, n := range []*network.Node{e.from.Node, e.other.Node} {
		if !errors.Is(e.err, errIncomparable) && !slices.Contains(x.dissenters, n) {
			x.dissenters = append(x.dissenters, n)
		}
	}
}

// shunOutvoted has reads pass over the nodes that were in a dispute and had no part in its end, so that a node which
// lies or lags does not cost every read a second round.
func (x *crossCheck[T]) shunOutvoted(end event[T]) {
	for _, n := range x.dissenters {
		if n != end.from.Node && (end.other == nil || n != end.other.Node) {
			n.Shun()
		}
	}
}

// explain returns the error of a check, given that of the seat which has ended it.
func (x *crossCheck[T]) explain(err error) error {
	cause, ok := errors.AsType[*Error](err)
	words := slices.Concat(x.words, x.earlier)
	var e *Error
	switch {
	case !ok || cause.Result == Refused || cause.Rule == RuleClosed || errors.Is(err, context.Canceled) || len(words) == 0:
		return err
	case x.dispute != nil:
		e = errorf(NotNow, RuleUnconfirmed, "no two members' nodes have given the same answer: %v", x.dispute)
	case x.question.Node != "" && words[0].from.Node.Name != x.question.Node: // it is the named node that has failed
		return err
	case cause.Node != "":
		e = errorOf(words[0].from.Node.Unconfirmed("has answered (" + cause.Reason + ")"))
	default:
		e = errorOf(words[0].from.Node.Unconfirmed("has answered"))
	}
	e.ended = cause.ended
	return e
}
