package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
)

// A recovery may void a sealed issue whose holder has the key. So a document's key depends on the newest recovery order, and an
// issue that was sealed before an order must never reach that order's nodes.

// keyringUnder returns nil if there are no seeds.
func keyringUnder(order *receipt.Trust, seeds *sealing.Keyring) *sealing.Keyring {
	if seeds == nil {
		return nil
	}
	var recoveries []merkle.Hash
	for _, link := range order.Lineage().Links {
		if link.Fingerprint != nil {
			recoveries = append(recoveries, *link.Fingerprint)
		}
	}
	return seeds.After(recoveries...)
}

// sealingUnder returns a client that goes on with c's errand, and whose writes are tied to an order, or to none.
func (c *Client) sealingUnder(order *receipt.Trust) *Client {
	e := c.errand
	e.sealedUnder = order
	return c.on(e)
}

// isSuperseded tells whether the client has begun to take up another order than the one under which an issue was sealed.
func (w *writer) isSuperseded(sealedUnder *receipt.Trust) bool {
	newest := w.newestOrder.Load()
	return sealedUnder != nil && newest != nil && sealedUnder != newest
}

func errSuperseded() *Error {
	return errorf(NotNow, RuleNoAnswer, "the issue was sealed before the client had the newest recovery order, and must be made again")
}

// withdrawSealedBefore ends the waiting issues that were sealed before an order, and takes no more of them.
func (w *writer) withdrawSealedBefore(order *receipt.Trust) {
	w.mu.Lock()
	w.newestOrder.Store(order)
	calls := slices.DeleteFunc(w.box.Calls(), func(call *outbox.Call) bool { return !w.isSuperseded(call.Owner.(*submission).sealedUnder) })
	outcomes := w.end(calls, func(*submission) *Error { return errSuperseded() })
	w.mu.Unlock()
	deliver(outcomes)
}

// followOrder tells whether the action must be sealed again, since a recovery order has come. It then waits until the client has taken that up.
func (k *actionKeys) followOrder(ctx context.Context) bool {
	if !k.writer.isSuperseded(k.errand.sealedUnder) {
		return false
	}
	for k.Order() == k.errand.sealedUnder {
		if !pause(ctx, tick) || k.life.Err() != nil {
			return false
		}
	}
	k.Client = k.sealingUnder(nil)
	k.sealer = k.Client.sealer()
	return true
}
