package node

import (
	"context"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/transport"
)

const maxConnections = 16384

// accept serves the node's one port until ctx ends, and returns when every connection has.
func (s *session) accept(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	slots := make(chan struct{}, maxConnections)
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(5 * time.Millisecond) // out of descriptors, most likely; that passes
			continue
		}
		select {
		case slots <- struct{}{}:
			connections.Go(func() {
				s.serve(ctx, raw.(*net.TCPConn))
				_ = raw.Close()
				<-slots
			})
		default:
			_ = raw.Close()
		}
	}
}

func (s *session) serve(ctx context.Context, raw *net.TCPConn) {
	conn, key, err := s.mesh.Answer(ctx, raw)
	if err != nil {
		return
	}
	asked := conn.ConnectionState().NegotiatedProtocol
	if s.pipeline == nil && asked != transport.BulkProtocol { // The node is mending its stores.
		return
	}
	switch asked {
	case transport.ClientProtocol:
		s.server.Serve(ctx, conn, key)
	case transport.PeerProtocol:
		s.mesh.Accept(ctx, conn, key)
	case transport.BulkProtocol:
		if report, err := s.mesh.Greet(ctx, conn, key); err == nil && !s.register.Retired(report.Node) {
			s.serveBulk(ctx, conn)
		}
	}
}
