package governance

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// RuleUnprotected names the denial of a proposal that would give up the protection against a dishonest member, and does not say so.
const RuleUnprotected = "gives-up-protection"

// BearsDishonestMember tells whether any two majorities of a set share voters of two different members. Majorities of an
// even set share two voters, and those of an odd set only one. So it takes an even set in which no member owns two.
func BearsDishonestMember(set entry.NodeSet) bool { return SetWeakness(set) == "" }

// SetWeakness says why a set bears no dishonest member, or returns "".
func SetWeakness(set entry.NodeSet) string {
	if len(set.Voters)%2 == 1 {
		return fmt.Sprintf("%d voters are an odd number", len(set.Voters))
	}
	for i, voter := range set.Voters {
		if other, found := find(set.Voters[:i], func(v entry.Voter) bool { return v.Owner == voter.Owner }); found {
			return fmt.Sprintf("%s owns both %s and %s", voter.Owner, other.Name, voter.Name)
		}
	}
	return ""
}

// Weakness says why one dishonest member could fork the ledger under this roster's version of apply and these sets.
// It returns "" if none could.
func (r *Roster) Weakness(sets ...entry.NodeSet) string {
	for _, set := range sets {
		if reason := SetWeakness(set); reason != "" {
			return reason
		}
	}
	if !r.ProvesElections() {
		return fmt.Sprintf("elections are proved only from version %d of apply, and version %d is in force", ProvedElections.Version(), r.ApplyVersion)
	}
	return ""
}

// Weakness is Roster.Weakness for the first voters of a valid charter.
func (c *Charter) Weakness() string {
	r, err := c.roster()
	if err != nil {
		return err.Error()
	}
	return r.Weakness(r.Current)
}

// GivesUpProtection tells whether an action is valid only with NodeChange.Unprotected.
func (r *Roster) GivesUpProtection(a Action) bool {
	a.Nodes.Unprotected = false
	_, err := r.Preview(a)
	return err != nil && denial(err).Rule == RuleUnprotected
}

// checkProtection refuses a change of voters that gives up the protection without saying so. It is checked again at the
// deciding vote, so two proposals that are each harmless cannot give it up between them.
func (r *Roster) checkProtection(change NodeChange, after *Roster, version int) error {
	if change.Unprotected && !r.ProvesElections() {
		return rules.NotNow("apply-version", "there is no protection to give up before version %d of apply, and version %d is in force", ProvedElections.Version(), r.ApplyVersion)
	}
	if !ProtectionInForce.In(version) && r.Weakness(r.Intended()) != "" {
		return nil
	}
	return r.checkKeepsProtection(change, after)
}

// checkKeepsProtection goes by the newest set that has begun. A target that only waits may yet be called off, so it excuses nothing.
func (r *Roster) checkKeepsProtection(change NodeChange, after *Roster) error {
	reason := after.Weakness(after.Intended())
	if reason == "" || change.Unprotected || r.Weakness(r.begun()) != "" || !r.changesVotersFor(after) {
		return nil
	}
	return rules.NotNow(RuleUnprotected, "afterwards one dishonest member could fork the ledger, because %s; keep an even number of voters with one for each owner, "+
		"or give up the protection openly, with --unprotected (\"unprotected\": true under \"nodes\" in an action)", reason)
}

// guardProtection is checkKeepsProtection for a leader, of an action that an earlier version of apply allows.
func (r *Roster) guardProtection(a Action) error {
	if a.Nodes.IsZero() || r.Has(ProtectionInForce) {
		return nil
	}
	after, err := r.amend(a, r.decidingVersion(a))
	if err != nil {
		return nil //nolint:nilerr // the rules answer for an action that is not valid
	}
	return r.checkKeepsProtection(a.Nodes, after)
}

func (r *Roster) changesVotersFor(after *Roster) bool {
	return !slices.Equal(r.Intended().Voters, after.Intended().Voters)
}

// WeaknessAfter is Weakness once a proposal that makes this roster into after has been carried out. One that leaves
// the voters alone gets no credit for another's change that is still unfinished.
func (r *Roster) WeaknessAfter(after *Roster) string {
	if r.changesVotersFor(after) {
		return after.Weakness(after.Intended())
	}
	return after.Weakness(after.Current, after.begun(), after.Intended())
}

// DescribeProtection says in a sentence what a result of Weakness means.
func DescribeProtection(weakness string) string {
	if weakness == "" {
		return "The voters bear a dishonest member: no one member can fork the ledger."
	}
	return "The voters do not bear a dishonest member: " + weakness + "."
}
