package node

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/sig"
)

// standBy answers at the node's port while its stores must stay closed, until stop is called. Clients are told why.
// Peers are only greeted, which teaches the node the directory. The mesh that it returns does not run, and can ask them.
func (n *node) standBy(why func() string) (mesh *peer.Mesh, stop func(), err error) {
	listener, err := net.Listen("tcp", n.home.Settings.Listen)
	if err != nil {
		return nil, nil, err
	}
	s := &session{node: n, mesh: n.newMesh(0), whyClosed: why}
	ctx, cancel := context.WithCancel(context.Background())
	var accepting sync.WaitGroup
	accepting.Go(func() { s.accept(ctx, listener) })
	return s.mesh, func() {
		cancel()
		accepting.Wait()
	}, nil
}

// briefReplay is too short for a detour to be worth opening.
const briefReplay = 250 * time.Millisecond

// mostLostByCrash is how many entries the state store can have had only in memory. A state that is further behind is being rebuilt.
const mostLostByCrash = 1 << 19

// guideWhileRebuilding stands by during the replay that ends a repair, which may cover the whole ledger and several starts, so that
// clients have their detours. A plain start keeps its port closed, since a node counts as up once that opens.
func (s *session) guideWhileRebuilding() (stop func()) {
	size, committed := s.data.State.Size(), s.data.Ledger.Committed()
	if plain := size > 0 && !s.reopened && committed <= size+mostLostByCrash; plain || committed <= size {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var standing sync.WaitGroup
	standing.Go(func() {
		if !wake.Sleep(ctx, briefReplay) {
			return
		}
		// If the port cannot be had, the session fails on that next.
		if _, stopStanding, err := s.standBy(func() string { return "it is replaying its ledger" }); err == nil {
			<-ctx.Done()
			stopStanding()
		}
	})
	return func() {
		cancel()
		standing.Wait()
	}
}

func (s *session) serveClosed(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
	switch conn.ConnectionState().NegotiatedProtocol {
	case transport.ClientProtocol:
		reason := "node " + s.home.Settings.Name + " waits: " + s.whyClosed()
		turnAway(conn, &protocol.Failure{Code: protocol.CodeUnavailable, Reason: reason, Detail: protocol.DetailStandingBy})
	case transport.PeerProtocol, transport.BulkProtocol:
		_, _ = s.mesh.Greet(ctx, conn, key) // It logs why a peer is refused.
	}
}
