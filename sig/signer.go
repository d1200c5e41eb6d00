package sig

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
)

// ErrCannotSign is in the chain of every error of a Signer.
var ErrCannotSign = errors.New("the key cannot sign")

// Signer is a member's or an auditor's key: a *PrivateKey, or what NewSigner makes of a key that is kept elsewhere, such as
// in an HSM. It is safe for concurrent use.
type Signer interface {
	Public() PublicKey
	// TrySign returns a valid signature, or an error.
	TrySign(message []byte) (Signature, error)
	// Crypto returns the key as TLS takes it.
	Crypto() crypto.Signer
}

// TrySign is Sign, and never fails.
func (k *PrivateKey) TrySign(message []byte) (Signature, error) { return k.Sign(message), nil }

// Crypto returns the key as TLS takes it.
func (k *PrivateKey) Crypto() crypto.Signer { return k.key }

// NewSigner returns a Signer for an Ed25519 key, which must be safe for concurrent use.
func NewSigner(key crypto.Signer) (Signer, error) {
	if private, ok := key.(ed25519.PrivateKey); ok && len(private) == ed25519.PrivateKeySize {
		return NewPrivateKey([32]byte(private.Seed())), nil
	}
	public, ok := key.Public().(ed25519.PublicKey)
	if !ok || len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer has a key of type %T, and the ledger takes only Ed25519 keys", key.Public())
	}
	return &outsideKey{key, PublicKey(public)}, nil
}

// InMemory tells whether a key signs at once, and without fail.
func InMemory(key Signer) bool {
	_, is := key.(*PrivateKey)
	return is
}

type outsideKey struct {
	signer crypto.Signer
	public PublicKey
}

func (k *outsideKey) Public() PublicKey     { return k.public }
func (k *outsideKey) Crypto() crypto.Signer { return k.signer }

// TrySign checks the signature, so that a faulty device is named here, and not blamed on a node or found in a signed file.
func (k *outsideKey) TrySign(message []byte) (Signature, error) {
	signature, err := k.signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("%w: %w", ErrCannotSign, err)
	}
	if !ed25519.Verify(k.public[:], message, signature) {
		return Signature{}, fmt.Errorf("%w: its signer gave a signature that does not match its public key", ErrCannotSign)
	}
	return Signature(signature), nil
}
