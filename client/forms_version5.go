package client

import (
	"context"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// fitVersion takes an honour's payees, or an acceptance's outcome, away from an event if the ledger has yet to vote in version 6.
// It does the same if the event was filed in that form, since a repeat must find its instruction.
func (s actionSaver) fitVersion(ctx context.Context, e *trade.Event) error {
	needed := e.Feature()
	if len(e.Payees) == 0 && e.Outcome == 0 || s.ledger.Genesis().Roster().Has(needed) {
		return nil
	}
	older := *e
	older.Payees, older.Outcome = nil, 0
	rows, err := s.ledger.Get(ctx, Read{}, governance.RosterKey, s.filedKey(older))
	if err != nil {
		return err
	}
	roster, err := governance.DecodeRoster(rows.Values[0])
	if err == nil && (!roster.Has(needed) || rows.Values[1] != nil) {
		*e = older
	}
	return badRow(err)
}
