package network

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// WithLineage runs a check, and again after asking the node for its lineage if the check met a node
// set that the client has not heard of. It may wait, so it must not run on a link's read loop.
func (l *Link) WithLineage(ctx context.Context, check func() error) error {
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
		return fmt.Errorf("%w: it has yet to show its lineage", ErrLinkLost)
	}
	if err := check(); !errors.Is(err, receipt.ErrUnknownSet) {
		return err
	}
	if l.unlearnt.Load() != failures {
		return fmt.Errorf("%w: it has not shown its lineage", ErrLinkLost)
	}
	if err := l.Node.network.refresh(ctx, l); err != nil {
		l.unlearnt.Add(1)
		l.Node.Shun()
		if _, failed := errors.AsType[*protocol.Failure](err); failed {
			// That failure is of this call, and says nothing of the one being checked.
			return fmt.Errorf("%w: it would not show its lineage: %s", ErrLinkLost, err.Error())
		}
		return err
	}
	return check()
}
