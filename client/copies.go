package client

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
)

// Copies says how many copies the scarcest range of the history has, and what no node holds. All buckets together are one copy.
type Copies = copies.Count

// Copies counts the copies of the history as if the named nodes were the voters.
func (s *Status) Copies(voters []string) Copies {
	var holdings []copies.Holding
	var accepted []governance.Span
	for _, n := range s.Nodes {
		if n.Up {
			following := n.Confirmed && n.Role != string(governance.Retired)
			holdings = append(holdings, copies.Holding{Node: n.Name, Commit: s.usable(n), Holes: n.Holes, Following: following, Dropped: n.dropped()})
			accepted = append(accepted, n.Accepted...)
		}
	}
	return copies.Take(holdings, voters, accepted)
}

// dropsPacks tells whether a node says that it is no keeper.
func (n *NodeStatus) dropsPacks() bool {
	return n.Bucket != nil && n.Bucket.KeepBytes > 0 && !n.Bucket.SharedForTests
}

// dropped returns the entries that a node may have only in its bucket.
func (n *NodeStatus) dropped() []copies.Span {
	switch b := n.Bucket; {
	case b == nil || b.Remote == 0 || b.SharedForTests:
		return nil
	case len(b.Dropped) == 0: // It runs 0.5.0, which does not say which those are.
		return []copies.Span{{End: n.Commit}}
	default:
		return b.Dropped
	}
}

// Uncounted returns the retired nodes that run and are still needed, but are too damaged to say what they hold,
// and the nodes with packs that they may not open. They may have entries that Copies calls lost.
func (s *Status) Uncounted() (names []string) {
	for _, n := range s.Nodes {
		if n.Up && n.Role == string(governance.Retired) && n.Keep != "" && n.Code == "" || n.DeniedPacks > 0 { // Every account names a code version.
			names = append(names, n.Name)
		}
	}
	return names
}

// usable returns how many of a node's entries count. A retired node's ledger may end inside a hole that all voters
// have. What none of them can check against its tree is then no copy.
func (s *Status) usable(n NodeStatus) uint64 {
	var most uint64
	heard := false
	for _, voter := range s.Nodes {
		if !voter.Up || voter.Role != string(governance.Voter) {
			continue
		}
		size, asked := voter.Checkable[n.Name]
		if !asked {
			return n.Commit
		}
		most, heard = max(most, size), true
	}
	if !heard {
		return n.Commit
	}
	return min(most, n.Commit)
}

func (s *Status) countHistory() Copies {
	var voters []string
	for _, n := range s.Nodes {
		if n.Role == string(governance.Voter) {
			voters = append(voters, n.Name)
		}
	}
	return s.Copies(voters)
}
