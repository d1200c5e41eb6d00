package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport/hedge"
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
}

// Status asks every node of the directory at once, retired ones too. Nodes that are down are part of
// the answer, not an error.
func (c *Client) Status(ctx context.Context) (*Status, error) { return c.status(ctx, false) }

// status gives every node all of patientLimit if it is patient. It asks again if it has learnt of a newer directory
// meanwhile. Any member can move its node as often as it likes, so a new address counts only the first time.
func (c *Client) status(ctx context.Context, patient bool) (*Status, error) {
	for surveys := 1; ; surveys++ {
		asked := c.network.listed().Nodes
		status, refusal := c.survey(ctx, asked, patient)
		if refusal != nil {
			return nil, refusal
		}
		current := slices.EqualFunc(asked, c.network.listed().Nodes, func(old, peer governance.Peer) bool {
			return old.Role == peer.Role && (old.Address == peer.Address || surveys > 1)
		})
		if current || surveys == maxSurveys || ctx.Err() != nil {
			status.countSigners()
			status.judgeProtection(c.verifier.Trust().Lineage())
			return status, nil
		}
	}
}

// NodeStatus asks one node.
func (c *Client) NodeStatus(ctx context.Context, name string) (*NodeStatus, error) {
	peer, ok := c.network.listed().Node(name)
	if !ok {
		directory, err := c.Directory(ctx)
		if err != nil {
			return nil, err
		}
		if peer, ok = directory.Node(name); !ok {
			return nil, errorf(NotNow, RuleNoNode, "the directory lists no node %.40q", name)
		}
	}
	status, err := c.survey(ctx, []governance.Peer{peer}, false)
	if err != nil {
		return nil, err
	}
	return &status.Nodes[0], nil
}

