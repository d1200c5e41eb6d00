package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// These files last while a change of key is under way, so that one that is cut short can be repeated.
const (
	// pendingKeyFile holds the new key from before it is sent, so the ledger never lists a key that nobody has.
	pendingKeyFile = "writer-pending.key"
	// retiringKeyFile holds the number of the key that a rotation has yet to revoke.
	retiringKeyFile = "writer-retiring.json"
	// abandonedKeysFile lists the new keys that a stranded rotation has given up, and revokes once it reaches the ledger.
	abandonedKeysFile = "writer-abandoned.json"
)

// replacedKeyFile holds the number of the key that a finished rotation has put in place of an old one.
func replacedKeyFile(old uint32) string { return fmt.Sprintf("writer-%d.replaced.json", old) }

// ruleProfile names a wrong call that is about a profile's folder.
const ruleProfile = "profile"

const ruleKeyRevoked = "key-revoked"

// ErrReceiptLost means that a change of key is finished, as the roster shows, but that the write which added the key is in an
// accepted loss, and so has no receipt.
var ErrReceiptLost = errors.New("the key was added by a write whose loss the members have accepted, so there is no receipt")

// checkReceipt is the last step of a change of key. The steps before it go by the roster, and need no receipt.
func checkReceipt(saved *Saved, err error) error {
	if err == nil && saved == nil {
		return ErrReceiptLost
	}
	return err
}

// KeyChanged is how far a change of key has got. If it has a Saved and comes with an error, the ledger lists
// the new key, and the same call again finishes the change.
type KeyChanged struct {
	Saved     *Saved // of the write that added the key
	New, Old  uint32 // the keys' numbers; only a rotation has an old one
	Revoked   bool   // AddProfile made the profile earlier, and its key has been revoked since
	OnlyReads bool   // the rotation that this call has finished found no limits to move, so the new key needs ChangeControls
}

// AddProfile makes a profile for a server, with a writer key of its own and no governance key. If it has made that
// profile before, it returns the first receipt.
func (c *Client) AddProfile(ctx context.Context, dir string) (KeyChanged, error) {
	if c.stranded != nil {
		return KeyChanged{}, errorf(WrongCall, ruleProfile, "%v: mend this profile with 'tidewater member key rotate' first", c.stranded)
	}
	change, err := changingKeys(ctx, c, func(ctx context.Context, c *Client) (KeyChanged, error) {
		return c.keys().addProfile(ctx, dir)
	})
	return change, checkReceipt(change.Saved, err)
}

// changingKeys is asOneCall for steps that need the profile's disk.
func changingKeys[T any](ctx context.Context, c *Client, steps func(context.Context, *Client) (T, error)) (T, error) {
	return changeOnDisk(ctx, c.disk, func(ctx context.Context) (T, error) {
		return asOneCall(c, func(c *Client) (T, error) { return steps(ctx, c) })
	})
}

// keyChanger adds and replaces writer keys, on the ledger and in the profile's folder together.
type keyChanger struct {
	ledger     keyLedger
	reads      keyReads
	profile    *Profile
	genesis    *governance.Genesis
	options    *Options
	shareNodes func(with *Profile) error
	recovered  bool // the ledger has a recovery order
	stranded   bool // the nodes may not know the key that the client connects with
}

// keyReads are the reads with which a keyChanger prepares its writes.
type keyReads interface {
	Get(ctx context.Context, read Read, keys ...[]byte) (*Values, error)
	Roster(ctx context.Context, read Read) (*governance.Roster, error)
}

// keyLedger is all else that a keyChanger asks of the client.
type keyLedger interface {
	RevokeWriterKey(ctx context.Context, number uint32) (*Saved, error)
	Write(ctx context.Context, write entry.Write) (*Saved, error)
	ensureAdded(ctx context.Context, key sig.Signer) (number uint32, saved *Saved, err error)
	ownMember(ctx context.Context) (member governance.Member, err error)
}

