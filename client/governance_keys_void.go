package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
)

// A recovery gives keys' numbers out anew. If it has made a rotation void, the profile's number may be another profile's by now,
// and the key that the rotation replaced is live again.

// errKeyUnknown means that the profile has lost the key by which its number could be checked.
var errKeyUnknown = errors.New("a recovery may have given that number to another key")

// KeyToRotate is Profile.KeyToRotate, after the profile has taken back any rotation that a recovery has made void.
func (c *Client) KeyToRotate(ctx context.Context) (uint32, error) {
	return mending(ctx, c, func(ctx context.Context, k keyChanger) (uint32, error) { return k.keyToRotate(ctx) })
}

func (k keyChanger) keyToRotate(ctx context.Context) (uint32, error) {
	if !k.recovered {
		return k.profile.KeyToRotate(), nil
	}
	p, unlock, err := k.holdProfile(ctx)
	if err != nil {
		return 0, err
	}
	defer unlock()
	err = k.undoVoidRotations(ctx, p)
	return p.KeyToRotate(), err
}

// undoVoidRotations puts a locked profile into the state in which its rotations stand on the ledger. It is safe to repeat after a crash.
func (k keyChanger) undoVoidRotations(ctx context.Context, p *Profile) error {
	if !k.recovered {
		return nil
	}
	member, err := k.ledger.ownMember(ctx)
	if k.stranded && hasRule(err, RuleForbidden) { // It revokes nothing before it has come here again under its new key.
		return nil
	} else if err != nil {
		return err
	}
	number := p.WriterKeyNumber
	for {
		stands, err := p.keyStands(member, number)
		if err != nil {
			return err
		} else if stands {
			break
		}
		earlier, found := p.keyBefore(number)
		if !found {
			return errorf(WrongCall, ruleProfile, "a recovery has made key %d of %s void, and the profile had no key before it: make a new profile with 'tidewater member key add'", number, p.Dir)
		}
		number = earlier
	}
	if number != p.WriterKeyNumber {
		p.WriterKeyNumber = number
		if err := p.saveSettings(); err != nil {
			return err
		}
	}
	if err := p.setAsideVoidKeys(member); err != nil {
		return err
	}
	// The base may end inside a rotation, which is then unfinished again.
	if earlier, found := p.keyBefore(number); found && isLive(member, earlier) && p.KeyToRotate() != earlier {
		return files.WriteJSON(p.path(retiringKeyFile), earlier)
	}
	return nil
}

func isLive(member governance.Member, number uint32) bool {
	return slices.ContainsFunc(member.WriterKeys(), func(k governance.Key) bool { return k.Number == number })
}

// keyStands tells whether the ledger has the same writer key under a number as the profile.
func (p *Profile) keyStands(member governance.Member, number uint32) (bool, error) {
	path := (&Profile{Dir: p.Dir, WriterKeyNumber: number}).WriterKeyPath()
	key, err := readKey(path)
	switch {
	case err == nil:
		listed, found := member.Find(key.Public())
		// The roster forgets keys that were revoked long ago.
		forgotten := number < member.NextKey && !slices.ContainsFunc(member.Keys, func(k governance.Key) bool { return k.Number == number })
		return found && listed.Number == number || forgotten, nil
	case !errors.Is(err, fs.ErrNotExist):
		return false, errorf(WrongCall, ruleProfile, "%v", err)
	case number == p.GovernanceKeyNumber+1: // It came with the governance key.
		return true, nil
	}
	if number != p.WriterKeyNumber {
		return false, errorf(WrongCall, ruleProfile, "a recovery has made key %d of this profile void, and the key before it cannot be checked without %s. Put that file back, "+
			"or revoke that key with 'tidewater member key revoke' and make a new profile with 'tidewater member key add'", p.WriterKeyNumber, path)
	}
	e := errorf(WrongCall, ruleProfile, "%s is missing, and %v. Put the file back or, if 'tidewater member key list' lists key %d as the one that you mean, name key %d with --replace",
		path, errKeyUnknown, number, number)
	e.objection = errKeyUnknown
	return false, e
}

// keyBefore returns the key that a rotation of this profile, finished or not, has replaced with the key of a number.
func (p *Profile) keyBefore(number uint32) (uint32, bool) {
	for old := number; old > p.GovernanceKeyNumber; {
		var successor uint32
		if old--; files.ReadJSON(p.path(replacedKeyFile(old)), &successor) == nil && successor == number {
			return old, true
		}
	}
	retiring := p.KeyToRotate()
	return retiring, retiring < number
}

// setAsideVoidKeys frees the numbers after the profile's own. It destroys no key.
func (p *Profile) setAsideVoidKeys(member governance.Member) error {
	found, err := os.ReadDir(p.Dir)
	for _, file := range found {
		var number uint32
		name := file.Name()
		_, _ = fmt.Sscanf(name, "writer-%d", &number) // Any other name fits no case below.
		switch {
		case name == replacedKeyFile(number) && number >= p.WriterKeyNumber, name == retiringKeyFile && p.KeyToRotate() > p.WriterKeyNumber:
			err = errors.Join(err, os.Remove(p.path(name)))
		case p.path(name) == (&Profile{Dir: p.Dir, WriterKeyNumber: number}).WriterKeyPath() && number > p.WriterKeyNumber:
			if key, unread := readKey(p.path(name)); unread == nil {
				if listed, _ := member.Find(key.Public()); listed.Number != number {
					public := key.Public()
					err = errors.Join(err, os.Rename(p.path(name), p.path(fmt.Sprintf("void-%x-%s", public[:4], name))))
				}
			}
		}
	}
	return errors.Join(err, files.SyncDir(p.Dir))
}
