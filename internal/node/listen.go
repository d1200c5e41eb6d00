package node

import (
	"context"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/hub"
	"tidewater.example/tidewater/internal/transport"
)

// accept serves the node's one port until ctx ends, and returns when every connection has ended or
// is the server's.
func (s *session) accept(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	slots := make(chan struct{}, hub.MaxConnections)
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(5 * time.Millisecond) // out of descriptors, most likely; that passes
			continue
		}
		select {
		case slots <- struct{}{}:
			socket := hub.NewSocket(ctx, raw.(*net.TCPConn))
			context.AfterFunc(socket.Context(), func() { <-slots })
			connections.Go(func() {
				if kept := s.serve(ctx, socket); !kept {
					_ = socket.Close()
				}
			})
		default:
			_ = raw.Close()
		}
	}
}

// serve tells whether the connection lives on, as a client's.
func (s *session) serve(ctx context.Context, socket *hub.Socket) (kept bool) {
	conn, key, err := s.mesh.Answer(ctx, socket)
	if err != nil {
		return false
	}
	asked := conn.ConnectionState().NegotiatedProtocol
	if s.pipeline == nil && asked != transport.BulkProtocol { // The node is mending its stores.
		return false
	}
	switch asked {
	case transport.ClientProtocol:
		s.server.Serve(conn, socket, key)
		return true
	case transport.PeerProtocol:
		s.mesh.Accept(ctx, conn, key)
	case transport.BulkProtocol:
		if report, err := s.mesh.Greet(ctx, conn, key); err == nil {
			s.serveBulk(ctx, conn, report.Node)
		}
	}
	return false
}
