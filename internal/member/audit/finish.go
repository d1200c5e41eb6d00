package audit

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
)

// inLineage holds the lineage, on which the certificate rests, to the changes that were voted for.
func (r *replay) inLineage(position uint64, set entry.NodeSet) error {
	links := r.Anchor.Lineage.Links
	if i := set.Number - 1; i < uint64(len(links)) && links[i].Order != nil && position < links[i].Position {
		return nil // The order took its place. Had it been finished, apply would refuse that order's number.
	}
	if set.Number == 0 || set.Number > uint64(len(links)) || links[set.Number-1].Position != position || !links[set.Number-1].Set.Equal(set) {
		return fmt.Errorf("the transition to set %d is not in the lineage of the export's certificate", set.Number)
	}
	return nil
}

// lacks tells whether a position lies in an export's gap, or before the packs begin.
func (e *Export) lacks(position uint64) bool {
	return e.tiles.gaps.has(position) || e.packs != nil && position < e.packs.first
}

// finish ties the replayed entries to the certificate, and to every other checkpoint in sight.
func (r *replay) finish(anchor *receipt.Anchor) error {
	c, roster := r.Anchor.Certificate, r.machine.Roster()
	var err error
	switch {
	case r.tree.Root() != c.Root:
		return &Fault{c.Size - 1, 0, c.Size - 1, errors.New("the entries are a valid ledger, but not the one that is certified")}
	case r.rooted != c.Size:
		err = errors.New("the checkpoint does not end with a root entry")
	case len(r.tiles.gaps) > 0: // the votes are out of reach
	case c.Set != roster.Current.Number || c.Joint != (roster.Next != nil):
		err = errors.New("the certificate is not by the node sets that the ledger's votes put in charge")
	}
	if err != nil {
		return faultAt(c.Size-1, err)
	}
	if r.damage != nil {
		return fmt.Errorf("the entries are intact, but the hash tiles are not: %w", r.damage)
	}
	for _, link := range append(r.handover, r.Anchor.Lineage.Links...) {
		if link.Order != nil {
			if err := r.recountOrder(link); err != nil {
				return faultAt(link.Position, err)
			}
		} else if size := link.Certificate.Size; size <= c.Size && !r.lacks(size-1) {
			if err := r.Holds(link.Certificate.Checkpoint); err != nil {
				return fmt.Errorf("the link to set %d: %w", link.Set.Number, err)
			}
		}
	}
	if anchor != nil {
		if err := r.Holds(anchor.Certificate.Checkpoint); err != nil {
			return fmt.Errorf("the anchor: %w", err)
		}
	}
	return nil
}
