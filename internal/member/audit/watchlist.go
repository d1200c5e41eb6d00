package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
)

// WatchList follows the ledger's directory. For each round it gives each node a new client, which talks to that node
// alone and knows only the genesis. Any other client has settled on a lineage and a session, and would discard the
// very answers that show a fork.
type WatchList struct {
	guide   *client.Client
	only    []string
	clients []*client.Client
	guided  bool // the guide has answered before, so it needs no time to connect
}

// shortWait is how long a node that takes no connection may hold up a round. A far node needs longer to answer.
const shortWait = 3 * time.Second

// watched is a node that is known to take connections, or not.
type watched struct {
	Node
	peer      governance.Peer
	connected atomic.Bool
}

// Newest corrects the node's client, which learns that a node is listed only from that node's own answer.
func (w *watched) Newest(ctx context.Context) (*receipt.Anchor, error) {
	anchor, err := w.Node.Newest(ctx)
	if cause, ok := errors.AsType[*client.Error](err); ok && cause.Rule == client.RuleNoNode && w.peer.Role != governance.Retired {
		err = fmt.Errorf("node %s has not answered", w.peer.Name)
	}
	return anchor, err
}

// waitFor returns the context for one question to a node.
func waitFor(ctx context.Context, node Node, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	early := time.AfterFunc(shortWait, func() {
		if w, ok := node.(*watched); ok && !w.connected.Load() {
			cancel()
		}
	})
	return ctx, func() { early.Stop(); cancel() }
}

// NewWatchList returns a list of the named nodes, or if there are none, of all that have not retired.
func NewWatchList(guide *client.Client, only []string) *WatchList {
	return &WatchList{guide: guide, only: only}
}

// Nodes returns the nodes by name, and closes those that it returned before. If no directory comes in time, the
// last one stands, and a name that it lacks is a node that cannot be reached.
func (l *WatchList) Nodes(ctx context.Context, timeout time.Duration) (map[string]Node, error) {
	l.Close()
	if l.guided {
		timeout = min(timeout, shortWait)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, unanswered := l.guide.Directory(ctx)
	l.guided = l.guided || unanswered == nil
	directory, nodes := l.guide.KnownDirectory(), map[string]Node{}
	for _, name := range l.only {
		if _, known := directory.Node(name); !known && unanswered == nil {
			return nil, fmt.Errorf("the ledger lists no node %.40q", name)
		}
		nodes[name] = unlisted{err: unanswered}
	}
	for _, peer := range directory.Nodes {
		if len(l.only) == 0 && peer.Role != governance.Retired || slices.Contains(l.only, peer.Name) {
			node, err := l.connect(peer)
			if err != nil {
				return nil, err
			}
			nodes[peer.Name] = node
		}
	}
	return nodes, nil
}

// unlisted is a node whose address is not known yet. With no checkpoint, it is asked nothing else.
type unlisted struct {
	Node
	err error
}

func (u unlisted) Newest(context.Context) (*receipt.Anchor, error) {
	return nil, fmt.Errorf("no node has given a list that names it: %w", u.err)
}

func (l *WatchList) connect(peer governance.Peer) (*watched, error) {
	genesis, profile, w := l.guide.Genesis(), *l.guide.Profile(), &watched{peer: peer}
	present := cmp.Or(profile.Addresses[peer.Name], peer.Address)
	profile.Dir, profile.Seeds = "", nil
	if founder, _ := genesis.Roster().Directory().Node(peer.Name); founder.Address != peer.Address {
		profile.Seeds = []string{present}
	}
	dial := func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != "" && node != peer.Name {
			return nil, errors.ErrUnsupported
		}
		conn, err := client.Dial(ctx, node, address)
		if err == nil || address == present {
			w.connected.Store(err == nil)
		}
		return conn, err
	}
	c, err := client.New(&profile, genesis, client.Options{Node: peer.Name, Dial: dial, NoSession: true, NoDetours: true, Order: l.guide.Order()})
	if err == nil {
		w.Node, l.clients = Through(c), append(l.clients, c)
	}
	return w, err
}

// Close ends the list's own clients.
func (l *WatchList) Close() {
	for _, c := range l.clients {
		_ = c.Close() // they store nothing
	}
	l.clients = nil
}

// SeekFork is for a client that got no good answer, perhaps since the nodes have left the history that it knows.
// It compares each node with an anchor, and with an export unless that is nil. It returns a *Fork, or nil.
func SeekFork(ctx context.Context, guide *client.Client, timeout time.Duration, pinned *receipt.Anchor, export *Export) error {
	list := NewWatchList(guide, nil)
	defer list.Close()
	nodes, _ := list.Nodes(ctx, 0) // if that fails there is no node to compare
	m := Monitor{ID: guide.Genesis().ID(), Timeout: timeout, Head: pinned}
	sightings, err := m.Round(ctx, nodes)
	for _, s := range sightings {
		if err == nil && export != nil && s.anchor != nil {
			if fork, ok := errors.AsType[*Fork](export.Admits(s.anchor)); ok {
				return fork
			}
		}
	}
	return err
}
