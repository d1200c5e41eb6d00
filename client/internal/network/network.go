// Package network keeps a client's connections to the nodes, and chooses which node gets each call. It knows nothing of
// what the calls mean, and takes no node's word for the directory.
//
// A [Network] has a [Node] for each node of the newest directory that it has verified. Each Node keeps a Watch open, over one or more
// connections of type [Link]. While a node cannot be dialled, another may carry its links: see detour.go.
//
//   - Writes go to one entry node. The Network tells its [Writer] which that is, and when it has left one that is stuck. entry.go
//     makes the choice, and fitness.go gathers the evidence.
//   - A read is a [Question], which [Network.Ask] puts to one node after another. Whether one node's answer will do is left to the caller.
//
// The network keeps no timers for calls. Its owner calls [Network.Tick], and all waits for silent nodes are counted in those ticks.
package network

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// tick is the time between two calls of Tick.
const tick = budget.ClientTick

// Config is all that a Network is told of its client.
type Config struct {
	Life       context.Context // ends with the client
	Background *sync.WaitGroup // counts the goroutines that must end before the client has closed
	Opened     time.Time       // all times that are a time.Duration count from this
	Writer     Writer
	Backlog    *Backlog

	Genesis    *governance.Genesis
	Verifier   *verifier.Verifier
	Order      func() *receipt.Trust // changes when the client takes up a recovery order
	OwnClock   func() entry.Time     // the time on this machine, or 0 if the client tells none
	Credential sig.Signer

	// These are as in the client's profile, whose settings are in the file at SettingsPath.
	Member       string
	Trust, Seeds []string
	Addresses    map[string]string
	SettingsPath string

	// These are as in the client's options.
	Dial        func(ctx context.Context, node, address string) (net.Conn, error)
	Connections int
	Timeout     time.Duration
	NoDetours   bool
}

// Network is what the client knows of the nodes: who they are, which are up, and which leads.
type Network struct {
	crowdedUntil atomic.Int64 // a near node has lately found its path full
	config       Config
	leader       atomic.Pointer[Node]          // nil unless it is in reach itself
	entry        atomic.Pointer[Node]          // nil while no node that the client would use knows a leader
	reader       atomic.Pointer[Node]          // gets linearizable reads first; nil while entry is
	changed      atomic.Pointer[chan struct{}] // closed and replaced when a node comes or goes, or its outlook or fitness changes

	mu                sync.Mutex
	nodes             map[string]*Node
	directory         *governance.Directory
	proof             *protocol.DirectoryReply // of the directory, unless that is the genesis's
	hash              merkle.Hash
	listedAt          uint64 // the position of the root entry that vouched for the directory
	certifiedClock    int64  // like node.clock, by the root entries that have vouched for directories
	stopped           bool
	routed            protocol.Outlook // the entry node's, when the writer last heard of it
	path              time.Duration    // likewise
	settling, settled uint64           // terms; see awaitsLeader
	standby           *Node            // distant, and has been dialled in time to take over
	staysUntil        time.Duration    // see staysWith
	race              race
	detours           detours

	retake        retake
	following     chan struct{} // full while a directory that a node has named is being fetched
	news          atomic.Bool   // see TakeNews
	handshakeTurn chan struct{} // full while the credential signs for one; see handshakeKey
	boxes         sync.Pool     // of remindedBox
}

// Start begins to dial the nodes. cache is an earlier Proof, or anything else. The writer may be called before Start returns.
func (w *Network) Start(config Config, cache []byte) {
	w.config, w.nodes = config, map[string]*Node{}
	w.following, w.handshakeTurn = make(chan struct{}, 1), make(chan struct{}, 1)
	w.changed.Store(new(make(chan struct{})))
	directory, position := w.loadCache(cache)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.list(directory, position)
	for _, address := range config.Seeds {
		w.contact(endpoint{address: address})
	}
}

// Stop keeps the network from adding to the background. What is there ends with Config.Life.
func (w *Network) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
}

// Enter adds a task to the client's background, unless the client is closing.
func (w *Network) Enter() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopped {
		w.config.Background.Add(1)
	}
	return !w.stopped
}

// Sleep waits for d or a wake-up, and reports whether the client is still open.
func (w *Network) Sleep(d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-w.config.Life.Done():
		return false
	case <-time.After(d):
	case <-wake:
	}
	return true
}

func (w *Network) elapsed() time.Duration { return time.Since(w.config.Opened) }

func (w *Network) setUp(n *Node, outlook protocol.Outlook, roundTrip time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.distant.Store(roundTrip >= 2*equallyNear)
	if n.up && n.outlook == outlook {
		if n.roundTrip != roundTrip {
			n.roundTrip = roundTrip
			w.route(w.leader.Load())
		}
		return
	}
	if !n.up && n.detoured() && outlook.Leader != "" { // The others have had all the time that the detour took to hear of that leader.
		for _, other := range w.nodes {
			other.behind = max(other.behind, other.adrift)
		}
	}
	n.up, n.outlook, n.roundTrip, n.trouble = true, outlook, roundTrip, nil
	if n.linked = n.linked || n.led(); n.led() && outlook.Term > n.ledIn {
		n.ledIn, n.stalled, n.suspect = outlook.Term, 0, 0 // it has yet to try this leader
		if !n.wasLeader || outlook.Leader == n.Name {      // else the silence was its own; see leaveDeposed
			n.silent = 0
		}
	}
	if named := w.nodes[outlook.Leader]; named != nil && named != n {
		w.chase(named, outlook.Term)
	}
	w.update()
}