// survey returns an error only if the nodes refuse the client.
func (c *Client) survey(ctx context.Context, peers []governance.Peer, patient bool) (*Status, error) {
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
			node, err := c.examine(ctx, peer)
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
			} else if r.err == nil {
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
	for i := range status.Nodes {
		node := &status.Nodes[i]
		status.Commit = max(status.Commit, node.Commit)
		if node.Leader == node.Name && node.Term >= status.Term {
			status.Leader, status.Term = node.Name, node.Term
		}
	}
	if status.Leader == "" {
		status.hearOfLeader()
	}
	status.History = status.countHistory()
	return status, nil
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

// examine returns what a node says of itself, or why it has not.
func (c *Client) examine(ctx context.Context, peer governance.Peer) (NodeStatus, error) {
	e := c.network.endpointOf(peer)
	node := NodeStatus{Account: Account{Name: peer.Name, Role: string(peer.Role)}, Owner: peer.Owner, Address: e.address}
	account, err := c.account(ctx, e)
	var detail protocol.Detail
	closed, hungUp := errors.AsType[hangUp](err)
	if hungUp {
		detail = closed.failure.Detail
	}
	switch node.Up = err == nil; {
	case node.Up && peer.Role == governance.Retired && c.predatesOrder(peer.Name, account):
		node.Up, node.Ended, node.Trouble, err = false, true, errEnded.Error(), errEnded
	case node.Up:
		account.Name, account.Role = node.Name, node.Role
		node.Account = *account
	case peer.Role == governance.Retired && detail == protocol.DetailRetireeSafe:
		node.Up, node.SafeToStop = true, true
	case peer.Role == governance.Retired && detail == protocol.DetailRetireeNeeded:
		node.Up, node.Keep = true, closed.failure.Reason
	case detail == protocol.DetailStandingBy:
		node.Trouble, node.Unheard = closed.failure.Reason, true
	default:
		node.Trouble, node.Mending = err.Error(), detail == protocol.DetailMending
		_, spoke := errors.AsType[*protocol.Failure](err)
		node.Unheard = spoke || ctx.Err() != nil || hedge.TimedOut(err)
	}
	return node, err
}

var errEnded = errors.New("it still runs, though a recovery order has ended it: its owner must stop it, and delete its signing.key")

// predatesOrder tells whether a node is from before the client's recovery order. A node of release 0.4.0 names only the order's signers.
func (c *Client) predatesOrder(name string, account *Account) bool {
	trust := c.Order()
	o := trust.Order()
	return o != nil && (!slices.Equal(account.OrderSigners, o.Signers()) || account.Order != "" && account.Order != trust.Fingerprint() ||
		slices.ContainsFunc(trust.Sets()[:o.Set.Number], func(set entry.NodeSet) bool { return set.Has(name) }))
}

// account asks over the standing link if there is one. If there is none, or it is silent, it dials, so that the answer
// tells of the node now, not of the client's last attempt.
func (c *Client) account(ctx context.Context, e endpoint) (*Account, error) {
	w := &c.network
	if !w.enter() {
		return nil, errClosed()
	}
	defer c.background.Done()
	var undialled error
	ways := []func(context.Context) (*Account, error){func(ctx context.Context) (account *Account, _ error) {
		account, undialled = w.dialForAccount(ctx, e)
		return account, undialled
	}}
	pause := pingAfter + doubtAfter
	w.mu.Lock()
	if n := w.nodes[e.name]; n != nil && n.usable() {
		ways, pause = slices.Insert(ways, 0, n.openLinks()[0].account), pause+n.roundTrip
	} else if n != nil && n.trouble == nil {
		ways = slices.Insert(ways, 0, n.firstAccount)
	}
	w.mu.Unlock()
	account, err := hedge.Race[*Account]{Pause: pause, Attempt: func(ctx context.Context, way int) (*Account, error) { return ways[way](ctx) }}.Among(ctx, len(ways))
	if errors.Is(err, errNoFirstLink) {
		err = cmp.Or(undialled, ctx.Err(), err)
	}
	return account, err
}

var errNoFirstLink = errors.New("the client's first dial has brought no link")

// firstAccount waits for the dial with which a new client begins, which spares both sides a second handshake.
func (n *node) firstAccount(ctx context.Context) (*Account, error) {
	for w := &n.client.network; ; {
		w.mu.Lock()
		changed, links, failed := *w.changed.Load(), n.openLinks(), n.trouble != nil
		w.mu.Unlock()
		if failed || ctx.Err() != nil || n.life.Err() != nil {
			return nil, errNoFirstLink
		} else if len(links) > 0 {
			return w.accountOverNew(ctx, links[0])
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-n.life.Done():
		}
	}
}

func (w *network) dialForAccount(ctx context.Context, e endpoint) (*Account, error) {
	n := w.newNode(ctx, e)
	defer n.end()
	defer context.AfterFunc(w.client.life, n.end)()
	l, err := n.open(n.life, nil, nil)
	if err != nil {
		return nil, err
	}
	return w.accountOverNew(ctx, l)
}

// accountOverNew first learns the node's directory, since the client may be new, and its own old.
func (w *network) accountOverNew(ctx context.Context, l *link) (*Account, error) {
	if body, err := l.ask(ctx, protocol.KindWatch, &protocol.Watch{}, false); err == nil {
		if pulse, err := protocol.ParsePulse(body); err == nil && pulse.Directory != w.directoryHash() {
			_ = w.refresh(ctx, l) // a node that has no directory to show still has a status
		}
	}
	return l.account(ctx)
}

func (l *link) account(ctx context.Context) (*Account, error) {
	body, err := l.ask(ctx, protocol.KindStatus, protocol.Raw(nil), false)
	if err != nil {
		return nil, err
	}
	return protocol.ParseJSON[Account](body)
}

// AwaitLeader returns the leader's name once the client has all of its connections to the node that takes its writes.
func (c *Client) AwaitLeader(ctx context.Context) (string, error) {
	for {
		changed := *c.network.changed.Load()
		if n := c.network.entry.Load(); n != nil && n.pick() != nil && len(n.openLinks()) >= c.options.Connections {
			if name := c.network.leaderThrough(n); name != "" {
				return name, nil
			}
		}
		select {
		case <-changed:
		case <-time.After(tick):
		case <-c.life.Done():
			return "", errClosed()
		case <-ctx.Done():
			return "", gaveUp(ctx, c.network.obstacle(""))
		}
	}
}
