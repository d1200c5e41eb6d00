package client

import (
	"cmp"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// KeyPlace is where a key is kept. The zero value is a file in the profile.
type KeyPlace struct {
	// HSM names a token, and the profile's file then only points there. If it names an object too, that key is
	// taken, and none is made.
	HSM hsm.URI
}

func (p KeyPlace) String() string {
	if p == (KeyPlace{}) {
		return "a file"
	}
	return fmt.Sprintf("HSM token %q", p.HSM.Token)
}

// NewKey makes a key. In an HSM its label begins with the owner's name and the use, which is "writer" or "governance".
func (p KeyPlace) NewKey(owner, use string) (sig.Signer, error) {
	if p == (KeyPlace{}) {
		return sig.GenerateKey(), nil
	}
	get := hsm.FindKey
	if p.HSM.Object == "" {
		get, p.HSM.Object = hsm.GenerateKey, fmt.Sprintf("%s-%s-%.10s", owner, use, strings.ToLower(rand.Text()))
	}
	key, err := get(p.HSM)
	if err != nil {
		return nil, errCannotSign(err)
	}
	signer, err := sig.NewSigner(key)
	if err != nil {
		return nil, err
	}
	if err := tryKey(signer); err != nil { // before any file names it
		return nil, errCannotSign(err)
	}
	return signer, nil
}

// tryKey fails unless a key can sign now. What it signs means nothing to a ledger.
func tryKey(key sig.Signer) error {
	_, err := key.TrySign([]byte("tidewater test of a key v1\n"))
	return err
}

// holds tells whether a key is one that NewKey could have given.
func (p KeyPlace) holds(key sig.Signer) bool {
	at := placeOf(key)
	p.HSM.Object = cmp.Or(p.HSM.Object, at.HSM.Object)
	return p == at
}

func placeOf(key sig.Signer) KeyPlace {
	if kept, ok := key.Crypto().(*hsm.Key); ok {
		return KeyPlace{kept.URI()}
	}
	return KeyPlace{}
}

// placeForNewKey is by default that of the present key, so that no rotation takes a member out of its HSM unasked.
func (k keyChanger) placeForNewKey() (KeyPlace, error) {
	if chosen := k.options.NewKeys; chosen != nil {
		return *chosen, nil
	}
	present := cmp.Or(k.profile.WriterKey, k.profile.GovernanceKey)
	if marshalKey(present) == nil {
		return KeyPlace{}, errorf(WrongCall, ruleProfile, "this client signs with its program's own signer: make the new key there and call AddWriterKey, or set Options.NewKeys")
	}
	place := placeOf(present)
	place.HSM.Object = ""
	return place, nil
}

// marshalKey returns a key's file. It is nil for a program's own signer, which that program passes in each time.
func marshalKey(key sig.Signer) []byte {
	if private, ok := key.(*sig.PrivateKey); ok {
		return sig.MarshalKey(private)
	} else if kept, ok := key.Crypto().(*hsm.Key); ok {
		return kept.Marshal()
	}
	return nil
}

// readKey reads a file that holds a key, or points to one in an HSM. It does not need the HSM.
func readKey(path string) (sig.Signer, error) {
	text, err := sig.ReadKeyText(path)
	if err != nil {
		return nil, err
	}
	text = entry.FileText(text)
	if block, _ := pem.Decode(text); block != nil && block.Type == hsm.PEMType {
		key, err := hsm.ParseKey(block)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return sig.NewSigner(key)
	}
	key, err := sig.ParseKey(path, text)
	if err != nil {
		return nil, err
	}
	return key, nil
}

func keepKey(path string, key sig.Signer) error {
	if key == nil || marshalKey(key) == nil {
		return nil
	}
	stored, err := ensureKey(path, func() (sig.Signer, error) { return key, nil })
	if err == nil && stored.Public() != key.Public() {
		return fmt.Errorf("%s holds another key", path)
	}
	return err
}

// ensureKey returns the key that a file holds, after storing a new one there if it holds none. An empty file
// is what a crash leaves of a key that was never used.
func ensureKey(path string, newKey func() (sig.Signer, error)) (sig.Signer, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	if stored, err := readKey(path); !errors.Is(err, fs.ErrNotExist) {
		return stored, err
	}
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	if err := files.WriteKeyText(path, marshalKey(key)); err != nil {
		return nil, err
	}
	return key, files.SyncDir(filepath.Dir(path))
}
