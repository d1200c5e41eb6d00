package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// statusLimit is how long Status waits for a node. It may be far away, and a new connection takes four round trips.
const statusLimit = 2 * time.Second

// Once most nodes have answered, those that they do not hear either get only this long, plus as long again as that took.
const statusGrace = 250 * time.Millisecond

// patientLimit takes the place of both where every node's answer matters.
const patientLimit = 3 * time.Second

// maxSurveys lets Status follow a whole change of nodes: the vote, the transition and the handover.
const maxSurveys = 4

// The parts of a node's account of itself.
type (
	// Account is what a node says of itself. Nothing in it is proved.
	Account = protocol.Status
	// BucketAccount is what a node says of its bucket.
	BucketAccount = protocol.BucketStatus
	// PeerAccount is what a node says of another.
	PeerAccount = protocol.PeerStatus
	// JoinAccount is how far a joining node has got.
	JoinAccount = protocol.JoinStatus
	// Cause is one thing that is wrong with a node.
	Cause = protocol.Cause
)

// NodeStatus is one node of the directory. Of one that is not up, the Account has only the name and role.
type NodeStatus struct {
	Account
	Owner   string `json:"owner"`
	Address string `json:"address"`
	Up      bool   `json:"up"`
	Trouble string `json:"trouble,omitempty"` // why it is not up
	Mending bool   `json:"mending,omitempty"` // it runs, and is not up only because it is mending its stores
	// Unheard is true of a node that is not up, but may well run: its time to answer ran out, or it turned the client away.
	Unheard bool `json:"unheard,omitempty"`
	// Ended is true of a node that runs though a recovery order has ended it. It does not count as up, since all that it says may be void.
	Ended bool `json:"ended,omitempty"`
	// Signs is true of a voter that could sign a write now. Only Client.Status sets it, and Obstacle.
	Signs    bool   `json:"signs"`
	Obstacle string `json:"obstacle,omitempty"` // what the leader has against a node that reports nothing wrong itself

	unasked error // the failure of the client's own key, if that is why the node is not up
}

// Status is the network as the client finds it.
type Status struct {
	Leader string       `json:"leader"` // empty if no node in reach leads, and most voters follow no other
	Term   uint64       `json:"term"`
	Commit uint64       `json:"commit"` // the most entries that any node has committed
	Nodes  []NodeStatus `json:"nodes"`
	// Margin is how many more voters may fail while writes go on. It is -1 if they cannot commit now.
	Margin  int    `json:"margin"`
	History Copies `json:"history"` // among the voters
	// BearsDishonestMember says that no one member can fork the ledger or undo a saved write. Otherwise Weakness says why one can.
	BearsDishonestMember bool   `json:"bears_dishonest_member"`
	Weakness             string `json:"weakness,omitempty"`
	// ProtectionUnknown says that BearsDishonestMember is false only because no voter has told.
	ProtectionUnknown bool `json:"protection_unknown,omitempty"`
}

// Status asks every node of the directory at once, retired ones too. Nodes that are down are part of
// the answer, not an error. It fails if it finds no majority, and the client's own key may be the cause.
func (c *Client) Status(ctx context.Context) (*Status, error) { return c.status(ctx, false) }

// status gives every node all of patientLimit if it is patient. It asks again if it has learnt of a newer directory
// meanwhile. Any member can move its node as often as it likes, so a new address counts only the first time.
func (c *Client) status(ctx context.Context, patient bool) (*Status, error) {
	for surveys := 1; ; surveys++ {
		asked := c.network.Listed().Nodes
		status, refusal := c.survey(ctx, asked, patient, c.accountsBy(nil))
		if refusal != nil {
			return nil, refusal
		}
		c.askByDetours(ctx, status, asked, patient)
		current := slices.EqualFunc(asked, c.network.Listed().Nodes, func(old, peer governance.Peer) bool {
			return old.Role == peer.Role && (old.Address == peer.Address || surveys > 1)
		})
		if current || surveys == maxSurveys || ctx.Err() != nil {
			status.countSigners()
			if i := slices.IndexFunc(status.Nodes, func(n NodeStatus) bool { return n.unasked != nil }); i >= 0 && status.Margin < 0 {
				return nil, errCannotSign(status.Nodes[i].unasked)
			}
			status.judgeProtection(c.verifier.Trust().Lineage())
			return status, nil
		}
	}
}

