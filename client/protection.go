package client

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/governance"
)

// judgeProtection says that the voters bear a dishonest member only if most of those that answer say so, since one may
// lie, and so do all that have committed the most, since the others may not know of a vote yet.
func (s *Status) judgeProtection() {
	voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n NodeStatus) bool { return n.Role != string(governance.Voter) || n.Commit == 0 })
	if len(voters) == 0 {
		s.Weakness = "no voter in reach can tell"
		return
	}
	slices.SortStableFunc(voters, func(a, b NodeStatus) int { return cmp.Compare(b.Commit, a.Commit) })
	doubters := slices.DeleteFunc(slices.Clone(voters), func(n NodeStatus) bool { return n.BearsDishonestMember })
	if len(doubters) == 0 || doubters[0].Commit < voters[0].Commit && 2*len(doubters) < len(voters) {
		s.BearsDishonestMember = true
		return
	}
	s.Weakness = cmp.Or(doubters[0].Weakness, "the release of "+doubters[0].Name+" does not prove its elections")
}

func (p *Proposal) judgeProtection(roster *governance.Roster) {
	p.Weakness = roster.Weakness(roster.Intended())
	p.BearsDishonestMember = p.Weakness == ""
}
