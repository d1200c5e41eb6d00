package governance

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// Transition applies a transition entry. Its set must be the one that the members voted for.
func Transition(tx rules.Txn, r *Roster, position uint64, set entry.NodeSet) (*Roster, error) {
	switch {
	case r.Next != nil:
		return nil, errors.New("a transition cannot begin before the handover of the last")
	case r.Target == nil:
		return nil, errors.New("no vote has decided on a change of nodes")
	case !r.Target.Equal(set):
		return nil, fmt.Errorf("the transition is not to the set that was voted for: set %d, of %s", r.Target.Number, list(Names(*r.Target)))
	}
	d := r.draft()
	d.Next, d.NextProposals, d.Target, d.TargetProposals, d.ChangedAt = r.Target, r.TargetProposals, nil, nil, position
	d.assignRoles()
	return d.store(tx), nil
}

// Handover applies a handover entry. The caller has checked the link's path and signatures.
func Handover(tx rules.Txn, r *Roster, position uint64, link entry.Link) (*Roster, error) {
	switch {
	case r.Next == nil:
		return nil, errors.New("a handover needs a transition before it")
	case !r.Next.Equal(link.Set) || link.Position != r.ChangedAt:
		return nil, fmt.Errorf("the handover is not for the transition to set %d at position %d", r.Next.Number, r.ChangedAt)
	}
	for _, id := range r.NextProposals {
		loadProposal(tx, id).end(tx, Applied, position, "")
	}
	d := r.draft()
	d.Current, d.Next, d.NextProposals, d.ChangedAt = *r.Next, nil, nil, position
	d.assignRoles()
	tx.Put(LinkKey(link.Set.Number), entry.MarshalCanonical(link))
	return d.store(tx), nil
}
