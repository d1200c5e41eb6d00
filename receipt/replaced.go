package receipt

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
)

// unlessReplaced turns a lineage's ErrNeedsOrder into ErrVoid, if one of t's orders has replaced an order that it rests on.
// The lineages do not show which of two orders is the later, but the later lists the earlier one's nodes among those that it ends.
func (t *Trust) unlessReplaced(l Lineage, err error) error {
	if !errors.Is(err, ErrNeedsOrder) {
		return err
	}
	for _, o := range t.orders {
		var details struct {
			Ended []entry.NodeSet `json:"ended"`
		}
		if json.Unmarshal(o.Details, &details) != nil {
			continue
		}
		for _, link := range l.Links {
			if link.Fingerprint != nil && slices.ContainsFunc(details.Ended, link.Set.Equal) && !slices.ContainsFunc(t.sets, link.Set.Equal) {
				return fmt.Errorf("%w: it rests on the recovery order at position %d, which the members replaced at %v", ErrVoid, link.Position, o.Time)
			}
		}
	}
	return err
}
