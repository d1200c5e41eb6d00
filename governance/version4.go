package governance

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// ProvesElections tells whether a leader that is elected on a log with this roster must show its votes.
func (r *Roster) ProvesElections() bool { return r.Has(ProvedElections) }

// Voter finds a voter of the sets in force, of which there are two during a transition.
func (r *Roster) Voter(name string) (entry.Voter, bool) {
	voter, found := r.Current.Voter(name)
	if !found && r.Next != nil {
		return r.Next.Voter(name)
	}
	return voter, found
}

// SetsAt returns the sets that a checkpoint of this roster's log names, the older first. It refuses sets that had not begun at the
// checkpoint's size, or had been replaced by then.
func (r *Roster) SetsAt(tx rules.Txn, genesis *Genesis, c entry.Checkpoint) ([]entry.NodeSet, error) {
	// begin returns a set, and the position of the transition to it.
	begin := func(number uint64) (link entry.Link, found bool) {
		switch {
		case number == 0:
			return entry.Link{Set: genesis.FirstSet()}, true
		case r.Next != nil && number == r.Next.Number:
			return entry.Link{Set: *r.Next, Position: r.ChangedAt}, true
		}
		link, err := DecodeLink(tx.Get(LinkKey(number)))
		return link, err == nil
	}
	newest, found := begin(c.Set)
	sets := []entry.NodeSet{newest.Set}
	if found && c.Joint {
		newest, found = begin(c.Set + 1)
		sets = append(sets, newest.Set)
	}
	if later, replaced := begin(newest.Set.Number + 1); !found || c.Size <= newest.Position || replaced && c.Size > later.Position {
		return nil, fmt.Errorf("it names node sets that were not in force at size %d", c.Size)
	}
	return sets, nil
}
