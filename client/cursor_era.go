package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// RulePastBase refuses a place in a feed that lies, or may lie, among the entries which a recovery has made void. The reader must
// undo what it has handled there, since those positions are given out anew. The error names the cursor with which to go on.
const RulePastBase = "past-base"

// Pin ties a query's From to the history as the client knows it now. If the client then takes up a recovery order that has not
// surely kept all before the query's From, the query is refused under RulePastBase. Resume, Feed and Spans pin their queries.
// The copies of a pinned query share a record of what they have read, so each reader needs its own.
func (c *Client) Pin(query Query) Query {
	if query.pin == nil {
		query.pin = newPin(c.readings.at(era(c.Order()), query.From))
	}
	return query
}

// Lagging returns the query of a reader that is handed events before it has handled the earlier ones. unhandled gives the first
// position that it has not handled. The cursor that a refusal under RulePastBase names then skips nothing from there on.
func (q Query) Lagging(unhandled func() uint64) Query {
	q.unhandled = &unhandled
	return q
}

// Handed returns the query of a reader that has also been handed all before the From of another, which Resume has returned.
// It then takes pages only of the history that both have read.
func (q Query) Handed(reached Query) Query {
	if reached.pin != nil {
		q.beside = reached.pin.Load()
	}
	return q
}

func newPin(p pin) *atomic.Pointer[pin] {
	shared := new(atomic.Pointer[pin])
	shared.Store(&p)
	return shared
}

// movePin moves a query's pin up to the present, once it is shown that all before its From still stands.
func (c *Client) movePin(ctx context.Context, query Query) error {
	order := c.Order()
	if query.pin == nil || query.pin.Load().era == era(order) {
		return nil
	}
	verdict, err := c.judgePlace(ctx, query, order)
	if err == nil {
		err = c.checkKept(ctx, query, verdict)
	}
	if err == nil {
		query.pin.Store(&pin{era: era(order), from: query.From, marks: verdict.marks})
	}
	return err
}

// refuseVoid refuses a pinned query that the orders do not show to stand. It takes a node to say how much the reader must undo.
// If none answers soon, the refusal is left to the query's first call.
func (c *Client) refuseVoid(query Query) error {
	verdict, err := c.judgePlace(c.life, query, c.Order())
	if err != nil || verdict.stands {
		return err
	}
	ctx, cancel := context.WithTimeout(c.life, forkPatience)
	defer cancel()
	if err := c.checkKept(ctx, query, verdict); hasRule(err, RulePastBase) {
		return err
	}
	return nil
}

// placeVerdict is what the orders say of a reader's place. They know only of the forks that they name.
type placeVerdict struct {
	stands bool
	kept   uint64     // how many of the reader's entries the base has
	base   entry.Base // of the order that ended the reader's era; zero if that era has been replaced
	// trail has the checkpoints under which the reader read. It is empty if no fork needs to be sought, or none can be.
	trail trail.Trail
	// marks are the reader's own. They settle what the orders and the profile's trail can only suggest.
	marks trail.Trail
}

// judgePlace compares a pinned query with the orders. It asks no node.
func (c *Client) judgePlace(ctx context.Context, query Query, order *receipt.Trust) (v placeVerdict, err error) {
	present, pinned := installed.EraOf(order), query.pin.Load().era
	if pinned == present.Name() {
		return placeVerdict{stands: true}, nil
	}
	then, follows := present.Back(pinned)
	if !follows {
		then, err = onDisk(ctx, c.disk, func() (installed.Era, error) { return installed.Replaced(c.profile.Dir, c.genesis, pinned) })
		if hasRule(err, ruleProfile) {
			return v, err
		} else if err != nil {
			return v, errorf(Refused, RuleCursor, "the cursor is from after a recovery whose order this profile lacks (%v). If that order is the newest, install it with "+
				"'tidewater recover install'. If the installed order has replaced it, what was read since is void, and a profile that has had both orders says from where", err)
		}
	}
	v.marks = c.marksAt(query.pin.Load(), query.From)
	seen, err := c.trailOf(ctx, pinned)
	if err != nil {
		return v, err
	}
	standing, kept := present.Judge(installed.Place{Era: then, Size: query.From, Seen: seen.Newest()})
	if shared := present.BeforeFork(then, query.From); shared < query.From { // The profile's roots need not be those of this reader's side.
		standing, kept, v.marks = receipt.CannotTell, min(kept, shared), v.marks.UpTo(shared)
	}
	if v.stands, v.kept = standing == receipt.Stands, kept; follows {
		v.base = present[len(then)].Base
		if query.From > 1 && query.From <= seen.Newest().Size { // Otherwise another profile has done the reading.
			v.trail = seen
		}
	}
	return v, nil
}

const maybeVoid = "may be void, and what is not will come again"

// checkKept refuses a query whose reader may have handled entries that the present history lacks. An order may not know that
// the history had forked, so the reader keeps only what lies under a checkpoint of its own that is shown to be kept.
func (c *Client) checkKept(ctx context.Context, query Query, v placeVerdict) error {
	if v.marks != nil {
		v.trail = v.marks
	}
	proved, forked, err := c.newestKept(ctx, v)
	if v.marks != nil {
		v.stands, v.kept = proved >= query.From, proved
	}
	switch {
	case err != nil:
		return err
	case forked && proved < query.From:
		return c.errPastBase(query, min(proved, v.kept), "the other side of a fork", maybeVoid)
	case v.stands:
		return nil
	}
	if len(v.trail) > 0 {
		v.kept = min(v.kept, proved)
	}
	if v.kept == v.base.Size {
		return c.errPastBase(query, v.kept, fmt.Sprintf("its first %d entries", v.kept), "is void")
	}
	return c.errPastBase(query, v.kept, fmt.Sprintf("a log that is known to share only its first %d entries with the reader's", v.kept), maybeVoid)
}

// newestKept returns the size of the trail's newest checkpoint that the order lists or a node proves, or else that of the
// genesis. It also tells whether the certified part of the base has another root than a later checkpoint.
func (c *Client) newestKept(ctx context.Context, v placeVerdict) (size uint64, forked bool, err error) {
	for _, seen := range slices.Backward(v.trail) {
		if trail.Trail(v.base.Checkpoints).Has(seen) {
			return seen.Size, forked, nil
		} else if seen.Size > cmp.Or(v.base.Size, installed.Position(c.Order())) || seen.Size <= 1 {
			continue
		}
		if lacks, err := c.historyLacks(ctx, seen); !lacks {
			return seen.Size, forked, err
		}
		forked = forked || v.base.Size > 0 && seen.Size <= v.base.Certified() // An era that was replaced has no base.
	}
	return 1, forked, nil
}

// historyLacks tells whether a node proves that the present history has another root at a checkpoint's size.
func (c *Client) historyLacks(ctx context.Context, seen merkle.Prefix) (bool, error) {
	marks, _, err := c.proveMarks(ctx, c.options.Node, seen.Size)
	if isLost(err) { // No proof will ever come, and a reader has yet to cross that loss or stands at its end.
		return false, nil
	}
	return err == nil && !marks.Has(seen), err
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