func (c *Client) keys() keyChanger {
	return keyChanger{c, c.preparing(), c.profile, c.genesis, &c.options, c.shareNodes, c.Order().Order() != nil, c.stranded != nil}
}

// shareNodes gives a new profile this one's recovery order, seeds and list of nodes.
func (c *Client) shareNodes(with *Profile) error {
	return errors.Join(inherit(c.profile.Dir, with.Dir, installed.File), inheritSeeds(c.profile.Dir, with.Dir), c.writeCache(with))
}

func (k keyChanger) addProfile(ctx context.Context, dir string) (change KeyChanged, err error) {
	if _, err := loadSettings(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return change, errorf(WrongCall, ruleProfile, "%v", err)
	}
	if err := k.checkAdopted(ctx); err != nil {
		return change, err
	}
	if err := files.MakeDir(dir); err != nil {
		return change, err
	}
	unlock, err := lockProfile(dir)
	if err != nil {
		return change, err
	}
	defer unlock()
	if made, err := loadSettings(dir); err == nil {
		return k.repeatAddProfile(ctx, made)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return change, err
	}
	p := *k.profile
	p.Dir, p.GovernanceKey, p.WriterKeyNumber = dir, nil, 0
	if change, err = k.addPendingKey(ctx, &p); err != nil {
		return change, err
	}
	// The addresses in the genesis may all be dead by now.
	if err := k.shareNodes(&p); err != nil {
		return change, err
	}
	if err := p.create(k.genesis.Marshal()); err != nil {
		return change, err
	}
	return change, os.Remove(p.path(pendingKeyFile))
}

func (k keyChanger) repeatAddProfile(ctx context.Context, made *Profile) (change KeyChanged, err error) {
	if plain, err := made.hasOnlyItsFirstKey(); err != nil {
		return change, err
	} else if !plain {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile already, with a governance key or a rotated one: name a new folder", made.Dir)
	}
	key, err := readKey(made.WriterKeyPath())
	if err != nil {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile whose key cannot be read (%v): name a new folder, and revoke key %d of %s if it is lost",
			made.Dir, err, made.WriterKeyNumber, made.Name)
	}
	if added, err := k.hasAdded(ctx, key.Public()); err != nil {
		return change, err
	} else if !added {
		return change, errorf(WrongCall, ruleProfile, "%s holds a profile already", made.Dir)
	}
	_, change.Saved, err = k.ledger.ensureAdded(ctx, key)
	change.New, change.Revoked = made.WriterKeyNumber, endedBy(err, ruleKeyRevoked)
	if err != nil && !change.Revoked {
		return KeyChanged{}, err
	}
	return change, removeCopy(made.path(pendingKeyFile), made.WriterKeyPath())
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
	// A number below the governance key's is from before the profile's keys were adopted, and names none of them.
	if files.ReadJSON(p.path(retiringKeyFile), &number) != nil || number < p.GovernanceKeyNumber {
		return p.WriterKeyNumber
	}
	return number
}

// RotateWriterKey is ReplaceWriterKey of the profile's KeyToRotate. Each call finishes a rotation, or makes a new one.
func (c *Client) RotateWriterKey(ctx context.Context) (KeyChanged, error) {
	return c.rotate(ctx, nil)
}

// ReplaceWriterKey gives the client's profile a new writer key in place of the one with that number, and revokes that. A repeat
// gives the first receipt. The old key works until the new one is safely in the profile, unless the member has as many
// as it may. Afterwards the profile must be opened again.
func (c *Client) ReplaceWriterKey(ctx context.Context, old uint32) (KeyChanged, error) {
	return c.rotate(ctx, &old)
}

func (c *Client) rotate(ctx context.Context, named *uint32) (KeyChanged, error) {
	return mending(ctx, c, func(ctx context.Context, k keyChanger) (KeyChanged, error) { return k.rotate(ctx, named) })
}

