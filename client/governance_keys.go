package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// These files last while a change of key is under way, so that one that is cut short can be repeated.
const (
	// pendingKeyFile holds the new key from before it is sent, so the ledger never lists a key that nobody has.
	pendingKeyFile = "writer-pending.key"
	// retiringKeyFile holds the number of the key that a rotation has yet to revoke.
	retiringKeyFile = "writer-retiring.json"
)

// KeyChanged is how far a change of key has got. If it has a Saved and comes with an error, the ledger lists
// the new key, and the same call again finishes the change.
type KeyChanged struct {
	Saved    *Saved // of the write that added the key
	New, Old uint32 // the keys' numbers; only a rotation has an old one
}

// AddProfile makes a profile for a server, with a writer key of its own and no governance key.
func (c *Client) AddProfile(ctx context.Context, dir string) (change KeyChanged, err error) {
	if _, err := LoadProfile(dir); err == nil {
		return change, fmt.Errorf("%s holds a profile already", dir)
	}
	p := *c.profile
	p.Dir, p.GovernanceKey = dir, nil
	if p.WriterKey, err = p.pendingKey(); err != nil {
		return change, err
	}
	if change, err = c.addPendingKey(ctx, &p); err != nil {
		return change, err
	}
	// The addresses in the genesis may all be dead by now.
	c.network.caching.Lock()
	err = c.network.writeCache(&p)
	if c.network.caching.Unlock(); err != nil {
		return change, err
	}
	if err := CreateProfile(&p, c.genesis.Marshal()); err != nil {
		return change, err
	}
	return change, os.Remove(p.path(pendingKeyFile))
}

// RotateWriterKey gives the client's profile a new writer key, and revokes its old one. The old one works
// until the new one is safely in the profile. Afterwards the profile must be opened again.
func (c *Client) RotateWriterKey(ctx context.Context) (change KeyChanged, err error) {
	p := *c.profile
	if p.WriterKey, err = p.pendingKey(); err != nil {
		return change, err
	}
	old, retiring := p.WriterKeyNumber, p.path(retiringKeyFile)
	if p.WriterKey.Public() != c.profile.WriterKey.Public() {
		err = files.WriteJSON(retiring, old)
	} else if err = files.ReadJSON(retiring, &old); errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(errors.New("the last change of key did finish; run this again for another"), os.Remove(p.path(pendingKeyFile)))
	}
	if err != nil {
		return change, err
	}
	if change, err = c.addPendingKey(ctx, &p); err != nil {
		return change, err
	}
	change.Old = old
	if err := p.Save(); err != nil {
		return change, err
	}
	if _, err := c.RevokeWriterKey(ctx, old); err != nil {
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Rule != "key-revoked" {
			return change, err
		}
	}
	if err := os.Remove(retiring); err != nil {
		return change, err
	}
	return change, os.Remove(p.path(pendingKeyFile))
}

// addPendingKey puts the profile's writer key on the ledger, and its number in the profile.
func (c *Client) addPendingKey(ctx context.Context, p *Profile) (KeyChanged, error) {
	number, saved, err := c.AddWriterKey(ctx, p.WriterKey)
	if ResultOf(err) == Refused {
		return KeyChanged{}, errors.Join(err, os.Remove(p.path(pendingKeyFile)))
	}
	p.WriterKeyNumber = number
	return KeyChanged{Saved: saved, New: number}, err
}

// pendingKey returns the new key of an unfinished change, or else makes one. It is on disk when this returns.
func (p *Profile) pendingKey() (*sig.PrivateKey, error) {
	if err := files.MakeDir(p.Dir); err != nil {
		return nil, err
	}
	return ensureKey(p.path(pendingKeyFile), sig.GenerateKey())
}

// ensureKey returns the key that a file holds, after storing this one there if it holds none. An empty file
// is what a crash leaves of a key that was never used.
func ensureKey(path string, key *sig.PrivateKey) (*sig.PrivateKey, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	if stored, err := sig.ReadKeyFile(path); !errors.Is(err, fs.ErrNotExist) {
		return stored, err
	}
	if err := sig.WriteKeyFile(path, key); err != nil {
		return nil, err
	}
	return key, files.SyncDir(filepath.Dir(path))
}
