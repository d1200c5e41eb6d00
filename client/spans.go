package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"tidewater.example/tidewater/client/internal/network"
)

// Spans is Feed a span at a time, for a reader that stores its place after each. Span.Next moves on
// also through stretches of the ledger in which the query selects nothing. A member's feed needs a majority to begin.
func (c *Client) Spans(ctx context.Context, query Query) iter.Seq2[*Span, error] {
	return func(yield func(*Span, error) bool) {
		unpinned := query.pin == nil
		query, avoid := c.Pin(query), ""
		// CursorAt cannot tell readers apart whose queries are not pinned, so those keep to the history of the client's other readers.
		// The mark that a node must prove stays the same until a page comes, so that one which lags can reach it.
		keepInStep := func() {
			if unpinned {
				query.beside = c.readings.furthest(era(c.Order()))
			}
		}
		keepInStep()
		query.Wait = cmp.Or(query.Wait, time.Second)
		for begun := false; ; {
			var span *Span
			err := c.CheckStart(ctx, query)
			if err == nil && !begun {
				err = c.awaitSuccessions(ctx, query)
				begun = err == nil
			}
			if err == nil {
				span, err = c.entries(ctx, query, avoid)
			}
			if err == nil {
				keepInStep()
			}
			switch {
			case err != nil:
				if ResultOf(err) == Refused || isLost(err) || hasRule(err, RuleUnstored) || hasRule(err, RuleOldSeeds) || ctx.Err() != nil || !c.sleep(network.LongestPause, ctx.Done()) {
					yield(nil, err)
					return
				}
			case span.Next == query.From:
				avoid = span.Node // a quiet node may be one that is cut off
			case !yield(span, nil):
				return
			default:
				query.From = span.Next
			}
		}
	}
}
