package node

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/lobby"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

const (
	// ownFiles are the descriptors that callers cannot have. A node that cannot open a file of its stores stops.
	ownFiles = 4096
	// peerRoom is how many more connections the port takes than clients may keep, so that peers always get in.
	peerRoom = 256 + peer.MaxStrands
)

// connectionLimits returns how many connections the port may have open, and how many of them clients may keep.
func connectionLimits(fileLimit int) (all, clients int) {
	all = min(hub.MaxConnections+peerRoom, fileLimit-min(ownFiles, fileLimit/2))
	return all, all - min(peerRoom, all/4)
}

// accept serves the node's one port until ctx ends, and returns when the port is free and every connection has ended or
// is the server's. On a full port, a caller that has not shown who it is gives way to the newcomer.
func (s *session) accept(ctx context.Context, listener net.Listener) {
	listener = s.watch.Listener(listener.(*net.TCPListener))
	closePort := sync.OnceFunc(func() { _ = listener.Close() })
	context.AfterFunc(ctx, closePort)
	defer closePort() // which waits for the call above
	var connections sync.WaitGroup
	defer connections.Wait()
	all, _ := connectionLimits(daemon.FileLimit())
	var open atomic.Int64
	var unknown lobby.Lobby[*hub.Socket]
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(5 * time.Millisecond) // out of descriptors, most likely; that passes
			continue
		}
		if open.Load() >= int64(all) {
			victim, found := unknown.Oust()
			if !found {
				_ = raw.Close()
				continue
			}
			_ = victim.Close()
		}
		open.Add(1)
		socket := hub.NewSocket(ctx, raw.(*net.TCPConn))
		leaveLobby := unknown.Enter(raw.RemoteAddr(), socket)
		context.AfterFunc(socket.Context(), func() {
			leaveLobby() // first, or a newcomer could be let in for a place that was free already
			open.Add(-1)
		})
		connections.Go(func() {
			if kept := s.serve(ctx, socket, leaveLobby); !kept {
				_ = socket.Close()
			}
		})
	}
}

// serve tells whether the connection lives on, as a client's. It calls leaveLobby once the caller is a listed node, or has a client's seat.
func (s *session) serve(ctx context.Context, socket *hub.Socket, leaveLobby func()) (kept bool) {
	conn, key, err := s.mesh.Answer(ctx, socket)
	if err != nil {
		return false
	}
	s.watch.Hold(socket.Context(), socket)
	if slices.ContainsFunc(s.mesh.Register.Directory().Nodes, func(n governance.Peer) bool { return n.TLSKey == key }) {
		leaveLobby()
	}
	asked := conn.ConnectionState().NegotiatedProtocol
	if asked == transport.DetourProtocol { // which needs none of the node's stores
		s.guide(socket.Context(), conn, key, leaveLobby)
		return false
	}
	if s.whyClosed != nil {
		s.serveClosed(ctx, conn, key)
		return false
	}
	if s.pipeline == nil && asked != transport.BulkProtocol { // The node is mending its stores.
		if asked == transport.ClientProtocol {
			turnAway(conn, s.mendingRefusal())
		}
		return false
	}
	switch asked {
	case transport.GuidedProtocol:
		if conn, key, kept = s.meetGuided(ctx, conn, key, socket); !kept {
			break
		}
		fallthrough
	case transport.ClientProtocol:
		refusal := s.server.Serve(conn, socket, key)
		if refusal == nil {
			if leaveLobby(); asked == transport.GuidedProtocol {
				s.endWithKey(socket, key)
			}
			return true
		}
		turnAway(conn, refusal)
	case transport.PeerProtocol:
		s.mesh.Accept(ctx, conn, key)
	case transport.StrandProtocol:
		s.mesh.AcceptStrand(ctx, conn, key)
	case transport.BulkProtocol:
		if report, err := s.mesh.Greet(ctx, conn, key); err == nil {
			s.serveBulk(ctx, conn, report.Node)
		}
	}
	return false
}

// turnAway tells a client why it is not served, under call number 0. Closing with input unread would reset
// the connection and could lose the reason, so it gives the client a moment to hang up.
func turnAway(conn net.Conn, why *protocol.Failure) {
	framed := transport.NewConn(conn, protocol.MaxCallSize)
	defer framed.Close()
	framed.Send(func(b []byte) []byte { return why.Append(protocol.Begin(b, protocol.KindFailure, 0)) })
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.Copy(io.Discard, conn)
}
