package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/detour"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/sig"
)

var errStranger = errors.New("no member or auditor has this key")

// guide carries a client's connection to the node that it names, and returns when that has ended.
//
// A node that is catching up may not know the client's key yet, so it leaves that question to the target.
func (s *session) guide(ctx context.Context, conn *tls.Conn, key sig.PublicKey, leaveLobby func()) {
	party, stranger := "", s.retired()
	if s.pipeline != nil {
		var known bool
		party, known = s.pipeline.Committed().Roster.Reader(key)
		standing := s.pipeline.Standing()
		stranger = !known && (stranger || standing.Serves && standing.Leader != "")
	}
	s.detours.Serve(ctx, conn, party, func(ctx context.Context, target string) (net.Conn, error) {
		if stranger {
			return nil, errStranger
		}
		far, err := s.mesh.DialDetour(ctx, target, key)
		if err == nil {
			leaveLobby()
		}
		return far, err
	})
}

// meetGuided answers a guide, and returns the connection and the key of the client that it brings. Only a member or an
// auditor gets that far, so a firewall that admits the nodes alone still keeps outsiders away.
func (s *session) meetGuided(ctx context.Context, outer *tls.Conn, guide sig.PublicKey, socket *hub.Socket) (conn *tls.Conn, key sig.PublicKey, ok bool) {
	granted := s.mesh.IsPeer(guide) && detour.Answer(ctx, outer, func(_ context.Context, named []byte) error {
		copy(key[:], named)
		if _, known := s.pipeline.Committed().Roster.Reader(key); !known {
			return errStranger
		}
		return nil
	})
	if !granted {
		return nil, key, false
	}
	conn, shown, err := s.mesh.Answer(ctx, socket)
	return conn, key, err == nil && shown == key && conn.ConnectionState().NegotiatedProtocol == transport.ClientProtocol
}

// endWithKey closes a guided connection once its key is no member's or auditor's. That frees its place at the guide, which
// may not have heard of the change.
func (s *session) endWithKey(socket *hub.Socket, key sig.PublicKey) {
	for wake.Sleep(socket.Context(), time.Second) {
		if _, known := s.pipeline.Committed().Roster.Reader(key); !known {
			_ = socket.Close()
			return
		}
	}
}
