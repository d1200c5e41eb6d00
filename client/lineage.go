package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

func (c *Client) openVerifier(trust *receipt.Trust) error {
	if other := c.options.ShareWith; other != nil {
		if c.verifier = other.verifier; c.verifier.Trust().ID() != trust.ID() {
			return errors.New("the client to share with is of another ledger")
		}
		c.verifier.Restart(trust)
		return nil
	}
	c.verifier = verifier.New(trust)
	return nil
}

// withLineage runs a check, and again after asking the node for its lineage if the check met a node
// set that the client has not heard of. It may wait, so it must not run on a link's read loop.
func (l *link) withLineage(ctx context.Context, check func() error) error {
	if err := check(); !errors.Is(err, receipt.ErrUnknownSet) {
		return err
	}
	// Many replies meet a new set at once; one of them asks, and the others share its failure. Otherwise a node that
	// cites a set and never shows it would hold each of them up in turn.
	failures := l.unlearnt.Load()
	select {
	case l.learning <- struct{}{}:
		defer func() { <-l.learning }()
	case <-ctx.Done():
		return fmt.Errorf("%w: it has yet to show its lineage", errLinkLost)
	}
	if err := check(); !errors.Is(err, receipt.ErrUnknownSet) {
		return err
	}
	if l.unlearnt.Load() != failures {
		return fmt.Errorf("%w: it has not shown its lineage", errLinkLost)
	}
	if err := l.node.client.network.refresh(ctx, l); err != nil {
		l.unlearnt.Add(1)
		l.node.shun()
		if _, failed := errors.AsType[*protocol.Failure](err); failed {
			// That failure is of this call, and says nothing of the one being checked.
			return fmt.Errorf("%w: it would not show its lineage: %s", errLinkLost, err.Error())
		}
		return err
	}
	return check()
}
