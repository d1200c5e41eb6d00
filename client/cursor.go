package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/entry"
)

// RuleCursor refuses a place in a feed that cannot be one of this feed's. To start there would skip events.
const RuleCursor = "cursor"

// Cursor is a reader's place in a feed, as text to store: the last position that it has handled, an "@",
// the start of the ledger's id and, for a member's feed, a "." and the member. After a recovery from a lost
// majority, a "~" and the start of the order's fingerprint follow. Last come a ":" and some roots of the history
// that the reader has read, if the client knows any. A cursor has at most 300 characters, unless Query.LongCursor is set.
type Cursor string

// CursorAt returns the cursor of a reader that has handled all that query selects before its From.
// Give it the query that was read with. One that is not pinned is taken to be of the client's latest reader that has got so far.
func (c *Client) CursorAt(query Query) Cursor {
	id := c.genesis.ID()
	cursor := fmt.Sprintf("%d@%x", max(query.From, 1)-1, id[:8]) // position 0 is the genesis, and no event
	if query.Member != "" {
		cursor += "." + query.Member
	}
	p := c.Pin(query).pin.Load()
	if p.era != "" {
		cursor += "~" + p.era
	}
	if marks := c.marksAt(p, query.From); marks != nil && query.LongCursor {
		cursor += ":" + marks.Text()
	} else if marks != nil {
		cursor += ":" + marks.Few().Text()
	}
	return Cursor(cursor)
}

// Resume returns query with its From just after a cursor. It refuses one of another ledger or feed.
// A bare position is taken as the last one handled, and names neither.
func (c *Client) Resume(query Query, cursor Cursor) (Query, error) {
	place, roots, _ := strings.Cut(string(cursor), ":")
	place, era, _ := strings.Cut(place, "~")
	number, feed, named := strings.Cut(place, "@")
	last, err := strconv.ParseUint(number, 10, 63)
	if err != nil {
		// Only its start is shown, since it may come from the wrong file, such as a key's.
		return query, errorf(Refused, "invalid", "what begins with %.20q is not a position or a cursor", cursor)
	}
	query.From = last + 1
	_, own, _ := strings.Cut(string(c.CursorAt(Query{Member: query.Member})), "@")
	own, _, _ = strings.Cut(own, "~")
	if query.pin = nil; !named {
		return c.Pin(query), nil
	} else if feed == own {
		marks, err := trail.ParseMarks(roots)
		if err != nil {
			return query, errorf(Refused, "invalid", "the cursor %.80q cannot be read: %v", cursor, err)
		}
		query.pin = newPin(c.readings.refine(pin{era: era, from: query.From, marks: marks}))
		return query, c.refuseVoid(query)
	}
	what := "ledger"
	if ledger, _, _ := strings.Cut(own, "."); strings.HasPrefix(feed, ledger) {
		what = "feed"
	}
	return query, errorf(Refused, RuleCursor, "the cursor %.80q is from another %s: this one's end in @%s", cursor, what, own)
}

// CheckStart refuses a query that begins past the ledger's end. No reader of this ledger can have got there.
// It also refuses a pinned query whose place a recovery has not kept.
func (c *Client) CheckStart(ctx context.Context, query Query) error {
	err := c.checkEnd(ctx, query) // first, since a recovery may be taken up while it waits
	return cmp.Or(c.movePin(ctx, query), err)
}

func (c *Client) checkEnd(ctx context.Context, query Query) error {
	// A stale read settles most cases, and needs no majority.
	last := c.Position()
	for _, stale := range []bool{true, false} {
		if query.From <= last+1 {
			return nil
		}
		now, err := c.Get(ctx, Read{Stale: stale, Node: query.Node})
		if err != nil {
			return err
		}
		last = now.Position
	}
	if query.From > last+1 {
		return errorf(Refused, RuleCursor, "position %d is past the end of this ledger, whose last is %d: is it from another ledger?", query.From, last)
	}
	return nil
}

// Events yields the span's writes, decoded, and opened if they are sealed. It ends after an error.
func (s *Span) Events() iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for _, e := range s.Entries {
			if entry.KindOf(e.Bytes) != entry.KindWrite {
				continue
			}
			event, err := e.Event()
			if err != nil {
				err = fmt.Errorf("position %d: %w", e.Position, err)
			}
			if event.After = s.after[e.Position]; s.open != nil && err == nil {
				event = s.open(event)
			}
			if event.markLate(s.late); !yield(event, err) || err != nil {
				return
			}
		}
	}
}
