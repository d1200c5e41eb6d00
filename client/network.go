package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// network is what the client knows of the nodes: who they are, which are up, and which leads.
type network struct {
	client     *Client
	leader     atomic.Pointer[node]
	neighbours atomic.Pointer[[]*node]       // see findNeighbours
	changed    atomic.Pointer[chan struct{}] // closed and replaced when a node comes or goes, or the leader changes

	mu        sync.Mutex
	nodes     map[string]*node
	directory *governance.Directory
	hash      merkle.Hash
	listedAt  uint64 // the position of the root entry that vouched for the directory
	stopped   bool

	caching sync.Mutex // orders writes to the profile's copy of the directory
}

func (w *network) start(c *Client) {
	w.client, w.nodes = c, map[string]*node{}
	w.changed.Store(new(make(chan struct{})))
	directory, position := w.loadCache()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.list(directory, position)
	for _, address := range c.profile.Seeds {
		w.contact(endpoint{address: address})
	}
}

func (w *network) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
}

// enter adds a task to the client's background, unless the client is closing.
func (w *network) enter() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopped {
		w.client.background.Add(1)
	}
	return !w.stopped
}

func (w *network) setUp(n *node, outlook protocol.Outlook, roundTrip time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n.up && n.outlook == outlook {
		if n.roundTrip != roundTrip {
			n.roundTrip = roundTrip
			w.findNeighbours(w.leader.Load())
		}
		return
	}
	n.up, n.outlook, n.roundTrip, n.trouble = true, outlook, roundTrip, nil
	if named := w.nodes[outlook.Leader]; named != nil && named != n {
		w.chase(named, outlook.Term)
	}
	w.update()
}

func (w *network) setDown(n *node, cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.up, n.trouble = false, cause
	w.update()
}

// chase acts on hearing that n leads in a term. If n has not said so itself, the path to it may be dead.
func (w *network) chase(n *node, term uint64) {
	if links := n.openLinks(); n.up && n.outlook.Term < term && len(links) > 0 {
		links[0].ping()
	} else if !n.up {
		n.wake.Raise()
	}
}

// wanted tells whether writes may be waiting for a connection to n: there is no leader in reach, or a
// node says that n has succeeded the one that is.
func (w *network) wanted(n *node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	leader := w.leader.Load()
	for _, other := range w.nodes {
		if leader != nil && other.up && other.outlook.Leader == n.name && other.outlook.Term > leader.outlook.Term {
			return true
		}
	}
	return leader == nil
}

// distrust passes over a node whose answer did not verify, for a while.
func (w *network) distrust(n *node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.distrusted = w.client.elapsed() + distrustFor
	w.update()
}

func (n *node) usable() bool { return n.up && n.distrusted == 0 && len(n.openLinks()) > 0 }

// update picks the leader and wakes those who wait for a change. Only a node's claim about itself
// counts: it shows that the node is reachable and ready, where another's word may be early or stale.
func (w *network) update() {
	var leader *node
	for _, n := range w.nodes {
		if n.usable() && n.outlook.Leader == n.name && (leader == nil || n.outlook.Term > leader.outlook.Term) {
			leader = n
		}
	}
	w.findNeighbours(leader)
	if w.leader.Swap(leader) != leader {
		w.client.writer.redirect(leader)
	}
	close(*w.changed.Swap(new(make(chan struct{}))))
}

// checkLinks runs once a tick.
func (w *network) checkLinks() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.client.elapsed()
	for _, n := range w.nodes {
		if n.served.Swap(false) || now-n.lastStrike > strikeLifetime {
			n.strikes = 0
		}
		struck := false
		for _, l := range n.openLinks() {
			struck = l.check() || struck
		}
		if struck && now-n.lastStrike > closeAfter {
			n.strikes, n.lastStrike = min(n.strikes+1, maxStrikes), now
		}
		if n.distrusted != 0 && now > n.distrusted {
			n.distrusted = 0
			w.update()
		}
		if named := w.nodes[n.outlook.Leader]; w.leader.Load() == nil && n.up && named != nil && !named.up {
			w.chase(named, n.outlook.Term)
		}
	}
}

// obstacle says why no node is serving a call: the named one, or else the leader.
func (w *network) obstacle(name string) *Error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if name != "" && w.nodes[name] == nil {
		return errorf(NotNow, RuleNoNode, "there is no node %.40q, or it has retired", name)
	}
	if leader := w.leader.Load(); name == "" && leader != nil {
		return errorf(NotNow, RuleNoAnswer, "the leader, %s, has not answered", leader.name)
	}
	var down []string
	var example error
	for _, other := range slices.Sorted(maps.Keys(w.nodes)) {
		if n := w.nodes[other]; !n.up && (name == "" || name == other) {
			down = append(down, other)
			if example == nil {
				example = n.trouble
			}
		}
	}
	detail := ""
	if example != nil {
		detail = fmt.Sprintf(" (%v)", example)
	}
	switch {
	case name != "":
		return errorf(NotNow, RuleNoAnswer, "node %s has not answered%s", name, detail)
	case len(down) == 0:
		return errorf(NotNow, RuleNoLeader, "no node leads")
	}
	return errorf(NotNow, RuleNoLeader, "no leader is in reach; no answer from %s%s", strings.Join(down, ", "), detail)
}
