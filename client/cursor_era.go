package client

import (
	"encoding/hex"
	"sync/atomic"
)

// RulePastBase refuses a place in a feed that lies among the entries which a recovery has made void. The reader has handled
// events that no longer stand, and their positions are given out anew. The error names the cursor with which to go on.
const RulePastBase = "past-base"

// Pin ties a query's From to the history as the client knows it now. If the client then takes up a recovery order whose base
// ends before the query's From, the query is refused under RulePastBase. Resume, Feed and Spans pin their queries.
func (c *Client) Pin(query Query) Query {
	if query.pin == nil {
		query.pin = newPin(era(c.verifier.Trust()))
	}
	return query
}

func newPin(era string) *atomic.Pointer[string] {
	pin := new(atomic.Pointer[string])
	pin.Store(&era)
	return pin
}

// checkEra moves a query's pin up to the present, unless a recovery since has given up entries before its From.
func (c *Client) checkEra(query Query) error {
	trust := c.verifier.Trust()
	if query.pin == nil || *query.pin.Load() == era(trust) {
		return nil
	}
	reached := ""
	for _, o := range trust.Orders() {
		switch {
		case reached != *query.pin.Load():
			fingerprint := o.Fingerprint(trust.ID())
			reached = hex.EncodeToString(fingerprint[:eraDigits/2])
		case query.From <= o.Base.Size:
			query.pin.Store(new(era(trust)))
			return nil
		default:
			return errorf(Refused, RulePastBase, "this reader has got to position %d, but the members have recovered the ledger from its first %d entries. "+
				"What it has read from position %[2]d on is void: undo that, and go on from the cursor %s",
				query.From-1, o.Base.Size, c.CursorAt(Query{From: o.Base.Size, Member: query.Member}))
		}
	}
	return errorf(Refused, RuleCursor, "the cursor is from after a recovery whose order this profile lacks: install that with 'tidewater recover install'")
}
