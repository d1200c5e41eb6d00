package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// countSigners sets the margin. That a voter answers the client shows nothing: what counts is that the
// leader can get its signature, and that the voter knows of nothing against that.
func (s *Status) countSigners() {
	s.Margin = -1
	at := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == s.Leader })
	if at < 0 {
		return
	}
	if !s.Nodes[at].Up {
		s.countFollowers()
		return
	}
	leader, signs := &s.Nodes[at], map[string]bool{}
	var voters []string
	for i := range s.Nodes {
		node := &s.Nodes[i]
		// One voter's stall keeps all from committing, but the others could still sign.
		able := !slices.DeleteFunc(slices.Clone(node.Causes), func(c Cause) bool { return c.Code == protocol.CauseCommitStalled }).Halt()
		if able && node != leader && node.Role != string(governance.Retired) {
			node.Obstacle = obstacleTo(node.Name, leader)
		}
		signs[node.Name] = able && node.Obstacle == ""
		if node.Role == string(governance.Voter) {
			voters, node.Signs = append(voters, node.Name), signs[node.Name]
		}
	}
	if !takesWrites(leader) {
		return
	}
	sets := leader.Sets
	if len(sets) == 0 {
		sets = [][]string{voters}
	}
	s.Margin = s.spareIn(sets, signs)
}

// hearOfLeader takes the word of a majority for a leader that is out of this client's reach. They forward to it.
func (s *Status) hearOfLeader() {
	for i := range s.Nodes {
		named := &s.Nodes[i]
		if at := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Leader == named.Name }); at >= 0 && !named.Up {
			term := s.Nodes[at].Term
			if s.spareVoters(func(n *NodeStatus) bool { return n == named || n.Leader == named.Name && n.Term == term }) >= 0 {
				s.Leader, s.Term = named.Name, term
			}
		}
	}
}

// countFollowers sets the margin without the leader's account, by what each voter says of itself.
func (s *Status) countFollowers() {
	s.Margin = s.spareVoters(func(n *NodeStatus) bool {
		signs := n.Name == s.Leader || n.Leader == s.Leader && n.Term == s.Term && !n.Causes.Halt()
		n.Signs = signs && n.Role == string(governance.Voter)
		return signs
	})
}

// spareVoters returns by how many the voters that pass exceed a majority, in each set of a transition.
func (s *Status) spareVoters(passes func(*NodeStatus) bool) int {
	sets, passed := [][]string{nil}, map[string]bool{}
	for i := range s.Nodes {
		node := &s.Nodes[i]
		if sets = append(sets, node.Sets...); node.Role == string(governance.Voter) {
			sets[0] = append(sets[0], node.Name)
		}
		passed[node.Name] = passes(node)
	}
	return s.spareIn(sets, passed)
}

func (s *Status) spareIn(sets [][]string, signs map[string]bool) int {
	spare := len(s.Nodes)
	for _, set := range sets {
		signers := slices.DeleteFunc(slices.Clone(set), func(name string) bool { return !signs[name] })
		spare = max(-1, min(spare, len(signers)-(len(set)/2+1)))
	}
	return spare
}

// obstacleTo says why the leader could not get a node's signature now, or "".
func obstacleTo(name string, leader *NodeStatus) string {
	var peer PeerAccount
	if at := slices.IndexFunc(leader.Peers, func(p PeerAccount) bool { return p.Name == name }); at >= 0 {
		peer = leader.Peers[at]
	}
	switch {
	case peer.Signs():
		return ""
	case peer.Trouble != "":
		return "the leader has no link to it: " + peer.Trouble
	case !peer.Up:
		return "the leader does not hear from it"
	case peer.Stalled:
		return "it does not store what the leader sends"
	}
	return "the leader has yet to hear that it is confirmed"
}

// takesWrites tells whether a leader commits. It may do so while its own disk stalls.
func takesWrites(leader *NodeStatus) bool {
	return leader.Up && leader.Leader == leader.Name &&
		!leader.Causes.Has(protocol.CauseCommitStalled, protocol.CauseStateStalled, protocol.CauseBehind)
}

// CanWrite tells whether the client reaches a leader that is committing, or a node that keeps up with one, and whether its key
// can sign. It writes nothing.
func (c *Client) CanWrite(ctx context.Context) bool {
	name, err := c.AwaitLeader(ctx)
	if err != nil || c.TryKey() != nil {
		return false
	}
	if !c.network.ReachesLeader() {
		return true
	}
	leader, err := c.NodeStatus(ctx, name)
	return err == nil && takesWrites(leader)
}
