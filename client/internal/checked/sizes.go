package checked

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
)

// sizePatience, and two round trips, is how long a node has to show a certificate for a size that it has claimed.
const sizePatience = time.Second

// proveSize checks the size of a stale read, which no second node has vouched for. A size past the ledger's end would
// enter the session, and then no honest node could answer it. Any certificate that is no shorter will do, so the node is
// asked for its own only if the client has none, and reads that come together share that call.
func (r *Reader) proveSize(ctx context.Context, l *network.Link, size uint64) error {
	proved := func() bool { return size <= max(r.Session.Seen(), r.Verifier.Largest()) }
	if l.Node.Trusted || proved() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sizePatience+2*l.RoundTrip)
	defer cancel()
	select {
	case l.Proving <- struct{}{}:
		defer func() { <-l.Proving }()
	case <-ctx.Done():
		return fmt.Errorf("%w: it has shown no certificate for size %d", network.ErrLinkLost, size)
	}
	if proved() {
		return nil
	}
	body, err := l.Ask(ctx, protocol.KindConsistency, protocol.JSON(protocol.Consistency{MinSize: size}))
	if err == nil {
		_, err = r.Verifier.CheckConsistency(body)
	}
	if err == nil && !proved() {
		err = fmt.Errorf("it is from size %d, for which the node has no certificate", size)
	}
	if err != nil {
		l.Node.Shun()
	}
	return err
}
