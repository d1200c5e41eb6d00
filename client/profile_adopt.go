package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// AdoptKeys records the numbers that a vote has given the keys of a new profile, and returns the profile as it
// then is. It is safe to repeat. Afterwards the profile must be opened again.
func (c *Client) AdoptKeys(ctx context.Context) (*Profile, error) {
	return changeOnDisk(ctx, c.disk, c.adoptKeys)
}

func (c *Client) adoptKeys(ctx context.Context) (*Profile, error) {
	roster, err := c.Roster(ctx, Read{})
	if err != nil {
		return nil, err
	}
	unlock, err := lockProfile(c.profile.Dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	p, err := LoadProfile(c.profile.Dir)
	if err != nil {
		return nil, errorf(WrongCall, ruleProfile, "%v", err)
	}
	member, _ := roster.Member(p.Name)
	writer, listed := member.Find(p.WriterKey.Public())
	if !listed || p.GovernanceKey != nil && member.GovernanceKey().Public != p.GovernanceKey.Public() {
		return nil, fmt.Errorf("the keys in %s are not those that the ledger has for %s", p.Dir, p.Name)
	}
	governing := member.GovernanceKey().Number
	if p.GovernanceKey == nil { // its file may come back under the name that it had
		governing = p.GovernanceKeyNumber
	}
	if p.GovernanceKeyNumber != governing || p.WriterKeyNumber != writer.Number {
		p.WriterKeyNumber, p.GovernanceKeyNumber = writer.Number, governing
		if err := p.save(); err != nil {
			return nil, err
		}
	}
	return p, p.removeUnadopted()
}

// removeUnadopted removes the files in which the keys lay before they had their numbers. A stray copy would stay
// behind when its owner moves the governance key to a safer place.
func (p *Profile) removeUnadopted() error {
	first := Profile{Dir: p.Dir, GovernanceKeyNumber: governance.FirstGovernanceKey, WriterKeyNumber: governance.FirstWriterKey}
	return errors.Join(
		removeCopy(first.GovernanceKeyPath(), p.GovernanceKeyPath()), removeCopy(first.WriterKeyPath(), p.WriterKeyPath()), files.SyncDir(p.Dir))
}

// removeCopy removes a file if another, which is no link to it, holds the same key.
func removeCopy(spare, kept string) error {
	var infos [2]fs.FileInfo
	var keys [2]sig.Signer
	for i, path := range [...]string{spare, kept} {
		if info, err := os.Stat(path); err == nil { // what cannot be read is not known to be a copy
			infos[i] = info
			keys[i], _ = readKey(path)
		}
	}
	if keys[0] == nil || keys[1] == nil || keys[0].Public() != keys[1].Public() || os.SameFile(infos[0], infos[1]) {
		return nil
	}
	return os.Remove(spare)
}

// checkAdopted refuses a change of keys that this client cannot sign, before that leaves anything in a folder.
func (k keyChanger) checkAdopted(ctx context.Context) error {
	p := k.profile
	if k.options.Offline { // a draft takes the key's number from the ledger
		return nil
	} else if p.GovernanceKey == nil {
		return errorf(WrongCall, ruleProfile, "a change of keys needs the governance key, %s", p.GovernanceKeyPath())
	}
	roster, err := k.reads.Roster(ctx, Read{})
	if err != nil {
		return err
	}
	member, _ := roster.Member(p.Name)
	if key, listed := member.Find(p.GovernanceKey.Public()); listed && key.Number != p.GovernanceKeyNumber {
		return errorf(WrongCall, ruleProfile, "the ledger has other numbers for the keys in %s: run 'tidewater member key adopt' first", p.Dir)
	}
	return nil
}
