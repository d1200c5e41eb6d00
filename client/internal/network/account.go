package network

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport/hedge"
)

// Account asks a node for its status, over the standing link if there is one. If there is none, or it is silent, it dials, so that the answer
// tells of the node now, not of the client's last attempt.
func (w *Network) Account(ctx context.Context, peer governance.Peer) (*protocol.Status, error) {
	e := w.endpointOf(peer)
	var undialled error
	ways := []func(context.Context) (*protocol.Status, error){func(ctx context.Context) (account *protocol.Status, _ error) {
		account, undialled = w.dialForAccount(ctx, e, nil)
		return account, undialled
	}}
	pause := pingAfter + doubtAfter
	w.mu.Lock()
	if n := w.nodes[e.Name]; n != nil && n.usable() {
		ways, pause = slices.Insert(ways, 0, n.openLinks()[0].account), pause+n.roundTrip
	} else if n != nil && n.trouble == nil {
		ways = slices.Insert(ways, 0, n.firstAccount)
	}
	w.mu.Unlock()
	account, err := hedge.Race[*protocol.Status]{Pause: pause, Attempt: func(ctx context.Context, way int) (*protocol.Status, error) { return ways[way](ctx) }}.Among(ctx, len(ways))
	if errors.Is(err, errNoFirstLink) {
		err = cmp.Or(undialled, ctx.Err(), err)
	}
	return account, err
}

// AccountBy is Account by a detour through a guide.
func (w *Network) AccountBy(ctx context.Context, peer, guide governance.Peer) (*protocol.Status, error) {
	by := w.newNode(ctx, w.endpointOf(guide))
	defer by.end()
	return w.dialForAccount(ctx, w.endpointOf(peer), by)
}

var errNoFirstLink = errors.New("the client's first dial has brought no link")

// firstAccount waits for the dial with which a new client begins, which spares both sides a second handshake.
func (n *Node) firstAccount(ctx context.Context) (*protocol.Status, error) {
	for w := n.network; ; {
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

func (w *Network) dialForAccount(ctx context.Context, e endpoint, guide *Node) (*protocol.Status, error) {
	n := w.newNode(ctx, e)
	defer n.end()
	defer context.AfterFunc(w.config.Life, n.end)()
	l, err := n.open(n.life, guide, nil)
	if err != nil {
		return nil, err
	}
	return w.accountOverNew(ctx, l)
}

// accountOverNew first learns the node's directory, since the client may be new, and its own old.
func (w *Network) accountOverNew(ctx context.Context, l *Link) (*protocol.Status, error) {
	if body, err := l.ask(ctx, protocol.KindWatch, &protocol.Watch{}, false); err == nil {
		if pulse, err := protocol.ParsePulse(body); err == nil && pulse.Directory != w.directoryHash() {
			_ = w.refresh(ctx, l) // a node that has no directory to show still has a status
		}
	}
	return l.account(ctx)
}

func (l *Link) account(ctx context.Context) (*protocol.Status, error) {
	body, err := l.ask(ctx, protocol.KindStatus, protocol.Raw(nil), false)
	if err != nil {
		return nil, err
	}
	return protocol.ParseJSON[protocol.Status](body)
}
