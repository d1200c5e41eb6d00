package governance

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/rules"
)

// RuleWeakerRule names the denial of a vote that would let members get round a rule that they do not meet.
const RuleWeakerRule = "weaker-rule"

// Needs returns what a proposal of an action needs.
func (r *Roster) Needs(a Action) Threshold {
	if !r.Has(StrictestRule) {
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

// CheckDecided returns "not now" if a proposal has just passed with fewer votes than version 3 of apply asks for, or
// has given up the protection without saying so. The roster is the one before the deciding vote, and tx holds that vote.
// Earlier versions must go on allowing it, so that old entries replay, but a leader need not append it.
// It is no refusal, since a leader of an earlier release would.
func (r *Roster) CheckDecided(tx rules.Txn, id string) error {
	p := loadProposal(tx, id)
	yes, _ := p.tally(r)
	if needs := r.needs(p.Action, p.Action.kindsAtStake()); !needs.MetBy(yes) {
		return r.weakerRule(needs, fmt.Sprintf("these %d", len(yes)))
	}
	return r.guardProtection(p.Action)
}

// CheckNeeds returns "not now" if votes that are enough for the version in force could fail CheckDecided. Votes cannot
// be taken back, so such a proposal can be left with no vote that may come next.
func (r *Roster) CheckNeeds(a Action) error {
	own, all := r.Needs(a), r.needs(a, a.kindsAtStake())
	if !own.implies(all, r.Electorate()) {
		return r.weakerRule(all, own.String())
	}
	return nil
}

// CheckProposed is CheckNeeds for a leader, of the proposal that tx has just taken. It lets one in that version 3 can
// still save. That takes a rise which drops no code version, since a drop lapses the proposal.
// It also declines a proposal that would give up the protection without saying so.
func (r *Roster) CheckProposed(tx rules.Txn, id string) error {
	action := loadProposal(tx, id).Action
	if err := r.guardProtection(action); err != nil || !slices.ContainsFunc(r.Codes, func(c Code) bool { return !StrictestRule.In(c.Apply) }) {
		return err
	}
	return r.CheckNeeds(action)
}

func (r *Roster) weakerRule(needs Threshold, enough string) error {
	return rules.NotNow(RuleWeakerRule, "it changes who can meet a stricter rule, and so takes %v, but version %d of apply would pass it with %s; "+
		"put version 3 in force first, or make the rule for %q proposals as strict, and then that for %q; "+
		"a change of rules, or a drop of a code version, lapses the proposals that are open", needs, r.ApplyVersion, enough, KindRules, KindMember)
}

// implies tells whether all votes of an electorate that meet t also meet another threshold, which has the same From.
func (t Threshold) implies(other Threshold, electorate []Member) bool {
	fewest := 0
	for _, class := range Classes {
		outside := count(electorate, func(m Member) bool { return m.Class != class })
		named := count(electorate, func(m Member) bool { return m.Class == class && slices.Contains(t.From, m.Name) })
		least := max(t.Minimums[class], named, t.Yes-outside)
		if least < other.Minimums[class] {
			return false
		}
		fewest += least
	}
	return max(t.Yes, fewest) >= other.Yes
}
