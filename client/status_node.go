package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/sig"
)

// askAccount is one way to get a node's account.
type askAccount func(context.Context, endpoint) (*Account, error)

// examine returns what a node says of itself, or why it has not.
func (c *Client) examine(ctx context.Context, peer governance.Peer, ask askAccount) (NodeStatus, error) {
	e := c.network.endpointOf(peer)
	node := NodeStatus{Account: Account{Name: peer.Name, Role: string(peer.Role)}, Owner: peer.Owner, Address: e.address}
	account, err := ask(ctx, e)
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
	case errors.Is(err, sig.ErrCannotSign):
		node.Trouble, node.Unheard, node.unasked = err.Error(), true, err
	default:
		node.Trouble, node.Mending = err.Error(), detail == protocol.DetailMending
		_, spoke := errors.AsType[*protocol.Failure](err)
		node.Unheard = spoke || ctx.Err() != nil || hedge.TimedOut(err)
	}
	return node, err
}

var errEnded = errors.New("it still runs, though a recovery order has ended it: its owner must stop it, and delete its signing.key")

// predatesOrder tells whether a node is from before the client's recovery order.
func (c *Client) predatesOrder(name string, account *Account) bool {
	trust := c.Order()
	o := trust.Order()
	return o != nil && (!slices.Equal(account.OrderSigners, o.Signers()) || account.Order != trust.Fingerprint() ||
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
		account, undialled = w.dialForAccount(ctx, e, nil)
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

// accountsBy asks by a detour through a guide.
func (c *Client) accountsBy(guide governance.Peer) askAccount {
	return func(ctx context.Context, e endpoint) (*Account, error) {
		w := &c.network
		if !w.enter() {
			return nil, errClosed()
		}
		defer c.background.Done()
		by := w.newNode(ctx, w.endpointOf(guide))
		defer by.end()
		return w.dialForAccount(ctx, e, by)
	}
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

func (w *network) dialForAccount(ctx context.Context, e endpoint, guide *node) (*Account, error) {
	n := w.newNode(ctx, e)
	defer n.end()
	defer context.AfterFunc(w.client.life, n.end)()
	l, err := n.open(n.life, guide, nil)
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
