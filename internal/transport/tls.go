// Package transport carries frames over mutual TLS, between nodes and from clients to nodes.
//
// Both sides show an Ed25519 key in a certificate, and the ledger says whose key it is.
// Names, dates and signatures in certificates are ignored, so nothing can expire and stop the network.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"tidewater.example/tidewater/sig"
)

// A node has one port. ALPN tells its kinds of connection apart.
const (
	ClientProtocol = "tidewater-client/1"
	PeerProtocol   = "tidewater-peer/3"
	StrandProtocol = "tidewater-strand/1" // one more connection of a long link
	BulkProtocol   = "tidewater-bulk/1"
	DetourProtocol = "tidewater-detour/1" // from a client to its guide
	GuidedProtocol = "tidewater-guided/1" // from that guide to the node which the client wants
)

// anyIssuer signs certificates, which spares an HSM that work. It is no secret: only the handshake proves who holds a key.
var anyIssuer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func config(key sig.Signer, protocols ...string) (*tls.Config, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "no expiry"
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Crypto().Public(), anyIssuer)
	if err != nil {
		return nil, fmt.Errorf("making a certificate: %w", err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key.Crypto()}},
		MinVersion:   tls.VersionTLS13,
		NextProtos:   protocols,
		ClientAuth:   tls.RequireAnyClientCert,
		// The handshake still proves that the other side holds its key. Callers check whose key it is.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// ServerConfig returns a node's TLS settings.
func ServerConfig(key *sig.PrivateKey) *tls.Config {
	settings, err := config(key, ClientProtocol, PeerProtocol, StrandProtocol, BulkProtocol, DetourProtocol, GuidedProtocol)
	if err != nil {
		panic(fmt.Sprintf("making a certificate for a key in memory: %v", err))
	}
	return settings
}

// Dial connects, and returns the server's key, which the caller must check.
func Dial(ctx context.Context, address, protocol string, key sig.Signer) (*tls.Conn, sig.PublicKey, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, sig.PublicKey{}, err
	}
	return Secure(ctx, raw, protocol, key)
}

// Secure is Dial over a connection that the caller has made. It closes raw on failure.
func Secure(ctx context.Context, raw net.Conn, protocol string, key sig.Signer) (*tls.Conn, sig.PublicKey, error) {
	settings, err := config(key, protocol)
	if err != nil {
		_ = raw.Close()
		return nil, sig.PublicKey{}, err
	}
	conn := tls.Client(raw, settings)
	theirs, err := Handshake(ctx, conn)
	return conn, theirs, err
}

// Handshake returns the key that the other side has proved to hold. It closes conn on failure.
func Handshake(ctx context.Context, conn *tls.Conn) (sig.PublicKey, error) {
	err := openWindow(conn.NetConn())
	if err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err == nil {
		if key, ok := conn.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return sig.PublicKey(key), nil
		}
		err = errors.New("the other side's key is not an Ed25519 key")
	}
	_ = conn.NetConn().Close()
	return sig.PublicKey{}, fmt.Errorf("TLS handshake with %s: %w", conn.RemoteAddr(), err)
}