// askByDetours completes a status with the nodes that another node hears, and that may only be out of the client's reach.
func (c *Client) askByDetours(ctx context.Context, s *Status, peers []governance.Peer, patient bool) {
	var guide governance.Peer
	var unreached []governance.Peer
	at := func(name string) int {
		return slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == name })
	}
	for i, peer := range peers {
		var heard []governance.Peer
		for _, p := range s.Nodes[i].Peers {
			if j := at(p.Name); p.Up && j >= 0 && !s.Nodes[j].Up && peers[j].Role != governance.Retired && len(heard) < len(peers) {
				heard = append(heard, peers[j])
			}
		}
		if len(heard) > len(unreached) && peer.Role != governance.Retired {
			guide, unreached = peer, heard
		}
	}
	if len(unreached) == 0 || c.options.NoDetours {
		return
	}
	if more, refusal := c.survey(ctx, unreached, patient, c.accountsBy(&guide)); refusal == nil {
		for _, node := range more.Nodes {
			if node.Up {
				s.Nodes[at(node.Name)] = node
			}
		}
		s.sumUp()
	}
}

// NodeStatus asks one node.
func (c *Client) NodeStatus(ctx context.Context, name string) (*NodeStatus, error) {
	peer, ok := c.network.Listed().Node(name)
	if !ok {
		directory, err := c.Directory(ctx)
		if err != nil {
			return nil, err
		}
		if peer, ok = directory.Node(name); !ok {
			return nil, errorf(NotNow, RuleNoNode, "the directory lists no node %.40q", name)
		}
	}
	status, err := c.survey(ctx, []governance.Peer{peer}, false, c.accountsBy(nil))
	if err != nil {
		return nil, err
	}
	return &status.Nodes[0], nil
}

// survey returns an error only if the nodes refuse the client.
func (c *Client) survey(ctx context.Context, peers []governance.Peer, patient bool, ask askAccount) (*Status, error) {
	limit := statusLimit
	if patient {
		limit = patientLimit
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	type result struct {
		at   int
		node NodeStatus
		err  error
	}
	began, status := time.Now(), &Status{Nodes: make([]NodeStatus, len(peers))}
	results, awaited, serving := make(chan result, len(peers)), map[string]governance.Role{}, 0
	for i, peer := range peers {
		if awaited[peer.Name] = peer.Role; peer.Role != governance.Retired {
			serving++
		}
		go func() {
			node, err := c.examine(ctx, peer, ask)
			results <- result{i, node, err}
		}()
	}
	var refusal error
	var grace <-chan time.Time
	up, graceOver := 0, false
	for answers := 0; answers < len(peers); {
		select {
		case <-grace:
			graceOver = true
		case r := <-results:
			answers, status.Nodes[r.at] = answers+1, r.node
			delete(awaited, r.node.Name)
			if failure, ok := errors.AsType[*protocol.Failure](r.err); ok && failure.Code == protocol.CodeForbidden {
				refusal = errorf(Refused, failure.Code.String(), "%s", failure.Reason)
			} else if r.err == nil && peers[r.at].Role != governance.Retired { // which has not heard of later revocations
				if up++; up == serving/2+1 && !patient {
					grace = time.After(statusGrace + time.Since(began))
				}
			}
		}
		if graceOver && status.missesAll(awaited) {
			cancel()
		}
	}
	if up == 0 && refusal != nil {
		return nil, refusal
	}
	status.sumUp()
	return status, nil
}

// sumUp fills in what follows from the nodes' accounts.
func (s *Status) sumUp() {
	s.Leader, s.Term = "", 0
	for i := range s.Nodes {
		node := &s.Nodes[i]
		s.Commit = max(s.Commit, node.Commit)
		if node.Leader == node.Name && node.Term >= s.Term {
			s.Leader, s.Term = node.Name, node.Term
		}
	}
	if s.Leader == "" {
		s.hearOfLeader()
	}
	s.History = s.countHistory()
}

// missesAll tells whether the nodes that have answered do not hear any of the awaited ones either.
// That shows nothing of a retired node, with which they need keep no link.
func (s *Status) missesAll(awaited map[string]governance.Role) bool {
	for name, role := range awaited {
		if role == governance.Retired || slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool {
			return n.Leader == name || slices.ContainsFunc(n.Peers, func(p PeerAccount) bool { return p.Name == name && p.Up })
		}) {
			return false
		}
	}
	return true
}

// AwaitLeader returns the leader's name once the client has all of its connections to the node that takes its writes.
func (c *Client) AwaitLeader(ctx context.Context) (string, error) {
	name, failure := c.network.AwaitLeader(ctx)
	return name, c.errand.failure(failure)
}
