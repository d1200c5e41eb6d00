package client

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// network is what the client knows of the nodes: who they are, which are up, and which leads.
type network struct {
	crowdedUntil atomic.Int64 // a near node has lately found its path full
	client       *Client
	leader       atomic.Pointer[node]          // nil unless it is in reach itself
	entry        atomic.Pointer[node]          // nil while no node that the client would use knows a leader
	reader       atomic.Pointer[node]          // gets linearizable reads first; nil while entry is
	changed      atomic.Pointer[chan struct{}] // closed and replaced when a node comes or goes, or its outlook or fitness changes

	mu                sync.Mutex
	nodes             map[string]*node
	directory         *governance.Directory
	proof             *protocol.DirectoryReply // of the directory, unless that is the genesis's
	hash              merkle.Hash
	listedAt          uint64 // the position of the root entry that vouched for the directory
	certifiedClock    int64  // like node.clock, by the root entries that have vouched for directories
	stopped           bool
	routed            protocol.Outlook // the entry node's, when the writer last heard of it
	path              time.Duration    // likewise
	settling, settled uint64           // terms; see awaitsLeader
	standby           *node            // distant, and has been dialled in time to take over
	staysUntil        time.Duration    // see staysWith
	race              race
	detours           detours
	replaceFile       func(path string, content []byte, mode os.FileMode) error // stores the directory

	retake    retake
	following chan struct{} // full while a directory that a node has named is being fetched
	unstored  atomic.Bool   // the profile lacks the directory
}

func (w *network) start(c *Client, cache []byte) {
	w.client, w.nodes, w.following = c, map[string]*node{}, make(chan struct{}, 1)
	w.replaceFile = files.Replace
	w.changed.Store(new(make(chan struct{})))
	directory, position := w.loadCache(cache)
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
		if !n.wasLeader || outlook.Leader == n.name {      // else the silence was its own; see leaveDeposed
			n.silent = 0
		}
	}
	if named := w.nodes[outlook.Leader]; named != nil && named != n {
		w.chase(named, outlook.Term)
	}
	w.update()
}

func (w *network) setDown(n *node, dialled time.Duration, cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.up, n.linked, n.trouble, n.dialledAt = false, false, cause, dialled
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

// wanted tells whether writes may be waiting for a connection to n: there is no entry node, a
// node says that n leads in a later term than any in reach, or they are late at a farther node.
func (w *network) wanted(n *node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	leader := w.leader.Load()
	for _, other := range w.nodes {
		if leader != nil && other.up && other.outlook.Leader == n.name && other.outlook.Term > leader.outlook.Term {
			return true
		}
	}
	return leader == nil && (w.needsLeader() || w.entry.Load().outlook.Leader == n.name) || w.regrets(n, w.client.elapsed())
}

// distrust passes over a node whose answer did not verify, for a while.
func (w *network) distrust(n *node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.distrusted = w.client.elapsed() + distrustFor
	w.update()
}

func (n *node) usable() bool {
	return n.up && n.distrusted == 0 && !n.contradicted && len(n.openLinks()) > 0
}

// update picks the leader and the entry node, and wakes those who wait for a change. Only a node's own
// claim makes it the leader: it shows that the node is reachable and ready, where another's word may be early or stale.
func (w *network) update() {
	var leader *node
	for _, n := range w.nodes {
		if n.contradicted = w.contradicted(n); n.usable() && n.outlook.Leader == n.name && (leader == nil || n.outlook.Term > leader.outlook.Term) {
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

// checkLinks runs once a tick.
func (w *network) checkLinks() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, doubted := w.client.elapsed(), false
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
func (w *network) needsLeader() bool {
	entry := w.entry.Load()
	return entry == nil || w.leader.Load() == nil && entry.avoidUntil != 0
}

// obstacle says why no node is serving a call: the named one, or else the entry node.
func (w *network) obstacle(name string) *Error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if name != "" && w.nodes[name] == nil {
		return errorf(NotNow, RuleNoNode, "there is no node %.40q, or it has retired", name)
	}
	if entry := w.entry.Load(); name == "" && entry != nil && entry == w.leader.Load() {
		return errorf(NotNow, RuleNoAnswer, "the leader, %s, has not answered", entry.name)
	} else if name == "" && entry != nil {
		return errorf(NotNow, RuleNoAnswer, "node %s, which follows %s, has not answered", entry.name, entry.outlook.Leader)
	}
	var down []string
	var example error
	for _, other := range slices.Sorted(maps.Keys(w.nodes)) {
		if n := w.nodes[other]; !n.up && (name == "" || name == other) {
			down = append(down, other)
			if errors.Is(n.trouble, sig.ErrCannotSign) {
				return errCannotSign(n.trouble)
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
		return errorf(NotNow, RuleNoAnswer, "node %s has not answered%s", name, detail)
	case len(down) == 0:
		return errorf(NotNow, RuleNoLeader, "no node leads")
	case len(down) == len(w.nodes): // Nodes that have retired look just like that.
		detail += `; if all these nodes have been replaced, add a present node's address to "seeds" in ` + settingsFile
	}
	return errorf(NotNow, RuleNoLeader, "no leader is in reach; no answer from %s%s", strings.Join(down, ", "), detail)
}
