// Package hsm signs with Ed25519 keys that stay in a hardware security module, through PKCS #11.
//
// It needs no cgo. The vendor's module is loaded by a second program, tidewater-pkcs11, which must be on the PATH. This package
// starts one for each token when a key first signs, and replaces it after any failure. So a module that crashes or hangs
// takes nothing else with it, and a token that comes back is used again with no restart.
package hsm

import (
	"crypto"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/hsmwire"
)

// PINVariable is the environment variable that holds the PIN of a token whose URI has no pin-source.
const PINVariable = "TIDEWATER_HSM_PIN"

// Key is a crypto.Signer whose private half is in an HSM. It is safe for concurrent use.
type Key struct {
	uri    URI
	public ed25519.PublicKey
}

// GenerateKey has a token make a key that can neither be read nor wrapped, with the label uri.Object.
func GenerateKey(uri URI) (*Key, error) { return getKey(hsmwire.Generate, uri) }

// FindKey returns the key that a token has under the label uri.Object.
func FindKey(uri URI) (*Key, error) { return getKey(hsmwire.Find, uri) }

func getKey(op hsmwire.Op, uri URI) (*Key, error) {
	if uri.Object == "" {
		return nil, errors.New("the URI names no object")
	}
	public, err := tokenAt(uri).call(hsmwire.Call{Op: op, Key: uri.Object}, loginPatience)
	if err != nil {
		return nil, err
	}
	return &Key{uri, public}, nil
}

// URI says where the key is.
func (k *Key) URI() URI { return k.uri }

// Public returns an ed25519.PublicKey. It does not need the HSM.
func (k *Key) Public() crypto.PublicKey { return k.public }

// Sign signs a whole message with plain Ed25519.
func (k *Key) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if variant, ok := options.(*ed25519.Options); options.HashFunc() != 0 || ok && variant.Context != "" {
		return nil, errors.New("a key in an HSM signs only with plain Ed25519")
	}
	return tokenAt(k.uri).call(hsmwire.Call{Op: hsmwire.Sign, Key: k.uri.Object, Message: message}, signPatience)
}

// PEMType marks the file that stands in a profile for a key in an HSM.
const PEMType = "TIDEWATER HSM KEY"

// Marshal returns that file, which holds the URI and the public key, and nothing secret.
func (k *Key) Marshal() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: PEMType, Headers: map[string]string{"URI": k.uri.String()}, Bytes: k.public})
}

// ParseKey reads the block that Marshal has written. It does not need the HSM.
func ParseKey(block *pem.Block) (*Key, error) {
	uri, err := ParseURI(block.Headers["URI"])
	if err != nil {
		return nil, err
	}
	if block.Type != PEMType || uri.Object == "" || len(block.Bytes) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("a %s must have a URI that names an object, and a public key of %d bytes", PEMType, ed25519.PublicKeySize)
	}
	return &Key{uri, block.Bytes}, nil
}
