package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/rules"
)

// RuleHistoryHeld names the guard's answer to a vote that would give up history which a node still holds.
const RuleHistoryHeld = "history-held"

// limitsNodes tells whether a proposal can leave a running node unable to take part.
func (p *Proposal) limitsNodes() bool {
	return len(p.Action.Code.Drop)+len(p.Action.Platforms.Drop) > 0 || p.Action.Code.ApplyVersion != 0
}

// guarded tells whether the harm that a proposal can do depends on the nodes, of which apply knows little.
func (p *Proposal) guarded() bool {
	return p.State == governance.Open && (p.limitsNodes() || !p.Action.Nodes.IsZero() || len(p.Action.Members.Remove) > 0 || len(p.Action.Lost) > 0)
}

func (p *Proposal) addsRelease() bool {
	return p.State == governance.Open && len(p.Action.Code.Accept) > 0
}

// guard judges an open proposal as if it passed now.
func (c *Client) guard(ctx context.Context, p *Proposal) (Progress, error) {
	if !p.guarded() && !p.addsRelease() {
		return Progress{}, nil
	}
	// Any node may hold the only copy of some history. Otherwise one that nobody hears is awaited only if its answer could decide.
	patient := p.limitsNodes() || len(p.Action.Lost) > 0
	status, err := c.status(ctx, patient)
	if err == nil && !patient && p.newSetNeeds(status, func(n NodeStatus) bool { return n.Unheard || p.shutsOut(n) }) {
		status, err = c.status(ctx, true)
	}
	if err != nil {
		return Progress{}, err
	}
	return p.risks(status), nil
}

