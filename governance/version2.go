package governance

import (
	"slices"

	"tidewater.example/tidewater/rules"
)

// RuleWouldHalt names the denial of a vote that could stop the ledger for good.
const RuleWouldHalt = "would-halt"

// checkVersion refuses the parts of an action that the version in force does not know.
func (r *Roster) checkVersion(a Action) error {
	if !r.Has(Successors) && len(a.Members.Succeed) > 0 || !r.Has(AcceptedLosses) && len(a.Lost) > 0 {
		return rules.NotNow("apply-version", "naming a successor or accepting a loss needs version 2 of apply, and version %d is in force", r.ApplyVersion)
	}
	if a.ResetTime && !r.Has(VotersClocks) {
		return rules.NotNow("apply-version", "resetting ledger time needs version %d of apply, and version %d is in force", VotersClocks.Version(), r.ApplyVersion)
	}
	return nil
}

// decidingVersion returns the version of apply under which an action passes. A vote that raises the
// version is held to the new one. That changes no stored ledger: a release that lacks the new version
// stops at such a vote, before it commits.
func (r *Roster) decidingVersion(a Action) int { return max(r.ApplyVersion, a.Code.ApplyVersion) }

// CheckStep returns why version 2 of apply would not let a vote make this roster into after, or nil.
// Version 1 lacks these checks, so there a client makes them before it votes.
func (r *Roster) CheckStep(after *Roster) error {
	// The leader picks the moment of a transition by its links. Those to a node that has just been shut out
	// are open a moment longer, so it could move to a set that then has no majority.
	if after.ShutsOutMoreThan(r) && (after.Target != nil || after.Next != nil) {
		return rules.NotNow(RuleWouldHalt, "it drops a code version or platform key while the voters change, which could leave the new set "+
			"without a majority; let the change of voters finish, or call it off, and then drop")
	}
	for _, old := range r.Codes {
		if old.Apply < after.ApplyVersion && after.acceptsCode(old.Version) {
			return rules.NotNow("apply-version", "code version %s was accepted as running apply only up to version %d; "+
				"if that was a mistake, correct it by a vote of its own", old.Version, old.Apply)
		}
	}
	return nil
}

// ShutsOutMoreThan tells whether this roster lacks a code version or a platform key that another accepts.
func (r *Roster) ShutsOutMoreThan(before *Roster) bool {
	return count(before.Codes, func(c Code) bool { return r.acceptsCode(c.Version) }) < len(before.Codes) ||
		count(before.Platforms, r.acceptsPlatform) < len(before.Platforms)
}

// settleTarget updates the proposals that wait for the target, after proposal p has changed it.
func (r *Roster) settleTarget(tx rules.Txn, position uint64, p *Proposal) {
	r.TargetProposals = slices.DeleteFunc(r.TargetProposals, func(id string) bool {
		earlier := loadProposal(tx, id)
		if earlier.Action.Nodes.undoneIn(r.Intended()) {
			switch {
			case !r.Has(SafeSteps):
				earlier.end(tx, Lapsed, position, "proposal "+p.ID()+overtaken)
			case !r.keepsSomeOf(earlier.Action):
				earlier.end(tx, Lapsed, position, "proposal "+p.ID()+" undid all of it before it began")
			case earlier.Reason == "":
				earlier.end(tx, Passed, earlier.StateAt, "except for what proposal "+p.ID()+" undid of its change of voters")
			}
		}
		if earlier.State == Passed && r.Target == nil {
			earlier.end(tx, Applied, position, earlier.Reason)
		}
		return earlier.State != Passed
	})
}

// overtaken ends the reason that version 1 stores for a proposal of which a later vote undid any part.
const overtaken = " changed the target before it began"

// keepsSomeOf tells whether anything that a passed action did is in force, or still intended.
func (r *Roster) keepsSomeOf(a Action) bool {
	change, set := a.Nodes, r.Intended()
	a.Nodes = NodeChange{}
	return len(a.Kinds())+len(change.Observe) > 0 || count(change.Retire, set.Has) < len(change.Retire) ||
		slices.ContainsFunc(change.joining(), func(name string) bool { return set.Has(name) || r.begun().Has(name) })
}
