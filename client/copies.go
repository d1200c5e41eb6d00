package client

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
)

// Copies says how many voters hold the scarcest range of the history, and what no node holds.
type Copies = copies.Count

// Copies counts the copies of the history as if the named nodes were the voters.
func (s *Status) Copies(voters []string) Copies {
	var holdings []copies.Holding
	var accepted []governance.Span
	for _, n := range s.Nodes {
		if n.Up {
			following := n.Confirmed && n.Role != string(governance.Retired)
			holdings = append(holdings, copies.Holding{Node: n.Name, Commit: n.Commit, Holes: n.Holes, Following: following})
			accepted = append(accepted, n.Accepted...)
		}
	}
	return copies.Take(holdings, voters, accepted)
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
