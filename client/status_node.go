package client

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/sig"
)

// askAccount is one way to get a node's account.
type askAccount func(context.Context, governance.Peer) (*Account, error)

// accountsBy asks by a detour through a guide, or directly if that is nil.
func (c *Client) accountsBy(guide *governance.Peer) askAccount {
	return func(ctx context.Context, peer governance.Peer) (*Account, error) {
		if !c.enter() {
			return nil, errClosed()
		}
		defer c.background.Done()
		if guide == nil {
			return c.network.Account(ctx, peer)
		}
		return c.network.AccountBy(ctx, peer, *guide)
	}
}

// examine returns what a node says of itself, or why it has not.
func (c *Client) examine(ctx context.Context, peer governance.Peer, ask askAccount) (NodeStatus, error) {
	node := NodeStatus{Account: Account{Name: peer.Name, Role: string(peer.Role)}, Owner: peer.Owner, Address: c.network.AddressOf(peer)}
	account, err := ask(ctx, peer)
	var detail protocol.Detail
	closed, hungUp := errors.AsType[network.HangUp](err)
	if hungUp {
		detail = closed.Failure.Detail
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
		node.Up, node.Keep = true, closed.Failure.Reason
	case detail == protocol.DetailStandingBy:
		node.Trouble, node.Unheard = closed.Failure.Reason, true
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
