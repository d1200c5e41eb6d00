// Package feed hands committed writes to a back office, and keeps its place in a file. The place
// follows what has been handled, not what has been sent, so a crash can repeat events but loses none.
package feed

import (
	"context"
	"errors"
	"io/fs"

	"tidewater.example/tidewater/client"
)

// Reader reads one feed.
type Reader struct {
	// Handle gets each run of events, in order. Success means that they need never come again.
	Handle func(ctx context.Context, events []client.Event) error
	// KeepCursor leaves the cursor's file to Done or StoreCursor, for a Handle that does not finish with the events.
	KeepCursor bool

	client *client.Client
	query  client.Query // From is the first position not yet handled
	path   string
}

// Open returns a reader that starts at the cursor in a file, or at query.From if there is no such file
// yet. With no path it keeps no cursor.
func Open(ctx context.Context, c *client.Client, query client.Query, path string) (*Reader, error) {
	query.MarkLate = true
	r := &Reader{client: c, query: c.Pin(query), path: path}
	if path != "" {
		cursor, err := load(path)
		if err == nil {
			r.query, err = c.Resume(query, cursor)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, cursorError(path, err)
		}
	}
	// With the network down this cannot tell, and reading checks again.
	if err := c.CheckStart(ctx, r.query); client.ResultOf(err) == client.Refused {
		return nil, err
	}
	if err := r.StoreCursor(); err != nil {
		return nil, cursorError(path, err)
	}
	return r, nil
}

// Next returns the first position that has not been handled.
func (r *Reader) Next() uint64 { return r.query.From }

// CatchUp handles at least all that was saved before the call.
func (r *Reader) CatchUp(ctx context.Context) error {
	now, err := r.client.Get(ctx, client.Read{})
	if err == nil {
		err = r.client.CheckStart(ctx, r.query)
	}
	for err == nil && r.query.From <= now.Position {
		var span *client.Span
		if span, err = r.client.Entries(ctx, r.query); err == nil {
			err = r.take(ctx, span)
		}
	}
	return err
}

// Follow handles events as they commit. The end of ctx is no error.
func (r *Reader) Follow(ctx context.Context) error {
	for span, err := range r.client.Spans(ctx, r.query) {
		if err == nil {
			err = r.take(ctx, span)
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) take(ctx context.Context, span *client.Span) error {
	var events []client.Event
	for event, err := range span.Events() {
		if err != nil {
			return err
		}
		events = append(events, event)
	}
	if len(events) > 0 {
		if err := r.Handle(ctx, events); err != nil {
			return err
		}
	}
	if r.query.From = span.Next; r.KeepCursor {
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
