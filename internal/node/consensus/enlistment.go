package consensus

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// A new node is confirmed by a commit. If a transition made the next commit need it first, neither could ever come. An honest
// leader waits for the new nodes, and a dishonest one must be made to. So such a transition follows their enlistments. Those are in
// the log, so every follower judges the transition alike, under any later leader too. See journal/bugs/consensus/early-transition-halts.md.

var errUnenlisted = errors.New("it begins a transition that needs new nodes, and too few of those have signed that they are ready")

// enlistmentsNeeded returns how many new nodes must be ready, for the next set to have a majority without any one voter.
func enlistmentsNeeded(roster *governance.Roster, next *entry.NodeSet) int {
	if !roster.ProvesElections() || !governance.BearsDishonestMember(roster.Current) || !governance.BearsDishonestMember(*next) {
		return 0
	}
	needed := min(next.Majority()+1, len(next.Voters))
	for _, voter := range next.Voters {
		if roster.Current.Has(voter.Name) {
			needed--
		}
	}
	return max(needed, 0)
}

// validEnlistments returns those that new nodes of the next set have signed, one for each at most.
func validEnlistments(id entry.ID, roster *governance.Roster, next *entry.NodeSet, enlistments []entry.Signer) (valid []entry.Signer) {
	for _, voter := range next.Voters {
		i := slices.IndexFunc(enlistments, func(p entry.Signer) bool { return p.Node == voter.Name })
		if i >= 0 && !roster.Current.Has(voter.Name) && sig.Verify(voter.Key, entry.EnlistmentMessage(id), enlistments[i].Signature) {
			valid = append(valid, enlistments[i])
		}
	}
	return valid
}

// checkEnlisted is for a transition entry that is about to end the log.
func checkEnlisted(id entry.ID, log Log, transition []byte) error {
	next, err := entry.ParseTransition(transition)
	if err != nil {
		return err
	}
	var enlistments []entry.Signer
	if last, ok := log.Recent(log.Size()-1, log.Size(), entry.MaxSize); ok && len(last) == 1 {
		enlistments, _ = entry.ParseEnlistments(last[0]) // any other entry has none
	}
	if len(validEnlistments(id, log.Roster(), &next, enlistments)) < enlistmentsNeeded(log.Roster(), &next) {
		return errUnenlisted
	}
	return nil
}

// enlist answers each heartbeat, while this node is ready and waits to become a voter.
func (c *Core) enlist() {
	if roster := c.log.Roster(); roster.Target != nil && roster.Target.Has(c.name) && !isVoter(roster, c.name) && roster.ProvesElections() && c.counts() {
		c.send(c.following.leader, &Message{Kind: KindEnlistment, Signature: c.standing.key.Sign(entry.EnlistmentMessage(c.config.Ledger))})
	}
}

// enlistmentsFor returns the leader's valid enlistments for a transition.
func (l *leadership) enlistmentsFor(id entry.ID, next *entry.NodeSet) []entry.Signer {
	var enlistments []entry.Signer
	for _, p := range l.followers {
		if p.enlistment != nil {
			enlistments = append(enlistments, entry.Signer{Node: p.name, Signature: *p.enlistment})
		}
	}
	return validEnlistments(id, l.roster, next, enlistments)
}
