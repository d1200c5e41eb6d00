package governance

import (
	"slices"

	"tidewater.example/tidewater/entry"
)

// ElectionsVersion is the first version of apply in which each term begins with an election entry.
const ElectionsVersion = 4

// ProvesElections tells whether a leader that is elected on a log with this roster must show its votes.
func (r *Roster) ProvesElections() bool { return r.ApplyVersion >= ElectionsVersion }

// BearsDishonestMember tells whether any two majorities of a set share voters of two different members. Majorities of an
// even set share two voters, and those of an odd set only one. So it takes an even set in which no member owns two.
func BearsDishonestMember(set entry.NodeSet) bool {
	owners := collect(set.Voters, func(v entry.Voter) string { return v.Owner })
	slices.Sort(owners)
	return len(owners)%2 == 0 && len(slices.Compact(owners)) == len(set.Voters)
}
