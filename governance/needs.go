package governance

import (
	"slices"

	"tidewater.example/tidewater/rules"
)

// RuleWeakerRule names the denial of a vote that would let members get round a rule that they do not meet.
const RuleWeakerRule = "weaker-rule"

// Needs returns what a proposal of an action needs.
func (r *Roster) Needs(a Action) Threshold {
	if r.ApplyVersion < 3 {
		return r.needs(a, a.Kinds())
	}
	return r.needs(a, a.kindsAtStake())
}

func (r *Roster) needs(a Action, kinds []Kind) Threshold {
	t := r.Threshold(kinds...)
	if len(a.Members.Succeed) > 0 {
		t.From = slices.Compact(slices.Sorted(slices.Values(collect(a.Members.Succeed, func(s Succession) string { return s.Successor }))))
	}
	return t
}

// kindsAtStake returns an action's own kinds, and those for which it can change who meets the rule. The ledger cannot
// tell whose hands a new key is in, and a removal lowers every share, so a change of members puts all kinds at stake.
func (a Action) kindsAtStake() []Kind {
	own := a.Kinds()
	return slices.DeleteFunc(slices.Clone(Kinds), func(kind Kind) bool {
		_, replaced := a.Rules[kind]
		return a.Members.IsZero() && !replaced && !slices.Contains(own, kind)
	})
}

// CheckDecided returns "not now" if a proposal has just passed with fewer votes than version 3 of apply asks for. The
// roster is the one before the deciding vote, and tx holds that vote. Earlier versions must go on allowing it, so that
// old entries replay, but a leader need not append it. It is no refusal, since a leader of an earlier release would.
func (r *Roster) CheckDecided(tx rules.Txn, id string) error {
	p := loadProposal(tx, id)
	yes, _ := p.tally(r)
	if needs := r.needs(p.Action, p.Action.kindsAtStake()); !needs.MetBy(yes) {
		return rules.NotNow(RuleWeakerRule, "it changes who can meet a stricter rule, and so takes %v, but version %d of apply would pass it with these %d; "+
			"put version 3 in force first, or make the rule for %q proposals as strict, and then that for %q", needs, r.ApplyVersion, len(yes), KindRules, KindMember)
	}
	return nil
}
