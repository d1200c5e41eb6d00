package client

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// sizePatience, and two round trips, is how long a node has to show a certificate for a size that it has claimed.
const sizePatience = time.Second

// proveSize checks the size of a stale read, which no second node has vouched for. A size past the ledger's end would
// enter the session, and then no honest node could answer it. Any certificate that is no shorter will do, so the node is
// asked for its own only if the client has none, and reads that come together share that call.
func (l *link) proveSize(ctx context.Context, size uint64) error {
	c := l.node.client
	proved := func() bool { return size <= max(c.session.Seen(), c.verifier.Largest()) }
	if l.node.trusted || proved() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sizePatience+2*l.roundTrip)
	defer cancel()
	select {
	case l.proving <- struct{}{}:
		defer func() { <-l.proving }()
	case <-ctx.Done():
		return fmt.Errorf("%w: it has shown no certificate for size %d", errLinkLost, size)
	}
	if proved() {
		return nil
	}
	body, err := l.ask(ctx, protocol.KindConsistency, protocol.JSON(protocol.Consistency{MinSize: size}), false)
	if err == nil {
		_, err = c.verifier.CheckConsistency(body)
	}
	if err == nil && !proved() {
		err = fmt.Errorf("it is from size %d, for which the node has no certificate", size)
	}
	if err != nil {
		l.node.shun()
	}
	return err
}
