package network

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"net"
	"time"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// secure makes a handshake under the client's credential. It tells how much of the time was the key's, and so says nothing of distance.
func (w *Network) secure(ctx context.Context, raw net.Conn, protocol string) (h handshake, signing time.Duration, err error) {
	if sig.InMemory(w.config.Credential) {
		h.conn, h.key, err = transport.Secure(ctx, raw, protocol, w.config.Credential)
		return h, 0, err
	}
	key := &handshakeKey{key: w.config.Credential, turn: w.handshakeTurn, abandoned: ctx.Done()}
	signer, _ := sig.NewSigner(key) // The credential has passed the same check.
	if h.conn, h.key, err = transport.Secure(ctx, raw, protocol, signer); key.failure != nil {
		err = key.failure // TLS keeps only its text
	}
	return h, key.took, err
}

// handshakeKey is a key outside the process, for one handshake. A client dials all nodes at once, and a call needs only the first
// one or two. So handshakes take turns at the key, and a request never waits behind more than one of them.
type handshakeKey struct {
	key       sig.Signer
	turn      chan struct{}
	abandoned <-chan struct{}

	took    time.Duration
	failure error
}

var errKeyIsLate = fmt.Errorf("%w: the HSM or other signer that holds it has not answered in time for a connection", sig.ErrCannotSign)

func (k *handshakeKey) Public() crypto.PublicKey { return k.key.Crypto().Public() }

func (k *handshakeKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	began := time.Now()
	signature, err := k.signInTurn(message)
	k.took, k.failure = time.Since(began), err
	return signature, err
}

func (k *handshakeKey) signInTurn(message []byte) ([]byte, error) {
	select {
	case k.turn <- struct{}{}:
	case <-k.abandoned:
		return nil, errKeyIsLate
	}
	var signature sig.Signature
	done := make(chan error, 1)
	go func() {
		var err error
		signature, err = k.key.TrySign(message)
		<-k.turn
		done <- err
	}()
	select {
	case err := <-done:
		return signature[:], err
	case <-k.abandoned:
		return nil, errKeyIsLate
	}
}
