// Package feed hands committed writes to a back office, and keeps its place in a file. The place
// follows what has been handled, not what has been sent, so a crash can repeat events but loses none.
package feed

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/ordered"
)

// Reader reads one feed.
type Reader struct {
	// Handle gets each run of events, in order. Success means that they need never come again.
	Handle func(ctx context.Context, events []client.Event) error
	// KeepCursor leaves the cursor's file to Done or StoreCursor, for a Handle that does not finish with the events.
	KeepCursor bool

	client     *client.Client
	query      client.Query // From is the first position not yet handled
	path       string
	given      given
	unrecorded *place // as noteUnrecorded has stored it
	settles    bool   // it has an Output, so nobody else marks its events
}

// Open returns a reader that starts at the cursor in a file, or at query.From if there is no such file
// yet. With no path it keeps no cursor.
func Open(ctx context.Context, c *client.Client, query client.Query, path string) (*Reader, error) {
	if query.MarkLate, query.LongCursor = true, true; path != "" {
		query = query.Lagging(func() uint64 { return firstUnhandled(path) })
	}
	r := &Reader{client: c, query: c.Pin(query), path: path}
	if path != "" {
		if err := r.resume(query); err != nil {
			return nil, cursorError(path, err)
		}
	}
	// With the network down this cannot tell, and reading checks again.
	if err := r.proveGiven(ctx); client.ResultOf(err) == client.Refused {
		return nil, err
	} else if err != nil { // The cursor and the record stay in their era.
		return r, nil
	}
	if err := c.CheckStart(ctx, r.query); client.ResultOf(err) == client.Refused {
		return nil, err
	}
	if r.unrecorded != nil { // The cursor stays in its era, so that every start is refused alike.
		return r, nil
	}
	err := r.noteGiven(r.query.From)
	if err == nil {
		err = r.StoreCursor()
	}
	if err != nil {
		return nil, cursorError(path, err)
	}
	return r, nil
}

func (r *Reader) resume(query client.Query) error {
	cursor, err := load(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	at, _ := parsePlace(cursor)
	if err := r.noteUnrecorded(at); err != nil {
		return err
	}
	if r.query, err = r.client.Resume(query, cursor); err == nil {
		r.given, err = loadGiven(r.path, at)
	}
	return cmp.Or(err, r.checkGiven())
}

// checkGiven refuses to go on if events that have been handed out, by this run or an earlier one, may be void.
func (r *Reader) checkGiven() (err error) {
	if r.given != nil {
		_, err = r.client.Resume(r.query, r.given.furthest().cursor())
	}
	return err
}

// proveGiven is checkGiven, and also holds the feed to the side of any fork on which those events lay. After a recovery
// it asks the new nodes whether that side was given up.
func (r *Reader) proveGiven(ctx context.Context) error {
	if r.given == nil {
		return nil
	}
	reached, err := r.client.Resume(r.query, r.given.furthest().cursor())
	if now, _ := parsePlace(r.client.CursorAt(client.Query{Member: r.query.Member})); err == nil && r.given.furthest().feed != now.feed {
		err = r.client.CheckStart(ctx, reached)
	}
	if err == nil {
		r.query = r.query.Handed(reached)
	}
	return err
}

// awaitProof is proveGiven, which it repeats until the nodes answer.
func (r *Reader) awaitProof(ctx context.Context) error {
	for {
		err := r.proveGiven(ctx)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Result == client.Refused || failure.Rule == client.RuleClosed {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(proofPause):
		}
	}
}

const proofPause = 250 * time.Millisecond

// noteGiven records that the events before a position may have been handled from now on.
func (r *Reader) noteGiven(next uint64) (err error) {
	if r.path == "" {
		return nil
	}
	query := r.query
	query.From = next
	reached, _ := parsePlace(r.client.CursorAt(query))
	if r.given == nil {
		err = keepVoid(r.path, reached)
	}
	if err = cmp.Or(err, r.checkGiven()); err == nil {
		r.given, err = r.given.reach(r.path, reached)
	}
	return err
}

// Next returns the first position that has not been handled.
func (r *Reader) Next() uint64 { return r.query.From }

// CatchUp handles at least all that was saved before the call.
func (r *Reader) CatchUp(ctx context.Context) error {
	return r.read(ctx, r.proveGiven, func(ctx context.Context, query client.Query) spans {
		return func(yield func(*client.Span, error) bool) {
			now, err := r.client.Get(ctx, client.Read{}) // anew after a recovery, which may have made the ledger shorter
			if err == nil {
				err = r.client.CheckStart(ctx, query)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for query.From <= now.Position {
				span, err := r.client.Entries(ctx, query)
				if !yield(span, err) || err != nil {
					return
				}
				query.From = span.Next
			}
		}
	})
}

// Follow handles events as they commit. The end of ctx is no error.
func (r *Reader) Follow(ctx context.Context) error {
	if err := r.read(ctx, r.awaitProof, r.client.Spans); ctx.Err() == nil {
		return err
	}
	return nil
}

type spans = iter.Seq2[*client.Span, error]

// spansAhead is how many spans are fetched and decoded while an earlier one is being handled.
const spansAhead = 3

// A page is a span, or the error in its place.
type page struct {
	span   *client.Span
	events []client.Event
	err    error
}

func (p page) decoded() page {
	if p.err != nil {
		return p
	}
	p.events = make([]client.Event, 0, len(p.span.Entries))
	for event, err := range p.span.Events() {
		if err != nil {
			return page{err: err}
		}
		p.events = append(p.events, event)
	}
	return p
}

func (r *Reader) read(ctx context.Context, prove func(context.Context) error, fetch func(context.Context, client.Query) spans) error {
	era := r.era()
	if err := r.checkRecorded(); err != nil {
		return err
	} else if err := prove(ctx); err != nil {
		return err
	}
	fetching, stop := context.WithCancel(ctx)
	defer stop()
	fetched := fetch(fetching, r.query)
	pages := func(yield func(page) bool) {
		fetched(func(span *client.Span, err error) bool { return yield(page{span: span, err: err}) })
	}
	for p := range ordered.Map(pages, spansAhead, page.decoded) {
		if r.era() != era { // what was fetched ahead may be void
			stop()
			return r.read(ctx, prove, fetch)
		}
		if err := r.take(ctx, p); err != nil {
			stop() // or the loop's end would wait for the next commit
			return err
		}
	}
	return nil
}

// era changes when the client takes up a recovery order.
func (r *Reader) era() client.Cursor { return r.client.CursorAt(client.Query{}) }

func (r *Reader) take(ctx context.Context, p page) error {
	if err := cmp.Or(p.err, ctx.Err()); err != nil {
		return err
	}
	if len(p.events) > 0 || r.KeepCursor {
		if err := r.noteGiven(p.span.Next); err != nil {
			return err
		}
	}
	if len(p.events) > 0 {
		if err := r.Handle(ctx, p.events); err != nil {
			return err
		}
	}
	if r.query.From = p.span.Next; r.KeepCursor {
		return nil
	}
	return r.StoreCursor()
}

// StoreCursor moves the cursor's file to Next.
func (r *Reader) StoreCursor() error {
	if r.path == "" {
		return nil
	}
	return store(r.path, r.client.CursorAt(r.query))
}
