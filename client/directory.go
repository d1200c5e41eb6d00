package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// cacheFile holds the newest directory, with its whole proof. It is verified again at each start.
const cacheFile = "network.json"

// Directory returns the admitted nodes, verified from the genesis, after asking a node for its newest.
// They are not behind the session.
func (c *Client) Directory(ctx context.Context) (*governance.Directory, error) {
	return inOneEra(c, func(order *receipt.Trust) (*governance.Directory, error) { return c.directory(ctx, order) })
}

func (c *Client) directory(ctx context.Context, order *receipt.Trust) (*governance.Directory, error) {
	seen := c.session.MinSize()
	for more := true; more; {
		call := c.network.directoryCall()
		err := c.ask(ctx, question{kind: protocol.KindDirectory, body: call, node: c.options.Node, fresh: true, order: order}, func(_ *link, body []byte) (err error) {
			if more, err = c.network.learn(call, body); more || err != nil {
				return err
			}
			if err := c.session.Advance(seen, c.network.listedSize()); err != nil {
				return protocol.Failf(protocol.CodeUnavailable, "its directory is behind: %v", err) // the call cannot tell it the session
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return c.network.listed(), nil
}

// KnownDirectory returns the newest directory that the client or its profile has verified. It asks no node.
func (c *Client) KnownDirectory() *governance.Directory { return c.network.listed() }

func (w *network) listed() *governance.Directory {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.directory
}

// listedSize returns the size of the ledger as of which the directory holds.
func (w *network) listedSize() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.listedAt + 1
}

func (w *network) directoryHash() merkle.Hash {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.hash
}

func (w *network) links() []entry.Link { return w.client.verifier.Trust().Lineage().Links }

func (w *network) directoryCall() protocol.DirectoryCall {
	return protocol.DirectoryCall{Held: len(w.links())}
}

// follow learns the directory that a node has named, unless the client has it, and tells whether that has worked. All nodes
// name a new one at once, and their answers to every client would overflow a narrow path. So each gives the one before it a moment.
func (w *network) follow(ctx context.Context, l *link, named merkle.Hash) bool {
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
func (w *network) refresh(ctx context.Context, l *link) error {
	for {
		call := w.directoryCall()
		asking, cancel := context.WithTimeout(ctx, dialTimeout)
		body, err := l.ask(asking, protocol.KindDirectory, call, false)
		cancel()
		if err != nil {
			return err
		}
		if more, err := w.learn(call, body); !more || err != nil {
			return err
		}
	}
}

// learn takes the answer to a call, and tells whether another page must follow. It adopts the directory
// of the last, if that verifies and is the newest yet.
func (w *network) learn(call protocol.DirectoryCall, body []byte) (more bool, err error) {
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
		if directory.Hash() != w.hash && !w.client.options.Ephemeral {
			w.unstored.Store(true)
		}
		w.list(directory, reply.Root.Position)
		w.proof = reply
	}
	return false, nil
}

// extend parses the body of a DirectoryReply, and extends the lineage by it.
func (w *network) extend(body []byte) (*protocol.DirectoryReply, error) {
	reply, err := protocol.ParseJSON[protocol.DirectoryReply](body)
	if err != nil {
		return nil, err
	}
	return reply, w.client.verifier.Extend(reply.Links)
}

func (w *network) verify(reply *protocol.DirectoryReply) (*governance.Directory, error) {
	if err := w.client.verifier.CheckInclusion(&reply.Root); err != nil {
		return nil, err
	}
	return reply.Listed()
}

// writeCache stores the newest directory in a profile, with the whole lineage.
func (w *network) writeCache(p *Profile) error {
	w.mu.Lock()
	proof, replace := w.proof, w.replaceFile
	w.mu.Unlock()
	if proof == nil {
		return nil
	}
	whole := *proof
	whole.Links = w.links()
	return replace(p.path(cacheFile), protocol.JSON(&whole), 0o644)
}

// storeDirectory brings the profile's directory up to date.
func (w *network) storeDirectory() {
	if w.unstored.Swap(false) {
		_ = w.writeCache(w.client.profile) // a read-only profile still works, from older addresses
	}
}

func (p *Profile) readCache() (body []byte) {
	if p.Dir != "" {
		body, _ = os.ReadFile(p.path(cacheFile)) // a missing file does not parse
	}
	return body
}

// loadCache returns the directory in a profile's file or, if that is not valid, that of the genesis or the recovery order.
func (w *network) loadCache(body []byte) (*governance.Directory, uint64) {
	trust := w.client.verifier.Trust()
	if reply, err := w.extend(body); err == nil {
		if directory, err := w.verify(reply); err == nil && reply.Root.Position > installed.Position(trust) {
			w.proof = reply
			return directory, reply.Root.Position
		}
	}
	return installed.Directory(trust, w.client.genesis), installed.Position(trust)
}

// list keeps contact with exactly the nodes of a directory that have not retired. It needs w.mu.
func (w *network) list(directory *governance.Directory, position uint64) {
	w.directory, w.hash, w.listedAt = directory, directory.Hash(), position
	old := w.nodes
	w.nodes = map[string]*node{}
	for _, peer := range directory.Nodes {
		if peer.Role == governance.Retired {
			continue
		}
		e := w.endpointOf(peer)
		if n := old[e.name]; n != nil && n.endpoint == e {
			w.nodes[e.name] = n
			delete(old, e.name)
		} else if !w.stopped {
			w.nodes[e.name] = w.contact(e)
		}
	}
	for _, n := range old {
		n.end()
	}
	w.update()
}

func (w *network) endpointOf(peer governance.Peer) endpoint {
	return endpoint{name: peer.Name, owner: peer.Owner, address: cmp.Or(w.client.profile.Addresses[peer.Name], peer.Address), key: peer.TLSKey}
}

func (w *network) newNode(life context.Context, e endpoint) *node {
	const lots = 1 << 40
	n := &node{endpoint: e, trusted: w.client.profile.trusts(e), client: w.client, wake: wake.New(), endDial: func() {}, lot: rand.Int64N(lots)}
	if n.trusted { // it wins against any other, since its refusals need no second node
		n.lot -= lots
	}
	n.life, n.end = context.WithCancel(life)
	return n
}

func (w *network) contact(e endpoint) *node {
	n := w.newNode(w.client.life, e)
	w.client.background.Go(n.run)
	return n
}