// silent returns the nodes that have not answered, but for retired ones that are off: most of those never return.
func silent(status *Status) (names []string) {
	for _, n := range status.Nodes {
		if n.Unheard || !n.Up && n.Role != string(governance.Retired) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (p *Proposal) risks(status *Status) (risks Progress) {
	if p.after == nil {
		// The obstacle may be gone when the vote arrives, and the proposal would then pass unjudged.
		if p.limitsNodes() || len(p.Action.Lost) > 0 {
			risks.objectTo(p.obstacle)
		}
		return risks
	}
	if p.guarded() {
		risks.objectTo(p.roster.CheckStep(p.after))
		p.judgeNodes(&risks, status.Nodes)
		p.judgeMajorities(&risks, status)
		p.judgeHistory(&risks, status)
	}
	p.judgeKeepers(&risks, status.Nodes)
	return risks
}

// object records the first reason not to vote yes.
func (r *Progress) object(rule, format string, args ...any) {
	if r.Halts = r.Halts || rule == RuleWouldHalt; r.Objection == "" {
		r.rule, r.Objection = rule, fmt.Sprintf(format, args...)
	}
}

func (r *Progress) objectTo(err error) {
	if denial, ok := errors.AsType[*rules.Denial](err); ok {
		r.object(denial.Rule, "%s", denial.Reason)
	}
}

func (r *Progress) caution(text string, nodes []string) {
	if len(nodes) > 0 {
		r.Cautions = append(r.Cautions, text+": "+strings.Join(nodes, ", "))
	}
}

// release returns what a node that answers runs. One that does not say which apply it supports has version 1.
func (n *NodeStatus) release() governance.Release {
	return governance.Release{Code: n.Code, Platform: n.Platform, Supports: max(1, n.Supports)}
}

// shutsOut tells whether a node that answers could take no part once the proposal has passed, whether
// by this proposal or by an earlier one.
func (p *Proposal) shutsOut(n NodeStatus) bool { return n.Up && !p.after.Admits(n.release()) }

func (p *Proposal) judgeNodes(risks *Progress, nodes []NodeStatus) {
	var down, unconfirmed, stranded, expelled []string
	for _, n := range nodes {
		staying := n.Role != string(governance.Retired) && !slices.Contains(p.Action.Nodes.Retire, n.Name)
		switch counted := p.Voters == nil || slices.Contains(p.Voters, n.Name); {
		case !staying:
			if p.roster.Current.Has(n.Name) && slices.Contains(p.Action.Members.Remove, n.Owner) {
				expelled = append(expelled, n.Name)
			}
		case p.shutsOut(n):
			stranded = append(stranded, n.Name)
		case counted && !n.Up:
			down = append(down, n.Name)
		case counted && !n.Confirmed && n.Role == string(governance.Voter):
			unconfirmed = append(unconfirmed, n.Name)
		}
	}
	risks.caution("these nodes stay, and do not answer now", down)
	risks.caution("these nodes stay, and count for nothing until they have caught up", unconfirmed)
	risks.caution("these nodes use a code version or platform key that would not do, and would be shut out", stranded)
	if !p.after.Has(governance.SafeSteps) && p.roster.Target != nil {
		risks.caution("under version 1 of apply, these nodes go on voting and receiving the ledger while an earlier change of nodes waits", expelled)
	}
}

func (p *Proposal) judgeMajorities(risks *Progress, status *Status) {
	nodes := map[string]NodeStatus{}
	for _, n := range status.Nodes {
		nodes[n.Name] = n
	}
	// The leader's word that a node signs does not say what it runs. One that is not confirmed needs a leader, and there would be none.
	risks.objectTo(p.roster.CheckMajorities(p.after, func(name string) (governance.Release, bool) {
		n := nodes[name]
		return n.release(), n.Up && n.Signs
	}))
	if leader := nodes[status.Leader]; leader.Up && leader.release().Supports < p.after.ApplyVersion {
		risks.object(RuleWouldHalt, "it would stop the leader, %s, whose release cannot run version %d of apply; upgrade that node first", leader.Name, p.after.ApplyVersion)
	}
	// A leader waits for a new set's nodes that are down. But one of an earlier release may take one that has just been shut out for sound.
	if p.newSetNeeds(status, p.shutsOut) {
		risks.object(RuleWouldHalt, "it would stop the ledger, as the new set has no majority without its nodes that are shut out; move those first")
	}
}

// newSetNeeds tells whether the proposal moves to a set that has no majority without some nodes.
func (p *Proposal) newSetNeeds(status *Status, picked func(NodeStatus) bool) bool {
	if p.after == nil || p.after.Target == nil || p.Action.Nodes.IsZero() {
		return false
	}
	set := *p.after.Target
	some := slices.DeleteFunc(slices.Clone(status.Nodes), func(n NodeStatus) bool { return !set.Has(n.Name) || !picked(n) })
	return len(some) > governance.Survives(set)
}

func (p *Proposal) judgeHistory(risks *Progress, status *Status) {
	voters := governance.Names(p.after.Intended())
	now := status.Copies(voters)
	for _, span := range p.Action.Lost {
		if !span.Within(copies.Union(now.Lost, now.Accepted)) {
			risks.object(RuleHistoryHeld, "a node still holds entries among %v; name only what 'tidewater status' calls lost", span)
		}
	}
	givesUp := len(p.Action.Lost) > 0 || p.after.ShutsOutMoreThan(p.roster) && len(now.Lost) > 0
	if unheard := silent(status); len(unheard) > 0 && givesUp {
		risks.object(RuleHistoryHeld, "these nodes do not answer, and may hold entries that no other does: %s; start them, or vote anyway (--anyway, VoteAnyway, or \"anyway\" at a gateway) if their disks are gone", strings.Join(unheard, ", "))
	}
	if uncounted := status.Uncounted(); len(uncounted) > 0 && givesUp {
		risks.object(RuleHistoryHeld, "these nodes cannot read all that they hold, and may hold entries that no other does: %s; mend their permissions or let the voters fetch from them, and vote anyway (--anyway, VoteAnyway, or \"anyway\" at a gateway) only if the entries stay lost", strings.Join(uncounted, ", "))
	}
	// A node that is shut out can give its copy to nobody.
	kept := (&Status{Nodes: slices.DeleteFunc(slices.Clone(status.Nodes), p.shutsOut)}).Copies(voters)
	if p.limitsNodes() && len(copies.Without(kept.Lost, now.Lost))+len(copies.Without(now.Returned, kept.Returned)) > 0 {
		risks.object(RuleHistoryHeld, "it would shut out the only nodes that hold part of the history; wait until the others have fetched it")
	}
	// New nodes hold nothing yet, so only the voters that stay are counted.
	staying := slices.DeleteFunc(voters, func(name string) bool { return !p.roster.Current.Has(name) })
	if count := status.Copies(staying); len(p.Action.Nodes.Retire) > 0 && len(staying) > 0 && count.Short() {
		risks.Cautions = append(risks.Cautions, "of the voters that stay, too few hold the whole history. "+count.String())
	}
}
