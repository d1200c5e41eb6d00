package checked

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/budget"
)

// A Word is one node's answer.
type Word[T any] struct {
	From   *network.Link
	Answer T
}

// A Matter is something that nodes are asked, and that two of them can agree on.
type Matter[T any] interface {
	// Read parses a reply, and checks what can be checked in one alone.
	Read(body []byte) (T, error)
	// Agree returns what two nodes have both vouched for. It may put further calls to them.
	Agree(ctx context.Context, a, b Word[T]) (T, error)
}

var (
	// ErrDiffer says that one of two nodes is wrong.
	ErrDiffer = errors.New("their answers differ")
	// ErrIncomparable casts no doubt on either node.
	ErrIncomparable = errors.New("their answers are from different positions")
)

// crossCheck puts one question to nodes of different members until two agree, or until a trusted one answers. If the
// question names a node, that node must be one of the two.
//
// It goes in rounds. Each round asks two nodes at once, and prefers those that the round before has not heard. A new word
// is compared with every other member's of the same round and of the round before. So if one node lies, the second
// round decides, and if only two nodes are up, they are asked again.
type crossCheck[T any] struct {
	network  *network.Network
	question network.Question
	matter   Matter[T]

	events     chan event[T]
	over       chan struct{}
	earlier    []Word[T] // of the last round
	words      []Word[T] // of this one
	began      time.Time // when this one did
	waiting    int       // seats of this round that have yet to bring a word
	comparing  int
	dissenters []*network.Node // that have failed to agree with another
	dispute    error           // the last such failure
}

// An event ends a seat or a comparison.
type event[T any] struct {
	Word[T]
	other   *network.Link    // set if it ends the comparison with this node's word
	err     error            // of the comparison
	failure *network.Failure // of the seat
}

// Agreed returns the answer that two members' nodes give, or one trusted node. The caller may have heard one word already.
func Agreed[T any](ctx context.Context, w *network.Network, q network.Question, m Matter[T], heard ...Word[T]) (T, *network.Failure) {
	if len(heard) > 0 && heard[0].From.Node.Trusted {
		return heard[0].Answer, nil
	}
	q.Begin(ctx, w)
	x := &crossCheck[T]{network: w, question: q, matter: m, words: slices.Clone(heard), events: make(chan event[T]), over: make(chan struct{})}
	defer close(x.over)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return x.run(ctx)
}

// run needs no case for the end of ctx, since that ends every seat with an error.
func (x *crossCheck[T]) run(ctx context.Context) (none T, _ *network.Failure) {
	var (
		next <-chan time.Time // begins the next round
		rest time.Duration
	)
	for x.openSeats(ctx); ; {
		select {
		case e := <-x.events:
			switch {
			case e.failure != nil:
				return none, x.explain(e.failure)
			case e.other == nil && (!e.From.Node.Trusted || x.question.Node != "" && e.From.Node.Name != x.question.Node):
				x.compare(ctx, e.Word)
			case e.err == nil:
				x.shunOutvoted(e)
				return e.Answer, nil
			default:
				x.noteDispute(e)
			}
			if x.waiting == 0 && x.comparing == 0 {
				next = time.After(rest)
			} else if x.waiting == 0 && next == nil {
				next = time.After(x.patience())
			}
		case <-next:
			if next = nil; x.question.TimeLeft(x.network) > 0 {
				x.earlier, x.words, rest = x.words, nil, min(max(2*rest, network.FirstPause), budget.ClientTick)
				x.openSeats(ctx)
			} else if x.comparing == 0 {
				return none, x.explain(network.GaveUp(ctx, x.network.Obstacle("")))
			}
		}
	}
}

// patience is how long a comparison may rightly take. It may need a call that is as slow as the words were.
func (x *crossCheck[T]) patience() time.Duration {
	return network.ReadPatience + 2*time.Since(x.began)
}

// openSeats asks for as many words as this round lacks.
func (x *crossCheck[T]) openSeats(ctx context.Context) {
	x.began = time.Now()
	for i, s := range network.NewSeats() {
		q := x.question
		q.Seat = s
		for _, w := range x.earlier {
			q.Avoid = append(q.Avoid, w.From.Node.Name)
		}
		switch {
		case i < len(x.words):
			s.Hold(x.words[i].From.Node)
			continue
		case i > 0:
			q.Node = ""
		case q.Node != "":
			s.Hold(x.network.Named(q.Node))
		}
		x.waiting++
		go func() {
			var e event[T]
			e.Word, e.failure = hear(ctx, x.network, q, x.matter)
			x.tell(e)
		}()
	}
}

// hear returns the word of the first node that gives one.
func hear[T any](ctx context.Context, w *network.Network, q network.Question, m Matter[T]) (word Word[T], failure *network.Failure) {
	failure = w.Ask(ctx, q, func(from *network.Link, body []byte) (err error) {
		word.From = from
		word.Answer, err = m.Read(body)
		return err
	})
	return word, failure
}

func (x *crossCheck[T]) tell(e event[T]) {
	select {
	case x.events <- e:
	case <-x.over:
	}
}

// compare begins to compare a new word with the others that could bear it out.
func (x *crossCheck[T]) compare(ctx context.Context, w Word[T]) {
	for _, other := range slices.Concat(x.words, x.earlier) {
		a, b := w.From.Node, other.From.Node
		if named := x.question.Node; a.Owner != b.Owner && (named == "" || named == a.Name || named == b.Name) {
			x.comparing++
			ctx, cancel := context.WithTimeout(ctx, max(x.patience(), x.question.TimeLeft(x.network)))
			go func() {
				defer cancel()
				answer, err := x.matter.Agree(ctx, other, w)
				x.tell(event[T]{Word: Word[T]{w.From, answer}, other: other.From, err: err})
			}()
		}
	}
	x.words, x.waiting = append(x.words, w), x.waiting-1
}

func (x *crossCheck[T]) noteDispute(e event[T]) {
	x.comparing--
	x.dispute = fmt.Errorf("nodes %s and %s do not agree: %w", e.other.Node.Name, e.From.Node.Name, e.err)
	for _, n := range []*network.Node{e.From.Node, e.other.Node} {
		if !errors.Is(e.err, ErrIncomparable) && !slices.Contains(x.dissenters, n) {
			x.dissenters = append(x.dissenters, n)
		}
	}
}

// shunOutvoted has reads pass over the nodes that were in a dispute and had no part in its end, so that a node which
// lies or lags does not cost every read a second round.
func (x *crossCheck[T]) shunOutvoted(end event[T]) {
	for _, n := range x.dissenters {
		if n != end.From.Node && (end.other == nil || n != end.other.Node) {
			n.Shun()
		}
	}
}

// explain returns the failure of a check, given that of the seat which has ended it.
func (x *crossCheck[T]) explain(cause *network.Failure) (f *network.Failure) {
	words := slices.Concat(x.words, x.earlier)
	switch {
	case cause.Refused || cause.Rule == network.RuleClosed || errors.Is(cmp.Or(cause.Ended, cause.Objection), context.Canceled) || len(words) == 0:
		return cause
	case x.dispute != nil:
		f = network.Failf(network.RuleUnconfirmed, "no two members' nodes have given the same answer: %v", x.dispute)
	case x.question.Node != "" && words[0].From.Node.Name != x.question.Node: // it is the named node that has failed
		return cause
	case cause.Node != "":
		f = words[0].From.Node.Unconfirmed("has answered (" + cause.Reason + ")")
	default:
		f = words[0].From.Node.Unconfirmed("has answered")
	}
	f.Ended = cause.Ended
	return f
}
