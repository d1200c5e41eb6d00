package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater.example/tidewater/client"
)

const (
	// A quiet stream says something this often, so that proxies keep it, and a dead reader is noticed.
	streamHeartbeat = 10 * time.Second
	streamPatience  = 30 * time.Second // with a reader that takes nothing
)

// followed is what client.Spans yields.
type followed struct {
	span *client.Span
	err  error
}

// stream answers by itself. Its result only gives the OpenAPI document the type of an event's data.
// It holds two spans at most, and encodes an event only as the reader takes it.
func (c *call) stream(in *feedQuery) (*client.Event, error) {
	in.Cursor = cmp.Or(c.r.Header.Get("Last-Event-ID"), in.Cursor)
	query, err := c.query(in)
	if err == nil {
		err = c.Client.CheckStart(c.ctx, query)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(c.stopping, cancel)()
	c.answered = true
	c.w.Header().Set("Content-Type", c.route.media)
	c.w.Header().Set("X-Accel-Buffering", "no")
	s := &eventWriter{call: c, control: http.NewResponseController(c.w), query: query}
	s.run(ctx, c.follow(ctx, query))
	return nil, nil
}

func (c *call) follow(ctx context.Context, query client.Query) <-chan followed {
	spans := make(chan followed)
	go func() {
		for span, err := range c.Client.Spans(ctx, query) {
			select {
			case spans <- followed{span, err}:
			case <-ctx.Done():
			}
		}
	}()
	return spans
}

// eventWriter writes server-sent events.
type eventWriter struct {
	*call
	control *http.ResponseController
	query   client.Query // From is past all that has been written
}

// run returns when the stream has ended, for whatever reason.
func (s *eventWriter) run(ctx context.Context, spans <-chan followed) {
	heartbeat := time.NewTicker(streamHeartbeat)
	defer heartbeat.Stop()
	recheck := time.NewTicker(tokenRecheck)
	defer recheck.Stop()
	for marked, err := s.query.From, s.write("retry: 1000\n", nil); err == nil && s.control.Flush() == nil; {
		select {
		case next := <-spans:
			if err = next.err; err == nil {
				err = s.writeSpan(next.span, &marked)
			} else if ctx.Err() == nil {
				s.fail(err)
			}
		case <-heartbeat.C:
			fields := ": waiting\n"
			if marked != s.query.From { // no event, but a reader that resumes need not scan this stretch again
				marked, fields = s.query.From, s.id()
			}
			err = s.write(fields, nil)
		case <-recheck.C:
			if err = s.recheckToken(); err != nil {
				s.fail(err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// writeSpan writes a span's events, and moves marked past the last.
func (s *eventWriter) writeSpan(span *client.Span, marked *uint64) error {
	for event, err := range span.Events() {
		if err := cmp.Or(s.recheckToken(), err); err != nil {
			s.fail(err)
			return err
		}
		s.query.From, *marked = event.Position+1, event.Position+1
		if err := s.write(s.id(), &event); err != nil {
			return err
		}
	}
	s.query.From = span.Next
	return nil
}

func (s *eventWriter) id() string { return fmt.Sprintf("id: %s\n", s.Client.CursorAt(s.query)) }

func (s *eventWriter) fail(cause error) {
	_ = s.write("event: problem\n", s.problemOf(cause)) // the stream ends anyway
}

// write writes one message: fields, which end in a line break, and data unless it is nil.
func (s *eventWriter) write(fields string, data any) error {
	_ = s.control.SetWriteDeadline(time.Now().Add(streamPatience)) // a server that sets none needs none
	if data != nil {
		text, err := json.Marshal(data) // it puts no line break inside
		if err != nil {
			return err
		}
		fields += "data: " + string(text) + "\n"
	}
	_, err := io.WriteString(s.w, fields+"\n")
	return err
}
