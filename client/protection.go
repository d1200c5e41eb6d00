package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
)

// judgeProtection says that the voters bear a dishonest member only if most of those that answer say so, since one may
// lie, and so do all that have committed the most, since the others may not know of a vote yet.
func (s *Status) judgeProtection(lineage receipt.Lineage) {
	voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n NodeStatus) bool { return n.Role != string(governance.Voter) || n.Commit == 0 })
	if len(voters) == 0 {
		s.Weakness, s.ProtectionUnknown = "no voter in reach can tell", true
		return
	}
	slices.SortStableFunc(voters, func(a, b NodeStatus) int { return cmp.Compare(b.Commit, a.Commit) })
	deniers := slices.DeleteFunc(slices.Clone(voters), func(n NodeStatus) bool { return n.BearsDishonestMember })
	if len(deniers) == 0 || deniers[0].Commit < voters[0].Commit && 2*len(deniers) < len(voters) {
		s.Weakness = s.earlierWeakness(lineage)
		s.BearsDishonestMember = s.Weakness == ""
		return
	}
	s.Weakness = cmp.Or(deniers[0].Weakness, "the release of "+deniers[0].Name+" does not prove its elections")
}

// earlierWeakness finds an earlier set in which one liar could still gather a majority, from voters that have not heard of that set's end.
// Retired nodes are left out: they are meant to be off, and only an anchor guards against their keys.
func (s *Status) earlierWeakness(lineage receipt.Lineage) string {
	set := lineage.First
	for _, link := range lineage.Links {
		var unaware []string
		others, liars := map[string]int{}, 0
		for _, voter := range set.Voters {
			if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool {
				return n.Name == voter.Name && n.Role != string(governance.Retired) && n.Commit <= link.Position
			}) {
				unaware = append(unaware, voter.Name)
			} else {
				others[voter.Owner]++
				liars = max(liars, others[voter.Owner])
			}
		}
		if !governance.BearsDishonestMember(set) && len(unaware) > 0 && len(unaware)+liars > len(set.Voters)/2 {
			return fmt.Sprintf("node set %d lacked the protection, and one liar could still revive it with the voters that do not show that they have heard of its end (%s); let them catch up, or retire them",
				set.Number, strings.Join(unaware, ", "))
		}
		set = link.Set
	}
	return ""
}

func (p *Proposal) foretellProtection(weakness string) {
	p.Weakness, p.BearsDishonestMember = weakness, new(weakness == "")
}