// rotate locks the profile, and replaces the named key or, if that is nil, the profile's KeyToRotate as it then is.
func (k keyChanger) rotate(ctx context.Context, named *uint32) (change KeyChanged, err error) {
	if options := *k.options; !options.Governing && k.profile.GovernanceKey != nil { // these connections end with the old key
		options.Governing = true
		governing, err := New(k.profile, k.genesis, options)
		if err != nil {
			return change, err
		}
		defer governing.Close()
		return governing.rotate(ctx, named)
	}
	p, unlock, err := k.holdProfile(ctx)
	if err != nil {
		return change, err
	}
	defer unlock()
	if err := k.undoVoidRotations(ctx, p); err != nil && (named == nil || !errors.Is(err, errKeyUnknown)) {
		return change, err
	}
	change, err = k.replaceKey(ctx, p, *cmp.Or(named, new(p.KeyToRotate())))
	return change, checkReceipt(change.Saved, err)
}

// holdProfile locks the profile for a rotation, and loads it as it then is.
func (k keyChanger) holdProfile(ctx context.Context) (p *Profile, unlock func(), err error) {
	if err := k.checkAdopted(ctx); err != nil {
		return nil, nil, err
	}
	if unlock, err = lockProfile(k.profile.Dir); err != nil {
		return nil, nil, err
	}
	// Saving must not bring back a governance key that was moved away.
	if p, err = loadProfile(k.profile.Dir, Options{Governing: true, WithoutGovernanceKey: true}); err != nil {
		err = errorf(WrongCall, ruleProfile, "%v", err)
	} else {
		err = p.removeUnadopted()
	}
	if err != nil {
		unlock()
	}
	return p, unlock, err
}

