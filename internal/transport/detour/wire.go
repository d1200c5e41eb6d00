// Package detour lets a client reach a node by way of another, its guide. So a member that may dial only its own node
// still has service while that node catches up or is cut off from the leader.
//
//	client ──TLS── guide      the client names the target
//	               guide ──TLS── target      the guide checks the target's key, and gives it the client's
//	client ─────────TLS───────── target      over the same two TCP connections
//
// Each of the first two TLS sessions carries one request and one reply, and is then left behind. From there on the guide
// only copies bytes, which it can neither read nor change.
package detour

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
)

// Ask sends a request, and returns the connection under conn once it has been granted. It closes conn on failure.
func Ask(ctx context.Context, conn *tls.Conn, request []byte) (net.Conn, error) {
	raw := conn.NetConn()
	inTime := context.AfterFunc(ctx, func() { _ = raw.Close() })
	var refusal []byte
	err := writeText(conn, request)
	if err == nil {
		refusal, err = readText(conn)
	}
	switch {
	case !inTime():
		return nil, ctx.Err()
	case err == nil && len(refusal) == 0:
		return raw, nil
	case err == nil:
		err = fmt.Errorf("it answered %q", refusal)
	}
	_ = raw.Close()
	return nil, err
}

// Answer reads a request, and grants it unless judge fails. The caller closes conn if it returns false.
func Answer(ctx context.Context, conn *tls.Conn, judge func(ctx context.Context, request []byte) error) (granted bool) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	request, err := readText(conn)
	if err != nil {
		return false
	}
	if err := judge(ctx, request); err != nil {
		_ = writeText(conn, []byte(err.Error()))
		return false
	}
	return writeText(conn, nil) == nil
}

// writeText sends a byte that gives the length, and at most that much of text.
func writeText(w io.Writer, text []byte) error {
	text = text[:min(len(text), math.MaxUint8)]
	_, err := w.Write(append([]byte{byte(len(text))}, text...))
	return err
}

func readText(r io.Reader) ([]byte, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	text := make([]byte, length[0])
	_, err := io.ReadFull(r, text)
	return text, err
}
