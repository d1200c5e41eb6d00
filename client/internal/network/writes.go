package network

import (
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
)

// Writer is what the network asks of whoever sends the writes. The network may hold its own lock as it calls, so the
// writer must not hold its lock while it calls the network, except for the methods that say that they need it.
type Writer interface {
	// Redirect names the entry node, or nil. Writes in flight to the lost nodes are to be sent again.
	Redirect(entry *Node, lost []*Node)
	// SetPath says how long a write is expected to take.
	SetPath(time.Duration)
	// Prepare is to call WidenFor, with all unfinished writes, on a distant node that may soon take them.
	Prepare(*Node)
	// Relink is to run a change under the writer's lock, and then look again for a link.
	Relink(change func())
	// LongestFlight returns for how long the oldest request that is under way has been.
	LongestFlight() time.Duration
}

// Backlog is what the writer keeps up to date for the network, which reads it with no lock.
type Backlog struct {
	ResumedAt    atomic.Int64         // when the last outage ended, or 0 once the entry node has had no room for a new write
	Behind       atomic.Bool          // signers are draining a backlog, as of the last tick
	Light        atomic.Bool          // some writes wait, and no more than a new connection carries at once; likewise
	TurnedAwayBy atomic.Pointer[Node] // see turnsAway; nil once no write waits
}

// Load notes a request of some bytes that is about to leave on the link. It needs the writer's lock.
func (l *Link) Load(bytes int) {
	l.load += bytes
	l.Node.owed.Add(1)
}

// Unload undoes Load, once the request has been answered or recalled. It needs the writer's lock.
func (l *Link) Unload(bytes int) {
	l.load -= bytes
	l.Node.owed.Add(-1)
}

// NoteWrote takes how long the node took to answer a write, and the last path that the writer was given.
func (n *Node) NoteWrote(wait, path time.Duration) {
	if n.answers.Add(1); int64(wait) > n.slowest.Load() {
		n.slowest.Store(int64(wait))
	}
	if n.noteServed(); !n.wrote.Load() {
		n.wrote.Store(true)
	}
	if wait < stallAfter+path && !n.prompt.Load() {
		n.prompt.Store(true)
	}
}

// Distant tells whether the node is in another region than the client.
func (n *Node) Distant() bool { return n.distant.Load() }

// Settled returns protocol.Pulse.Settled, by the node's last word.
func (n *Node) Settled() entry.Time { return entry.Time(n.settled.Load()) }

// NoteWaiting says that writes are waiting, so that a handshake which hangs is worth repeating.
func (w *Network) NoteWaiting(now time.Duration) { w.retake.want(now) }
