package consensus

import (
	"cmp"
	"iter"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// quorum tells whether the nodes that pass are a majority of each set in force, counted separately.
func quorum(roster *governance.Roster, passes func(name string) bool) bool {
	return majority(&roster.Current, passes) && (roster.Next == nil || majority(roster.Next, passes))
}

func majority(set *entry.NodeSet, passes func(name string) bool) bool {
	count := 0
	for i := range set.Voters {
		if passes(set.Voters[i].Name) {
			count++
		}
	}
	return count >= set.Majority()
}

// setsOf returns the one or two sets in force.
func setsOf(roster *governance.Roster) []entry.NodeSet {
	if roster.Next == nil {
		return []entry.NodeSet{roster.Current}
	}
	return []entry.NodeSet{roster.Current, *roster.Next}
}

// lastSet returns the set that will remain once any transition is over.
func lastSet(roster *governance.Roster) *entry.NodeSet {
	if roster.Next != nil {
		return roster.Next
	}
	return &roster.Current
}

func isVoter(roster *governance.Roster, name string) bool {
	_, ok := roster.Voter(name)
	return ok
}

func isOrWillBeVoter(roster *governance.Roster, name string) bool {
	return isVoter(roster, name) || roster.Target != nil && roster.Target.Has(name)
}

// isLeaving tells whether the set that is coming lacks a node, even if the transition to it has yet to begin.
func isLeaving(roster *governance.Roster, name string) bool {
	coming := cmp.Or(roster.Next, roster.Target)
	return coming != nil && !coming.Has(name)
}

// voters yields each voter once, with those that are leaving last.
func voters(roster *governance.Roster) iter.Seq[string] {
	return func(yield func(string) bool) {
		staying := lastSet(roster)
		for _, voter := range staying.Voters {
			if !yield(voter.Name) {
				return
			}
		}
		for _, voter := range roster.Current.Voters {
			if !staying.Has(voter.Name) && !yield(voter.Name) {
				return
			}
		}
	}
}

// otherVoters yields the voters at the log's tip, but for this node.
func (c *Core) otherVoters() iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range voters(c.log.Roster()) {
			if name != c.name && !yield(name) {
				return
			}
		}
	}
}
