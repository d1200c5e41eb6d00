package offload

import (
	"slices"
	"sort"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
)

// rivals returns those of a bucket's other users with which a node must not count the same objects as a copy each. A
// member's next node may use the bucket of the one that it replaces, since only one of the two is a voter at a time.
func rivals(self governance.Peer, users []string, listed []governance.Peer) (names []string) {
	for _, name := range users {
		i := slices.IndexFunc(listed, func(p governance.Peer) bool { return p.Name == name })
		switch {
		case name == self.Name:
		case i < 0: // This node's directory may be old.
			names = append(names, name)
		case listed[i].Role == governance.Retired:
		case listed[i].Owner != self.Owner, listed[i].Role == governance.Voter && self.Role == governance.Voter:
			names = append(names, name)
		}
	}
	return names
}

// mayVoteTogether tells whether a present or coming set has two nodes, or the sets are unknown.
func mayVoteTogether(roster *governance.Roster, a, b string) bool {
	return roster == nil || slices.ContainsFunc([]*entry.NodeSet{&roster.Current, roster.Next, roster.Target}, func(set *entry.NodeSet) bool {
		return set != nil && set.Has(a) && set.Has(b)
	})
}

// yields tells whether a shared bucket is another node's copy. It is that of the first node by name, and the others
// keep all on their disks. So each node that says it holds a range has a copy of its own, and counting nodes counts copies.
func yields(self string, rivals []string) bool { return len(rivals) > 0 && slices.Min(rivals) < self }

// leastOwners is how many members must have a copy of what a node drops. One of them may lie about that, and the node's
// own bucket may fail. No member owns half of the voters, so there always are as many.
const leastOwners = 3

// plentiful tells whether a span is safe enough elsewhere for a node to keep its own copy in a bucket alone: with that
// copy, a majority of the voters holds it, and they belong to leastOwners members. A rival's copy may be the same objects.
func plentiful(span ledger.Span, self string, rivals []string, listed []governance.Peer, holdings map[string]copies.Holding) bool {
	voters, holders, owners := 0, 0, make([]string, 0, leastOwners)
	for _, p := range listed {
		if p.Role != governance.Voter {
			continue
		}
		if voters++; p.Name == self || holds(holdings[p.Name], span) && !slices.Contains(rivals, p.Name) {
			if holders++; len(owners) < leastOwners && !slices.Contains(owners, p.Owner) {
				owners = append(owners, p.Owner)
			}
		}
	}
	return 2*holders > voters && len(owners) == leastOwners
}

func holds(h copies.Holding, span ledger.Span) bool {
	i := sort.Search(len(h.Holes), func(i int) bool { return h.Holes[i].End > span.First })
	return span.End <= h.Commit && (i == len(h.Holes) || h.Holes[i].First >= span.End)
}
