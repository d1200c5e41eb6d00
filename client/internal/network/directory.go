package network

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
)

// Listed returns the newest directory that has been verified.
func (w *Network) Listed() *governance.Directory {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.directory
}

// ListedSize returns the size of the ledger as of which the directory holds.
func (w *Network) ListedSize() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.listedAt + 1
}

func (w *Network) directoryHash() merkle.Hash {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.hash
}

func (w *Network) links() []entry.Link { return w.config.Verifier.Trust().Lineage().Links }

// DirectoryCall returns the call whose answer Learn takes.
func (w *Network) DirectoryCall() protocol.DirectoryCall {
	return protocol.DirectoryCall{Held: len(w.links())}
}

// follow learns the directory that a node has named, unless the client has it, and tells whether that has worked. All nodes
// name a new one at once, and their answers to every client would overflow a narrow path. So each gives the one before it a moment.
func (w *Network) follow(ctx context.Context, l *Link, named merkle.Hash) bool {
	if named == w.directoryHash() {
		return true
	}
	select {
	case w.following <- struct{}{}:
		defer func() { <-w.following }()
	case <-time.After(longestRoundTrip):
	}
	return named == w.directoryHash() || w.refresh(ctx, l) == nil
}

// refresh learns the lineage and the directory from the node at a link.
func (w *Network) refresh(ctx context.Context, l *Link) error {
	for {
		call := w.DirectoryCall()
		asking, cancel := context.WithTimeout(ctx, dialTimeout)
		body, err := l.ask(asking, protocol.KindDirectory, call, false)
		cancel()
		if err != nil {
			return err
		}
		if more, err := w.Learn(call, body); !more || err != nil {
			return err
		}
	}
}

// Learn takes the answer to a call, and tells whether another page must follow. It adopts the directory
// of the last, if that verifies and is the newest yet.
func (w *Network) Learn(call protocol.DirectoryCall, body []byte) (more bool, err error) {
	reply, err := w.extend(body)
	if err != nil {
		return false, err
	}
	if _, err := reply.HeldAfter(call.Held); err != nil || reply.More {
		return reply.More, err
	}
	directory, err := w.verify(reply)
	if err != nil {
		return false, err
	}
	if root, err := entry.ParseRoot(reply.Root.Entry); err == nil {
		w.noteCertified(root.Time)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if reply.Root.Position > w.listedAt {
		if directory.Hash() != w.hash {
			w.news.Store(true)
		}
		w.list(directory, reply.Root.Position)
		w.proof = reply
	}
	return false, nil
}

// extend parses the body of a DirectoryReply, and extends the lineage by it.
func (w *Network) extend(body []byte) (*protocol.DirectoryReply, error) {
	reply, err := protocol.ParseJSON[protocol.DirectoryReply](body)
	if err != nil {
		return nil, err
	}
	return reply, w.config.Verifier.Extend(reply.Links)
}

func (w *Network) verify(reply *protocol.DirectoryReply) (*governance.Directory, error) {
	if err := w.config.Verifier.CheckInclusion(&reply.Root); err != nil {
		return nil, err
	}
	return reply.Listed()
}

// Proof returns the newest directory with the whole lineage, as Start takes it, or nil if no root entry has proved it.
func (w *Network) Proof() []byte {
	w.mu.Lock()
	proof := w.proof
	w.mu.Unlock()
	if proof == nil {
		return nil
	}
	whole := *proof
	whole.Links = w.links()
	return protocol.JSON(&whole)
}

// TakeNews tells whether a node has shown another directory since the last call.
func (w *Network) TakeNews() bool { return w.news.Swap(false) }

// loadCache returns the directory of an earlier Proof or, if that is not valid, that of the genesis or the recovery order.
func (w *Network) loadCache(body []byte) (*governance.Directory, uint64) {
	trust := w.config.Verifier.Trust()
	if reply, err := w.extend(body); err == nil {
		if directory, err := w.verify(reply); err == nil && reply.Root.Position > installed.Position(trust) {
			w.proof = reply
			return directory, reply.Root.Position
		}
	}
	return installed.Directory(trust, w.config.Genesis), installed.Position(trust)
}

// list keeps contact with exactly the nodes of a directory that have not retired. It needs w.mu.
func (w *Network) list(directory *governance.Directory, position uint64) {
	w.directory, w.hash, w.listedAt = directory, directory.Hash(), position
	old := w.nodes
	w.nodes = map[string]*Node{}
	for _, peer := range directory.Nodes {
		if peer.Role == governance.Retired {
			continue
		}
		e := w.endpointOf(peer)
		if n := old[e.Name]; n != nil && n.endpoint == e {
			w.nodes[e.Name] = n
			delete(old, e.Name)
		} else if !w.stopped {
			w.nodes[e.Name] = w.contact(e)
		}
	}
	for _, n := range old {
		n.end()
	}
	w.update()
}

func (w *Network) endpointOf(peer governance.Peer) endpoint {
	return endpoint{Name: peer.Name, Owner: peer.Owner, address: w.AddressOf(peer), key: peer.TLSKey}
}

// AddressOf returns where the client dials a node.
func (w *Network) AddressOf(peer governance.Peer) string {
	return cmp.Or(w.config.Addresses[peer.Name], peer.Address)
}

func (w *Network) newNode(life context.Context, e endpoint) *Node {
	const lots = 1 << 40
	n := &Node{endpoint: e, Trusted: w.trusts(e), network: w, wake: wake.New(), endDial: func() {}, lot: rand.Int64N(lots)}
	if n.Trusted { // it wins against any other, since its refusals need no second node
		n.lot -= lots
	}
	n.life, n.end = context.WithCancel(life)
	return n
}

func (w *Network) contact(e endpoint) *Node {
	n := w.newNode(w.config.Life, e)
	w.config.Background.Go(n.run)
	return n
}

// Relist is list for a directory that no root entry proves, and that may be of an earlier position than the last.
func (w *Network) Relist(directory *governance.Directory, position uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.proof, w.certifiedClock = nil, 0
	w.list(directory, position)
}
