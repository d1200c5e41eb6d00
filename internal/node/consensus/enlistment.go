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
//
// The log cannot show that a node has been wiped since it enlisted. So a voter also listens to the new nodes itself, and declines a
// transition that they are not ready for. It does so only while the other voters can go on without the leader and its transition, so
// that declining never halts the ledger. See journal/bugs/consensus/lead4-old-enlistments-halt-ledger.md.

var (
	errUnenlisted = errors.New("it begins a transition that needs new nodes, and too few of those have signed that they are ready")
	errNotReady   = errors.New("it begins a transition that needs new nodes, and too few of those have lately told this node that their disks are sound")
)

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

// declinesTransition is for a valid transition entry that has no certificate.
func (c *Core) declinesTransition(transition []byte) bool {
	next, _ := entry.ParseTransition(transition)
	roster := c.log.Roster()
	return roster.Current.Has(c.name) && !enoughNewNodes(roster, &next, c.peers.latelySound) && c.canDropTransition()
}

// enoughNewNodes tells whether as many new nodes pass as a transition needs enlistments.
func enoughNewNodes(roster *governance.Roster, next *entry.NodeSet, passes func(name string) bool) bool {
	lacking := enlistmentsNeeded(roster, next)
	for _, voter := range next.Voters {
		if !roster.Current.Has(voter.Name) && passes(voter.Name) {
			lacking--
		}
	}
	return lacking <= 0
}

// canDropTransition tells whether the leader alone holds its transition, and the other voters could elect one of themselves.
// If a second voter holds it, so does an honest one. If they need the leader, a dishonest one could halt the ledger by leaving.
func (c *Core) canDropTransition() bool {
	set := &c.log.Roster().Current
	answers := func(name string) bool { return name != c.following.leader && c.peers.hasAnswered(c.peers.link(name)) }
	if slices.ContainsFunc(set.Voters, func(v entry.Voter) bool { return answers(v.Name) && !c.peers.link(v.Name).settled }) {
		return false
	}
	justStarted := c.clock.now < c.timing.ElectionTimeout // the answers may be on their way
	return justStarted || majority(set, func(name string) bool { return name == c.name || answers(name) && c.peers.latelySound(name) })
}

// settled tells whether the log holds no change of nodes that has yet to commit.
func (c *Core) settled() bool {
	roster := c.log.Roster()
	return roster.Next == nil && c.commit >= roster.ChangedAt
}

// hasWitness tells whether a follower reaches the new nodes, so that it will take the transition. The others then take it too.
func (c *Core) hasWitness(next *entry.NodeSet) bool {
	roster := c.log.Roster()
	return enlistmentsNeeded(roster, next) == 0 || slices.ContainsFunc(c.leading.followers, func(p *progress) bool {
		return roster.Current.Has(p.name) && c.up(p) && enoughNewNodes(roster, next, func(name string) bool { return !slices.Contains(p.unreached, name) })
	})
}

// enlist answers each heartbeat, while this node is ready and waits to become a voter. Every voter hears it, since
// its last pong may be from before it was ready.
func (c *Core) enlist() {
	if roster := c.log.Roster(); roster.Target != nil && roster.Target.Has(c.name) && !isVoter(roster, c.name) && roster.ProvesElections() && c.counts() {
		signature := c.standing.key.Sign(entry.EnlistmentMessage(c.config.Ledger))
		for name := range c.otherVoters() {
			c.send(name, &Message{Kind: KindEnlistment, Signature: signature})
		}
	}
}

func (c *Core) onEnlistment(from string, m *Message) {
	c.peers.heardDisk(from, true)
	if c.leading != nil && c.leading.byName[from] != nil {
		c.leading.byName[from].enlistment = &m.Signature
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
