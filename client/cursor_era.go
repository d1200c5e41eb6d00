package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// RulePastBase refuses a place in a feed that lies, or may lie, among the entries which a recovery has made void. The reader must
// undo what it has handled there, since those positions are given out anew. The error names the cursor with which to go on.
const RulePastBase = "past-base"

// Pin ties a query's From to the history as the client knows it now. If the client then takes up a recovery order that has not
// surely kept all before the query's From, the query is refused under RulePastBase. Resume, Feed and Spans pin their queries.
func (c *Client) Pin(query Query) Query {
	if query.pin == nil {
		query.pin = newPin(era(c.Order()))
	}
	return query
}

// Lagging returns the query of a reader that is handed events before it has handled the earlier ones. unhandled gives the first
// position that it has not handled. The cursor that a refusal under RulePastBase names then skips nothing from there on.
func (q Query) Lagging(unhandled func() uint64) Query {
	q.unhandled = &unhandled
	return q
}

func newPin(era string) *atomic.Pointer[string] {
	pin := new(atomic.Pointer[string])
	pin.Store(&era)
	return pin
}

// movePin moves a query's pin up to the present, once it is shown that all before its From still stands.
func (c *Client) movePin(ctx context.Context, query Query) error {
	order := c.Order()
	if query.pin == nil || *query.pin.Load() == era(order) {
		return nil
	}
	unproved, err := c.judgePlace(ctx, query, order)
	if err == nil && unproved.Size > 0 {
		err = c.checkNoFork(ctx, query, unproved)
	}
	if err == nil {
		query.pin.Store(new(era(order)))
	}
	return err
}

// judgePlace refuses a pinned query that the orders do not show to stand. It asks no node. It returns the checkpoint under
// which the reader read, if the orders cannot tell on which side of a fork that lies.
func (c *Client) judgePlace(ctx context.Context, query Query, order *receipt.Trust) (unproved merkle.Prefix, err error) {
	present, pinned := installed.EraOf(order), *query.pin.Load()
	if pinned == present.Name() {
		return unproved, nil
	}
	then, follows := present.Back(pinned)
	if !follows {
		then, err = onDisk(ctx, c.disk, func() (installed.Era, error) { return installed.Replaced(c.profile.Dir, c.genesis, pinned) })
		if hasRule(err, ruleProfile) {
			return unproved, err
		} else if err != nil {
			return unproved, errorf(Refused, RuleCursor, "the cursor is from after a recovery whose order this profile lacks (%v). If that order is the newest, install it with "+
				"'tidewater recover install'. If the installed order has replaced it, what was read since is void, and a profile that has had both orders says from where", err)
		}
	}
	seen, err := c.seen(ctx, pinned)
	if err != nil {
		return unproved, err
	}
	switch standing, kept := present.Judge(installed.Place{Era: then, Size: query.From, Seen: seen}); {
	case standing == receipt.Stands:
		if follows && query.From > 1 && query.From <= seen.Size {
			if certified := present[len(then)].Base.Checkpoints[0]; seen.Size <= certified.Size && seen != certified {
				unproved = seen
			}
		}
		return unproved, nil
	case follows && kept == present[len(then)].Base.Size:
		return unproved, c.errPastBase(query, kept, fmt.Sprintf("its first %d entries", kept), "is void")
	default:
		return unproved, c.errPastBase(query, kept, fmt.Sprintf("a log that is known to share only its first %d entries with the reader's", kept), maybeVoid)
	}
}

const maybeVoid = "may be void, and what is not will come again"

// checkNoFork refuses a query if the present history lacks the checkpoint under which its reader read.
func (c *Client) checkNoFork(ctx context.Context, query Query, seen merkle.Prefix) error {
	lacks, err := c.historyLacks(ctx, seen)
	if lacks {
		return c.errPastBase(query, 1, "the other side of a fork", maybeVoid)
	}
	return err
}

// historyLacks tells whether a node proves that the present history has another root at a checkpoint's size.
func (c *Client) historyLacks(ctx context.Context, seen merkle.Prefix) (bool, error) {
	r, err := c.Receipt(ctx, seen.Size-1)
	if isLost(err) { // No proof will ever come, and a reader has yet to cross that loss or stands at its end.
		return false, nil
	} else if err != nil {
		return false, err
	}
	return merkle.RootThrough(merkle.LeafHash(r.Entry), r.Position, r.Certificate.Size, r.Path) != seen.Root, nil
}

func (c *Client) errPastBase(query Query, kept uint64, base, verdict string) error {
	from := kept
	if query.unhandled != nil {
		from = min(from, (*query.unhandled)())
	}
	return errorf(Refused, RulePastBase, "this reader has got to position %d, but the members have recovered the ledger from %s. "+
		"What it has read from position %d on %s: undo that, and go on from the cursor %s",
		query.From-1, base, kept, verdict, c.CursorAt(Query{From: from, Member: query.Member}))
}