func (k keyChanger) replaceKey(ctx context.Context, p *Profile, old uint32) (change KeyChanged, err error) {
	switch {
	case old != p.KeyToRotate():
		return k.repeatRotation(ctx, p, old)
	case old == p.WriterKeyNumber, k.stranded && p.WriterKey != nil: // In the second case the new key has failed too.
		change, err = k.takeNewKey(ctx, p, old)
	default: // it was cut short after that
		if change, err = k.repeatAddition(ctx, p.WriterKeyNumber); endedBy(err, ruleKeyRevoked) {
			change, err = k.takeNewKey(ctx, p, old)
		}
	}
	if change.Old = old; err != nil {
		return change, err
	}
	if change.OnlyReads, err = k.passLimits(ctx, old, change.New); err != nil {
		return change, err
	}
	if err := k.ensureRevoked(ctx, old); err != nil {
		return change, err
	}
	if err := k.revokeAbandoned(ctx, p, &change); err != nil {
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
func (k keyChanger) takeNewKey(ctx context.Context, p *Profile, old uint32) (change KeyChanged, err error) {
	if err := files.WriteJSON(p.path(retiringKeyFile), old); err != nil {
		return change, err
	}
	if change, err = k.addPendingKey(ctx, p); hasRule(err, governance.RuleKeyCount) {
		if err = k.ensureRevoked(ctx, old); err == nil { // which makes room
			change, err = k.addPendingKey(ctx, p)
		}
	}
	if err != nil {
		return change, err
	}
	return change, p.save()
}

func (k keyChanger) ensureRevoked(ctx context.Context, number uint32) error {
	_, err := k.ledger.RevokeWriterKey(ctx, number)
	if hasRule(err, RuleLostEntry) {
		member, unread := k.ledger.ownMember(ctx)
		if unread != nil || !slices.ContainsFunc(member.Keys, func(k governance.Key) bool { return k.Number == number && !k.Revoked }) {
			return unread
		}
	}
	if endedBy(err, ruleKeyRevoked) {
		return nil
	}
	return err
}

// repeatRotation answers for a rotation that has finished.
func (k keyChanger) repeatRotation(ctx context.Context, p *Profile, old uint32) (KeyChanged, error) {
	var number uint32
	err := files.ReadJSON(p.path(replacedKeyFile(old)), &number)
	if errors.Is(err, fs.ErrNotExist) {
		return KeyChanged{}, errorf(WrongCall, ruleProfile, "key %d is not one that %s has replaced, and it can now replace only key %d", old, p.Dir, p.KeyToRotate())
	} else if err != nil {
		return KeyChanged{}, errorf(WrongCall, ruleProfile, "%v", err)
	}
	change, err := k.repeatAddition(ctx, number)
	if change.Old = old; endedBy(err, ruleKeyRevoked) { // since then
		err = nil
	} else if errors.Is(err, fs.ErrNotExist) {
		err = errorf(WrongCall, ruleProfile, "key %d was replaced by key %d, without whose file the receipt cannot be found: %v", old, number, err)
	}
	return change, err
}

// repeatAddition returns the receipt for a key that was added for this profile, also with the refusal that it has been revoked. It adds none.
func (k keyChanger) repeatAddition(ctx context.Context, number uint32) (change KeyChanged, err error) {
	p := *k.profile
	p.WriterKeyNumber, change.New = number, number
	key, err := readKey(p.WriterKeyPath())
	if err != nil {
		return change, err
	}
	if added, err := k.hasAdded(ctx, key.Public()); err != nil {
		return change, err
	} else if !added {
		return change, errorf(WrongCall, ruleProfile, "key %d of %s did not come by a rotation", number, p.Dir)
	}
	_, change.Saved, err = k.ledger.ensureAdded(ctx, key)
	return change, err
}

// hasAdded tells whether the member has used the reference of the write that adds a key.
func (k keyChanger) hasAdded(ctx context.Context, key sig.PublicKey) (bool, error) {
	w := governance.AddKey(governance.NewKey{Public: key})
	rows, err := k.reads.Get(ctx, Read{}, rules.AppendReferenceKey(nil, k.profile.Name, w.Ref))
	return err == nil && rows.Values[0] != nil, err
}

// addPendingKey puts the new key of an unfinished change on the ledger, or else a fresh one, and gives it to p.
// The key is on disk before it is sent.
func (k keyChanger) addPendingKey(ctx context.Context, p *Profile) (KeyChanged, error) {
	pending := p.path(pendingKeyFile)
	place, err := k.placeForNewKey()
	if err != nil {
		return KeyChanged{}, err
	}
	key, err := k.pendingKey(ctx, p, place)
	if err != nil {
		return KeyChanged{}, err
	}
	number, saved, err := k.ledger.ensureAdded(ctx, key)
	added := *p
	added.WriterKey, added.WriterKeyNumber = key, number
	switch {
	case ResultOf(err) == WrongCall && hasRule(err, ruleKeyRevoked), err == nil && number == p.WriterKeyNumber, place.HSM.Object != "" && hasRule(err, "key-taken"):
		// The key was revoked while the change lay unfinished, or is the very one to be replaced, or is another old one in an HSM.
		if err := p.dropPending(added.WriterKeyPath()); err != nil {
			return KeyChanged{}, err
		} else if place.HSM.Object != "" {
			return KeyChanged{}, errorf(WrongCall, ruleProfile, "the ledger has had the key %q before: name a new one", place.HSM.Object)
		}
		return k.addPendingKey(ctx, p)
	case ResultOf(err) == Refused && !hasRule(err, RuleForbidden): // A refusal of the connection says nothing of the key, which may be added.
		return KeyChanged{}, errors.Join(err, os.Remove(pending))
	case err == nil:
		*p = added
	}
	return KeyChanged{Saved: saved, New: number}, err
}

// dropPending removes the pending key, and the copy that may lie under its number unless the profile uses that.
func (p *Profile) dropPending(numbered string) error {
	if numbered != p.WriterKeyPath() {
		if err := removeCopy(numbered, p.path(pendingKeyFile)); err != nil {
			return err
		}
	}
	return os.Remove(p.path(pendingKeyFile))
}
