package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// These files last while a change of key is under way, so that one that is cut short can be repeated.
const (
	// pendingKeyFile holds the new key from before it is sent, so the ledger never lists a key that nobody has.
	pendingKeyFile = "writer-pending.key"
	// retiringKeyFile holds the number of the key that a rotation has yet to revoke.
	retiringKeyFile = "writer-retiring.json"
)

// replacedKeyFile holds the number of the key that a finished rotation has put in place of an old one.
func replacedKeyFile(old uint32) string { return fmt.Sprintf("writer-%d.replaced.json", old) }

// ruleProfile names a wrong call that is about a profile's folder.
const ruleProfile = "profile"

// KeyChanged is how far a change of key has got. If it has a Saved and comes with an error, the ledger lists
// the new key, and the same call again finishes the change.
type KeyChanged struct {
	Saved    *Saved // of the write that added the key
	New, Old uint32 // the keys' numbers; only a rotation has an old one
}

// AddProfile makes a profile for a server, with a writer key of its own and no governance key. If it has made that
// profile before, it returns the first receipt.
func (c *Client) AddProfile(ctx context.Context, dir string) (change KeyChanged, err error) {
	if made, err := loadSettings(dir); err == nil {
		return c.repeatAddProfile(ctx, made)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return change, errorf(WrongCall, ruleProfile, "%v", err)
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

func (c *Client) repeatAddProfile(ctx context.Context, made *Profile) (change KeyChanged, err error) {
	if plain, err := made.hasOnlyItsFirstKey(); err != nil {
		return change, err
	} else if !plain {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile already, with a governance key or a rotated one: name a new folder", made.Dir)
	}
	key, err := sig.ReadKeyFile(made.WriterKeyPath())
	if err != nil {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile whose key cannot be read (%v): name a new folder, and revoke key %d of %s if it is lost",
			made.Dir, err, made.WriterKeyNumber, made.Name)
	}
	if added, err := c.hasSaved(ctx, c.addition(key)); err != nil {
		return change, err
	} else if !added {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile already", made.Dir)
	}
	if change.New, change.Saved, err = c.AddWriterKey(ctx, key); err != nil {
		return KeyChanged{}, err
	}
	if pending, err := sig.ReadKeyFile(made.path(pendingKeyFile)); err == nil && pending.Public() == key.Public() {
		return change, os.Remove(made.path(pendingKeyFile))
	}
	return change, nil
}

// hasOnlyItsFirstKey tells whether the folder is as AddProfile leaves it: with no governance key, and no trace of a rotation.
func (p *Profile) hasOnlyItsFirstKey() (bool, error) {
	found, err := os.ReadDir(p.Dir)
	return !slices.ContainsFunc(found, func(file fs.DirEntry) bool {
		name := file.Name()
		return strings.HasPrefix(name, "governance-") || strings.HasPrefix(name, "writer-") && name != pendingKeyFile && p.path(name) != p.WriterKeyPath()
	}), err
}

// KeyToRotate returns the number of the key that RotateWriterKey would revoke: the profile's own, unless a rotation is unfinished.
func (p *Profile) KeyToRotate() (number uint32) {
	if files.ReadJSON(p.path(retiringKeyFile), &number) != nil {
		return p.WriterKeyNumber
	}
	return number
}

// RotateWriterKey is ReplaceWriterKey of the profile's KeyToRotate. Each call finishes a rotation, or makes a new one.
func (c *Client) RotateWriterKey(ctx context.Context) (KeyChanged, error) {
	return c.ReplaceWriterKey(ctx, c.profile.KeyToRotate())
}

// ReplaceWriterKey gives the client's profile a new writer key in place of the one with that number, and revokes that. A repeat
// gives the first receipt. The old key works until the new one is safely in the profile, unless the member has as many
// as it may. Afterwards the profile must be opened again.
func (c *Client) ReplaceWriterKey(ctx context.Context, old uint32) (change KeyChanged, err error) {
	if options := c.options; !options.Governing && c.profile.GovernanceKey != nil { // these connections end with the old key
		options.Governing = true
		governing, err := New(c.profile, c.genesis, options)
		if err != nil {
			return change, err
		}
		defer governing.Close()
		return governing.ReplaceWriterKey(ctx, old)
	}
	p := *c.profile
	switch {
	case old != p.KeyToRotate():
		return c.repeatRotation(ctx, old)
	case old == p.WriterKeyNumber:
		change, err = c.takeNewKey(ctx, &p)
	default: // it was cut short after that
		change, err = c.repeatAddition(ctx, p.WriterKeyNumber)
	}
	if change.Old = old; err != nil {
		return change, err
	}
	if err := c.ensureRevoked(ctx, old); err != nil {
		return change, err
	}
	if err := os.Remove(p.path(pendingKeyFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return change, err
	}
	if err := files.WriteJSON(p.path(replacedKeyFile(old)), change.New); err != nil {
		return change, err
	}
	return change, os.Remove(p.path(retiringKeyFile))
}

// takeNewKey puts a new writer key on the ledger, and then in the profile.
func (c *Client) takeNewKey(ctx context.Context, p *Profile) (change KeyChanged, err error) {
	old, held := p.WriterKeyNumber, p.WriterKey
	if p.WriterKey, err = p.pendingKey(); err == nil && held != nil && held.Public() == p.WriterKey.Public() { // the last change left it
		if err = os.Remove(p.path(pendingKeyFile)); err == nil {
			p.WriterKey, err = p.pendingKey()
		}
	}
	if err == nil {
		err = files.WriteJSON(p.path(retiringKeyFile), old)
	}
	if err != nil {
		return change, err
	}
	if change, err = c.addPendingKey(ctx, p); hasRule(err, governance.RuleKeyCount) {
		if err = c.ensureRevoked(ctx, old); err == nil { // which makes room
			change, err = c.addPendingKey(ctx, p)
		}
	}
	if err != nil {
		return change, err
	}
	return change, p.Save()
}

func (c *Client) ensureRevoked(ctx context.Context, number uint32) error {
	if _, err := c.RevokeWriterKey(ctx, number); !hasRule(err, "key-revoked") {
		return err
	}
	return nil
}

// repeatRotation answers for a rotation that has finished.
func (c *Client) repeatRotation(ctx context.Context, old uint32) (KeyChanged, error) {
	var number uint32
	err := files.ReadJSON(c.profile.path(replacedKeyFile(old)), &number)
	if errors.Is(err, fs.ErrNotExist) {
		return KeyChanged{}, errorf(WrongCall, ruleProfile, "key %d is not one that %s has replaced, and it can now replace only key %d", old, c.profile.Dir, c.profile.KeyToRotate())
	} else if err != nil {
		return KeyChanged{}, errorf(WrongCall, ruleProfile, "%v", err)
	}
	change, err := c.repeatAddition(ctx, number)
	if change.Old = old; errors.Is(err, fs.ErrNotExist) {
		err = errorf(WrongCall, ruleProfile, "key %d was replaced by key %d, without whose file the receipt cannot be found: %v", old, number, err)
	}
	return change, err
}

// repeatAddition returns the receipt for a key that was added for this profile. It adds none.
func (c *Client) repeatAddition(ctx context.Context, number uint32) (change KeyChanged, err error) {
	p := *c.profile
	p.WriterKeyNumber, change.New = number, number
	key, err := sig.ReadKeyFile(p.WriterKeyPath())
	if err != nil {
		return change, err
	}
	if added, err := c.hasSaved(ctx, c.addition(key)); err != nil {
		return change, err
	} else if !added {
		return change, errorf(WrongCall, ruleProfile, "key %d of %s did not come by a rotation", number, p.Dir)
	}
	change.Saved, err = c.Write(ctx, c.addition(key))
	return change, err
}

func (c *Client) addition(key *sig.PrivateKey) entry.Write {
	return governance.AddKey(governance.ProveKey(c.genesis.ID(), c.profile.Name, key))
}

// hasSaved tells whether the member has used a write's reference.
func (c *Client) hasSaved(ctx context.Context, w entry.Write) (bool, error) {
	rows, err := c.Get(context.WithValue(ctx, forWrite{}, true), Read{}, rules.AppendReferenceKey(nil, c.profile.Name, w.Ref))
	return err == nil && rows.Values[0] != nil, err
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
