package node

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
)

// checkOrders refuses stores that hold history which an installed recovery order has given up. Entries are held to the
// orders as they arrive, but these may have arrived before the order did.
func (s *session) checkOrders() error {
	for _, o := range s.register.Installed().Orders() {
		if void, err := s.partsFrom(o); err != nil {
			return fmt.Errorf("comparing the ledger with the recovery order at position %d: %w", o.Base.Size, err)
		} else if void {
			return fmt.Errorf("%s holds history that the recovery order at position %d has made void, or had no room to list. Move that folder aside, and keep it as evidence. "+
				"The node then gets the ledger from the others", s.home.DataDir, o.Base.Size)
		}
	}
	return nil
}

func (s *session) partsFrom(o *entry.Order) (bool, error) {
	trust, log, at := s.register.Installed(), s.data.Ledger, o.Base.Size
	switch {
	case s.data.State.Size() > at: // The entry itself may be in a bucket, or lost.
		view := s.data.State.View()
		defer view.Release()
		links, err := view.Roster().Links(view.Get)
		return !slices.ContainsFunc(links, func(link entry.Link) bool {
			return link.Fingerprint != nil && *link.Fingerprint == o.Fingerprint(trust.ID())
		}), err
	case log.Size() > at:
		stored, err := log.Entry(at)
		return err == nil && errors.Is(trust.CheckUnit(at, [][]byte{stored}), receipt.ErrVoid), err
	case log.Certificate() == nil:
		return false, nil
	}
	committed := log.Certificate().Checkpoint
	committed.Set, committed.Joint = o.Set.Number-1, false // Whoever signed it, that was before this order.
	return trust.Standing(committed, 0, nil) == receipt.IsVoid || o.Base.IsPastList(committed.Size), nil
}
