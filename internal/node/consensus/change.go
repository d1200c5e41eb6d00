package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
)

// beginTransition appends the transition entry for a target that the members have voted for, once
// nothing stands in its way. From that entry on, both sets must agree to everything.
func (c *Core) beginTransition() {
	l, roster := c.leading, c.log.Roster()
	if roster.Next != nil {
		return
	}
	if l.waiting = ""; roster.Target == nil || l.passing != nil {
		return
	}
	// Without a certificate of its own term, the leader's change could race one by an earlier leader.
	settled := max(roster.DecidedAt, roster.ChangedAt) + 1
	if !c.established() || c.commit < settled {
		l.waiting = "the deciding vote, and any earlier change, to commit"
		return
	}
	ready := func(name string) bool {
		if !roster.Admits(c.releaseOf(name)) { // the links to a node that has just been shut out are open a moment longer
			return false
		}
		p := l.byName[name]
		return name == c.name || p != nil && p.confirmed && p.match >= settled && c.up(p) && c.keepsPace(p)
	}
	// The target comes first. The other sets only let the node of a member that has left go sooner.
	for _, next := range roster.NextSets(ready) {
		obstacle := c.obstacle(&next, ready)
		if obstacle == "" {
			obstacle = c.awaitTrailers(&next)
		}
		if obstacle == "" {
			l.waiting = ""
			if enlistmentsNeeded(roster, &next) > 0 {
				c.appendOwn(entry.Enlistments(l.enlistmentsFor(c.config.Ledger, &next)))
			}
			c.eventf("beginning the transition to node set %d at position %d", next.Number, c.log.Size())
			c.appendOwn(entry.Transition(next))
			return
		}
		l.waiting = cmp.Or(l.waiting, obstacle)
	}
}

// obstacle says what the transition to a set waits for, or "".
func (c *Core) obstacle(next *entry.NodeSet, ready func(name string) bool) string {
	roster := c.log.Roster()
	var late []string
	for _, voter := range next.Voters {
		if !roster.Current.Has(voter.Name) && !ready(voter.Name) {
			late = append(late, voter.Name)
		}
	}
	if len(late) > 0 {
		return strings.Join(late, ", ") + " to start and catch up"
	}
	if len(c.leading.enlistmentsFor(c.config.Ledger, next)) < enlistmentsNeeded(roster, next) {
		return "the new nodes to sign that they are ready"
	}
	// Otherwise replacing nodes one by one could lose old entries.
	whole := func(name string) bool {
		if name == c.name {
			return ready(name) && c.log.Whole()
		}
		return ready(name) && c.leading.byName[name].whole
	}
	if !majority(next, whole) {
		return "a majority of the new set to be up and hold the whole history"
	}
	// This node's own links show nothing of theirs. A firewall may admit only the present nodes.
	cut := slices.DeleteFunc(governance.Names(*next), func(name string) bool {
		if name == c.name {
			return ready(name) && couldLead(c.unreached(), &roster.Current, next)
		}
		return ready(name) && couldLead(c.leading.byName[name].unreached, &roster.Current, next)
	})
	if len(next.Voters)-len(cut) < next.Majority() {
		return strings.Join(cut, ", ") + " to reach a majority of the old set and of the new"
	}
	if !c.hasWitness(next) {
		return "a voter other than the leader to reach the new nodes"
	}
	return ""
}

// unreached returns the present and future voters that do not answer this node.
func (c *Core) unreached() (names []string) {
	roster := c.log.Roster()
	for _, set := range []*entry.NodeSet{&roster.Current, roster.Next, roster.Target} {
		if set == nil {
			continue
		}
		for _, v := range set.Voters {
			if v.Name != c.name && (!c.peers.inTouch(v.Name) || !c.peers.hasAnswered(c.peers.link(v.Name))) && !slices.Contains(names, v.Name) {
				names = append(names, v.Name)
			}
		}
	}
	return names
}

// couldLead tells whether a node could be elected during a transition, though it does not reach the given ones.
func couldLead(unreached []string, old, next *entry.NodeSet) bool {
	reached := func(name string) bool { return !slices.Contains(unreached, name) }
	return majority(old, reached) && majority(next, reached)
}

// transitionCertified tells whether the log ends in a transition that both sets have signed.
func (c *Core) transitionCertified() bool {
	roster := c.log.Roster()
	unsigned := c.certificate == nil || c.certificate.Size <= roster.ChangedAt
	return roster.Next != nil && !unsigned
}

// finishTransition acts once both sets have certified the transition entry. From then on no leader
// can be elected without it, so the old set can never again commit alone.
func (c *Core) finishTransition() {
	l, roster := c.leading, c.log.Roster()
	if roster.Next == nil {
		return
	}
	if !c.transitionCertified() {
		l.waiting = "majorities of both sets to sign the transition"
		return
	}
	if !roster.Next.Has(c.name) {
		l.waiting = "a node of the new set to take the lead"
		return
	}
	if c.tailFull() {
		l.waiting = "the entries that the leader has inherited to commit"
		return
	}
	path, err := merkle.ProveInclusion(c.log, roster.ChangedAt, c.certificate.Size)
	if err != nil {
		l.waiting = fmt.Sprintf("the leader to repair its tree: %v", err)
		return
	}
	l.waiting = ""
	c.eventf("handing over to node set %d at position %d", roster.Next.Number, c.log.Size())
	c.appendOwn(entry.Handover(entry.Link{Position: roster.ChangedAt, Set: *roster.Next, Path: path, Certificate: c.certificate}))
}
