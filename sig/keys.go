// Package sig is the one Ed25519 rule that nodes, clients and auditors share: that of crypto/ed25519,
// for keys that are canonical and not of small order. A signature (R, S) by key A is valid if S is
// below the group order and R is the encoding of [S]B − [k]A, where k is SHA-512(R ‖ A ‖ message).
//
// Every node checks every write's signature, and keys are few and long-lived. So a key that is used
// often gets a table of its multiples, which turns that sum into a few dozen additions with no
// doubling. Each signature is still computed exactly, so no answer depends on tables or batches.
package sig

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// PublicKey is an Ed25519 public key.
type PublicKey [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// PrivateKey is an Ed25519 signing key.
type PrivateKey struct{ key ed25519.PrivateKey }

// GenerateKey returns a new random key.
func GenerateKey() *PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// NewPrivateKey derives a key from its seed.
func NewPrivateKey(seed [32]byte) *PrivateKey { return &PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// Public returns the public half.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// Sign signs message in constant time. It gives the same bytes as crypto/ed25519, sooner.
func (k *PrivateKey) Sign(message []byte) Signature {
	return Signature(voi.Sign(voi.PrivateKey(k.key), message))
}

// Std returns the key in the standard library's form.
func (k *PrivateKey) Std() ed25519.PrivateKey { return k.key }

// MarshalText returns the key in base64.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText reads a key in base64.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeExactly(k[:], text) }

// MarshalText returns the signature in base64.
func (s Signature) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s[:]), nil
}

// UnmarshalText reads a signature in base64.
func (s *Signature) UnmarshalText(text []byte) error { return decodeExactly(s[:], text) }

func decodeExactly(into, text []byte) error {
	b, err := base64.StdEncoding.Strict().AppendDecode(nil, text)
	if err != nil || len(b) != len(into) {
		return fmt.Errorf("want %d bytes in base64", len(into))
	}
	copy(into, b)
	return nil
}

// maxKeyFile is how much of a file is searched for a key.
const maxKeyFile = 64 << 10

// ReadKeyFile reads a PKCS #8 key in PEM.
func ReadKeyFile(path string) (*PrivateKey, error) {
	text, err := ReadKeyText(path)
	if err != nil {
		return nil, err
	}
	return ParseKey(path, text)
}

// ReadKeyText returns as much of a file as is searched for a key.
func ReadKeyText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxKeyFile))
}

// ParseKey is ReadKeyFile for a file that has been read.
func ParseKey(path string, text []byte) (*PrivateKey, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s holds no Ed25519 key", path)
	}
	return &PrivateKey{key}, nil
}

// MarshalKey returns the content of a key's file.
func MarshalKey(key *PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key.key) // It fails only for a type of key that it does not know.
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// WriteKeyFile stores a key that only its owner can read. It never overwrites a file, and leaves none if it fails.
func WriteKeyFile(path string, key *PrivateKey) error { return WriteKeyText(path, MarshalKey(key)) }

// WriteKeyText is WriteKeyFile for a file's content.
func WriteKeyText(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
