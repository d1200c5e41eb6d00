package client

import (
	"context"
	"sync"

	"tidewater.example/tidewater/client/internal/book"
	"tidewater.example/tidewater/receipt"
)

// A call of the book costs about the same for one number as for hundreds, and catching it up costs far more. So the callers that
// come while one look is under way share the next. That begins after each of them has, so it is as fresh as their own would be.

// looks is a line of such callers.
type looks struct {
	mu      sync.Mutex
	next    *look // which has yet to begin
	running bool
}

// look is one search of the book for several numbers.
type look struct {
	numbers []book.Name
	done    chan struct{}

	order *receipt.Trust
	found [][]book.Name // for each number
	place book.Place
	err   error
}

func (l *look) in(b book.Book) (_ book.Place, err error) {
	l.found, l.place, err = b.ByNumbers(l.numbers)
	return l.place, err
}

// ask returns the look that has answered a number, and its index there. run gets a client that serves all callers.
// It goes on if this one gives up, so that the book gets filled.
func (q *looks) ask(ctx context.Context, c *Client, number book.Name, run func(*Client, *look) error) (*look, int, error) {
	q.mu.Lock()
	if q.next == nil {
		q.next = &look{done: make(chan struct{})}
	}
	l, index := q.next, len(q.next.numbers)
	if l.numbers = append(l.numbers, number); !q.running && c.enter() {
		q.running = true
		go q.serve(c.meanwhile(), run)
	}
	q.mu.Unlock()
	select {
	case <-l.done:
		return l, index, l.err
	case <-ctx.Done():
		return nil, 0, gaveUp(ctx, errorf(NotNow, RuleBook, "the book is still being read, or filled from the feed; what it has taken in stays, so ask again"))
	case <-c.life.Done():
		return nil, 0, errClosed()
	}
}

func (q *looks) serve(c *Client, run func(*Client, *look) error) {
	defer c.background.Done()
	for {
		q.mu.Lock()
		l := q.next
		q.next, q.running = nil, l != nil
		q.mu.Unlock()
		if l == nil {
			return
		}
		l.order = c.Order()
		l.err = run(c, l)
		close(l.done)
	}
}
