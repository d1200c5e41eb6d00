package consensus

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// A new node is confirmed by a commit. If a transition made the next commit need it first, neither could ever come. An honest
// leader waits for the new nodes, and a dishonest one must be made to. So such a transition follows their pledges. Those are in
// the log, so every follower judges the transition alike, under any later leader too. See journal/bugs/consensus/early-transition-halts.md.

var errUnpledged = errors.New("it begins a transition that needs new nodes, and too few of those have pledged that they are ready")

// pledgesNeeded returns how many new nodes must be ready, for the next set to have a majority without any one voter.
func pledgesNeeded(roster *governance.Roster, next *entry.NodeSet) int {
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

// validPledges returns those that new nodes of the next set have signed, one for each at most.
func validPledges(id entry.ID, roster *governance.Roster, next *entry.NodeSet, pledges []entry.Signer) (valid []entry.Signer) {
	for _, voter := range next.Voters {
		i := slices.IndexFunc(pledges, func(p entry.Signer) bool { return p.Node == voter.Name })
		if i >= 0 && !roster.Current.Has(voter.Name) && sig.Verify(voter.Key, entry.PledgeMessage(id), pledges[i].Signature) {
			valid = append(valid, pledges[i])
		}
	}
	return valid
}

// checkPledged is for a transition entry that is about to end the log.
func checkPledged(id entry.ID, log Log, transition []byte) error {
	next, err := entry.ParseTransition(transition)
	if err != nil {
		return err
	}
	var pledges []entry.Signer
	if last, ok := log.Recent(log.Size()-1, log.Size(), entry.MaxSize); ok && len(last) == 1 {
		pledges, _ = entry.ParsePledges(last[0]) // any other entry has none
	}
	if len(validPledges(id, log.Roster(), &next, pledges)) < pledgesNeeded(log.Roster(), &next) {
		return errUnpledged
	}
	return nil
}

// pledge answers each heartbeat, while this node is ready and waits to become a voter.
func (c *Core) pledge() {
	if roster := c.log.Roster(); roster.Target != nil && roster.Target.Has(c.name) && !isVoter(roster, c.name) && roster.ProvesElections() && c.counts() {
		c.send(c.following.leader, &Message{Kind: KindPledge, Signature: c.standing.key.Sign(entry.PledgeMessage(c.config.Ledger))})
	}
}

// pledgesFor returns the leader's valid pledges for a transition.
func (l *leadership) pledgesFor(id entry.ID, next *entry.NodeSet) []entry.Signer {
	var pledges []entry.Signer
	for _, p := range l.followers {
		if p.pledge != nil {
			pledges = append(pledges, entry.Signer{Node: p.name, Signature: *p.pledge})
		}
	}
	return validPledges(id, l.roster, next, pledges)
}
