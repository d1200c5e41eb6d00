package governance

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// NextSets returns the sets that a transition may begin to now, the best first. The first is the target.
//
// The target may wait for ever for a joiner, and the node of a member that has left must not wait with
// it. So while such a node is a voter, the present set without it follows, and then that set with the
// joiners that are ready. Either must be a set that the members could have voted for. From version 4 of apply
// it must also bear a dishonest member if the target does, or the leader could choose a set in which it can fork the ledger.
func (r *Roster) NextSets(ready func(joiner string) bool) []entry.NodeSet {
	if r.Target == nil || r.Next != nil {
		return nil
	}
	sets := []entry.NodeSet{*r.Target}
	staying := slices.DeleteFunc(slices.Clone(r.Current.Voters), func(v entry.Voter) bool { return r.member(v.Owner).Left })
	if !r.Has(SafeSteps) || len(staying) == len(r.Current.Voters) {
		return sets
	}
	joined := slices.DeleteFunc(slices.Clone(r.Target.Voters), func(v entry.Voter) bool { return r.Current.Has(v.Name) || !ready(v.Name) })
	joined = append(joined, staying...)
	sortVoters(joined)
	for _, voters := range [][]entry.Voter{staying, joined} {
		set := entry.NodeSet{Number: r.Target.Number, Voters: voters}
		weaker := r.Weakness(*r.Target) == "" && !BearsDishonestMember(set)
		if r.checkSet(set) == nil && !weaker && !slices.ContainsFunc(sets, set.Equal) {
			sets = append(sets, set)
		}
	}
	return sets
}

// Transition applies a transition entry. Its set must be one of NextSets.
func Transition(tx rules.Txn, r *Roster, position uint64, set entry.NodeSet) (*Roster, error) {
	switch {
	case r.Next != nil:
		return nil, errors.New("a transition cannot begin before the handover of the last")
	case r.Target == nil:
		return nil, errors.New("no vote has decided on a change of nodes")
	}
	next, allowed := find(r.NextSets(set.Has), set.Equal)
	if !allowed {
		return nil, fmt.Errorf("the transition is not to the set that was voted for: set %d, of %s", r.Target.Number, list(Names(*r.Target)))
	}
	d := r.draft()
	d.Next, d.NextProposals, d.Target, d.TargetProposals, d.ChangedAt = &next, nil, nil, nil, position
	if !next.Equal(*r.Target) {
		d.Target = &entry.NodeSet{Number: next.Number + 1, Voters: r.Target.Voters}
	}
	for _, id := range r.TargetProposals {
		if d.Target != nil && loadProposal(tx, id).Action.Nodes.undoneIn(next) {
			d.TargetProposals = append(d.TargetProposals, id)
		} else {
			d.NextProposals = append(d.NextProposals, id)
		}
	}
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
		p := loadProposal(tx, id)
		p.end(tx, Applied, position, p.Reason)
	}
	d := r.draft()
	d.Current, d.Next, d.NextProposals, d.ChangedAt = *r.Next, nil, nil, position
	d.assignRoles()
	tx.Put(LinkKey(link.Set.Number), entry.MarshalCanonical(link))
	return d.store(tx), nil
}