func (w *Network) setDown(n *Node, dialled time.Duration, cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.up, n.linked, n.trouble, n.dialledAt = false, false, cause, dialled
	w.update()
}

// chase acts on hearing that n leads in a term. If n has not said so itself, the path to it may be dead.
func (w *Network) chase(n *Node, term uint64) {
	if links := n.openLinks(); n.up && n.outlook.Term < term && len(links) > 0 {
		links[0].ping()
	} else if !n.up {
		n.wake.Raise()
	}
}

// wanted tells whether writes may be waiting for a connection to n: there is no entry node, a
// node says that n leads in a later term than any in reach, or they are late at a farther node.
func (w *Network) wanted(n *Node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	leader := w.leader.Load()
	for _, other := range w.nodes {
		if leader != nil && other.up && other.outlook.Leader == n.Name && other.outlook.Term > leader.outlook.Term {
			return true
		}
	}
	return leader == nil && (w.needsLeader() || w.entry.Load().outlook.Leader == n.Name) || w.regrets(n, w.elapsed())
}

// Distrust passes over a node whose answer did not verify, for a while.
func (w *Network) Distrust(n *Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.distrusted = w.elapsed() + DistrustFor
	w.update()
}

func (n *Node) usable() bool {
	return n.up && n.distrusted == 0 && !n.contradicted && len(n.openLinks()) > 0
}

// update picks the leader and the entry node, and wakes those who wait for a change. Only a node's own
// claim makes it the leader: it shows that the node is reachable and ready, where another's word may be early or stale.
func (w *Network) update() {
	var leader *Node
	for _, n := range w.nodes {
		if n.contradicted = w.contradicted(n); n.usable() && n.outlook.Leader == n.Name && (leader == nil || n.outlook.Term > leader.outlook.Term) {
			leader = n
		}
	}
	w.leader.Store(leader)
	w.route(leader)
	for _, n := range w.nodes {
		if w.entry.Load() != nil && w.lost(n) {
			for _, l := range n.openLinks() {
				l.remind(true)
			}
		}
	}
	close(*w.changed.Swap(new(make(chan struct{}))))
}

// Tick pings and closes silent links, and judges the nodes. It must be called once in each budget.ClientTick.
func (w *Network) Tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, doubted := w.elapsed(), false
	for _, n := range w.nodes {
		if n.served.Swap(false) || now-n.lastStrike > strikeLifetime {
			n.strikes = 0
		}
		n.closeIdle()
		struck := false
		var all upload
		for _, l := range n.openLinks() {
			l.remind(false)
			sent := l.uplink.measure(l.conn.Unsent())
			all = upload{all.moved + sent.moved, all.waiting + sent.waiting}
			pinged, closed := l.check(sent)
			if struck = struck || closed; pinged && n == w.entry.Load() {
				doubted = true
			}
		}
		if struck = n.checkDoubt(struck) || struck; struck && now-n.lastStrike > closeAfter {
			n.strikes, n.lastStrike = min(n.strikes+1, maxStrikes), now
		}
		if n.distrusted != 0 && now > n.distrusted {
			n.distrusted = 0
			w.update()
		}
		if w.checkFitness(n, now, n.line.slow(all, n.roundTrip) || n.receiving(now)) {
			w.update()
		}
		if named := w.nodes[n.outlook.Leader]; w.needsLeader() && n.up && named != nil && !named.up {
			w.chase(named, n.outlook.Term)
		}
	}
	w.checkRace(now)
	w.checkDetours(now)
	w.boundClock(w.entry.Load())
	// What has silenced the entry node, such as a firewall's restart, may have hit those that would replace it.
	for _, n := range w.nodes {
		if links := n.openLinks(); doubted && len(links) > 0 {
			links[0].challenge()
		}
	}
}

// needsLeader tells whether no other node can stand in for a leader that is out of reach. It needs w.mu.
func (w *Network) needsLeader() bool {
	entry := w.entry.Load()
	return entry == nil || w.leader.Load() == nil && entry.avoidUntil != 0
}

// Obstacle says why no node is serving a call: the named one, or else the entry node.
func (w *Network) Obstacle(name string) *Failure {
	w.mu.Lock()
	defer w.mu.Unlock()
	if name != "" && w.nodes[name] == nil {
		return Failf(RuleNoNode, "there is no node %.40q, or it has retired", name)
	}
	if entry := w.entry.Load(); name == "" && entry != nil && entry == w.leader.Load() {
		return Failf(RuleNoAnswer, "the leader, %s, has not answered", entry.Name)
	} else if name == "" && entry != nil {
		return Failf(RuleNoAnswer, "node %s, which follows %s, has not answered", entry.Name, entry.outlook.Leader)
	}
	var down []string
	var example error
	for _, other := range slices.Sorted(maps.Keys(w.nodes)) {
		if n := w.nodes[other]; !n.up && (name == "" || name == other) {
			down = append(down, other)
			if errors.Is(n.trouble, sig.ErrCannotSign) {
				return CannotSign(n.trouble)
			} else if example == nil {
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
		return Failf(RuleNoAnswer, "node %s has not answered%s", name, detail)
	case len(down) == 0:
		return Failf(RuleNoLeader, "no node leads")
	case len(down) == len(w.nodes): // Nodes that have retired look just like that.
		detail += `; if all these nodes have been replaced, add a present node's address to "seeds" in ` + filepath.Base(w.config.SettingsPath)
	}
	return Failf(RuleNoLeader, "no leader is in reach; no answer from %s%s", strings.Join(down, ", "), detail)
}
