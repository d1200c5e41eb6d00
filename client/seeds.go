package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// SeedsFile is the name of the file in which a profile keeps the secrets for sealed documents. It has nothing to do with Profile.Seeds.
const SeedsFile = "seeds.json"

// ReadSeeds returns the profile's seeds, of which there may be none.
func (p *Profile) ReadSeeds(ledger entry.ID) (*sealing.Seeds, error) {
	if p.Dir == "" {
		return sealing.NewSeeds(ledger), nil
	}
	text, err := files.ReadAtMost(p.path(SeedsFile), sealing.MaxSeedsSize)
	if errors.Is(err, fs.ErrNotExist) {
		return sealing.NewSeeds(ledger), nil
	} else if err != nil {
		return nil, err
	}
	seeds, err := sealing.ParseSeeds(text, ledger)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: restore it from a backup, or move it aside to go on without reading sealed documents", p.path(SeedsFile), err)
	}
	return seeds, nil
}

// AddSeeds stores more secrets in the profile, and drops none. Its open clients take them up within a second.
func (p *Profile) AddSeeds(more *sealing.Seeds) error {
	return p.changeSeeds(more.Ledger, func(seeds *sealing.Seeds) error { return seeds.Add(more.Members...) })
}

func (p *Profile) changeSeeds(ledger entry.ID, change func(*sealing.Seeds) error) error {
	if p.Dir == "" {
		return errorf(WrongCall, ruleProfile, "a profile with no folder cannot keep seeds: give them in Options.Seeds, and publish their keys with governance.PublishKeys")
	}
	unlock, err := lockProfile(p.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	seeds, err := p.ReadSeeds(ledger)
	if err != nil {
		return err
	} else if err := change(seeds); err != nil {
		return errorf(WrongCall, ruleProfile, "%v", err)
	}
	return files.Replace(p.path(SeedsFile), seeds.Marshal(), 0o600)
}

// inheritSeeds copies one profile's seeds, if it has any, to a new profile of the same member.
func inheritSeeds(from, to string) error {
	if from == "" {
		return nil
	}
	text, err := files.ReadAtMost((&Profile{Dir: from}).path(SeedsFile), sealing.MaxSeedsSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.Replace((&Profile{Dir: to}).path(SeedsFile), text, 0o600)
}

// loadSeeds takes up the profile's seeds. It touches the disk.
func (c *Client) loadSeeds() error {
	c.loadingSeeds.Lock()
	defer c.loadingSeeds.Unlock()
	seeds, err := c.profile.ReadSeeds(c.genesis.ID())
	if given := c.options.Seeds; err == nil && given != nil {
		if given.Ledger != seeds.Ledger {
			return errors.New("the seeds are of another ledger")
		}
		err = seeds.Add(given.Members...)
	}
	if err != nil {
		return err
	}
	if text := seeds.Marshal(); len(seeds.Members) > 0 && !bytes.Equal(text, c.loadedSeeds) {
		c.keyring.Store(sealing.NewKeyring(seeds))
		c.loadedSeeds = text
	}
	return nil
}

// tendSeeds takes up a file of seeds that has been replaced, and returns it. A damaged one leaves the client with those that it has.
func (c *Client) tendSeeds(last os.FileInfo) os.FileInfo {
	file, err := os.Stat(c.profile.path(SeedsFile))
	if err != nil || last != nil && os.SameFile(last, file) && last.ModTime().Equal(file.ModTime()) || c.loadSeeds() != nil {
		return last
	}
	return file
}

// Seals tells whether the member's new bills and credits are sealed, by this profile's seeds.
func (c *Client) Seals() bool {
	keyring := c.keyring.Load()
	return keyring != nil && keyring.Newest(c.profile.Name).NumberKey != nil
}

// ProfileSeals tells whether the new bills and credits of the profile in a folder would be sealed. It asks no node, and loads no signing key.
func ProfileSeals(dir string) (bool, error) {
	p, err := loadSettings(dir)
	if err != nil {
		return false, err
	}
	genesis, err := governance.ReadGenesis(p.path(GenesisFile))
	if err != nil {
		return false, err
	}
	seeds, err := p.ReadSeeds(genesis.ID())
	return err == nil && (genesis.Charter.Sealed || len(seeds.Of(p.Name).NumberSecrets) > 0), err
}

// SealingChange says what Seal is to do. The zero value turns sealing on, or publishes the profile's keys again.
type SealingChange struct {
	// OnlyRead draws no number secret. The member can then be given sealed documents, and still issues clear ones.
	OnlyRead bool
	// NewSeed draws another seed, for when one has been stolen or lost. What a stolen one has opened stays open to its thief.
	NewSeed bool
	// NewNumberSecret lets a member that has only read begin to seal. It also replaces a lost secret, which needs a vote for new keys first.
	NewNumberSecret bool
}

// Seal stores the secrets that the profile lacks, and then publishes their keys. It needs the governance key, and returns no receipt if
// the ledger has those keys already. A repeat finishes the change, and draws nothing more unless the change was whole.
//
// An issuer cannot go back to clear numbers. The member's other profiles need the new secrets: see Profile.AddSeeds.
func (c *Client) Seal(ctx context.Context, change SealingChange) (keys governance.SealingKeys, saved *Saved, err error) {
	if c.profile.Auditor || c.profile.GovernanceKey == nil && !c.options.Offline {
		return keys, nil, c.checkWrite(&submission{ctx: ctx}, true, 0)
	}
	c, name := c.preparing(), c.profile.Name
	roster, now, err := c.rosterAndTime(ctx)
	if err != nil {
		return keys, nil, err
	} else if !roster.Has(governance.Sealing) {
		return keys, nil, errorf(NotNow, trade.RuleApplyVersion, "sealing needs version %d of apply, which the members have yet to put in force by vote", governance.Sealing.Version())
	}
	member, _ := roster.Member(name)
	published := roster.SealingOf(name)
	_, err = onDisk(ctx, c.disk, func() (any, error) {
		if err := c.profile.changeSeeds(c.genesis.ID(), func(seeds *sealing.Seeds) error { return change.draw(seeds, member, published, now) }); err != nil {
			return nil, err
		}
		return nil, c.loadSeeds()
	})
	if err != nil {
		return keys, nil, err
	}
	keys = c.keyring.Load().Newest(name)
	if published.NumberKey != nil && !change.NewNumberSecret {
		keys.NumberKey = published.NumberKey
	}
	if bytes.Equal(keys.ReadingKey, published.ReadingKey) && bytes.Equal(keys.NumberKey, published.NumberKey) {
		return keys, nil, nil
	}
	saved, err = c.Write(ctx, governance.PublishKeys(rand.Text(), keys))
	c.sealer().published.Store(nil)
	return keys, saved, err
}

// draw adds the secrets that a change needs. One that is stored and not yet published is from an earlier try.
func (change SealingChange) draw(seeds *sealing.Seeds, member governance.Member, published governance.Published, now entry.Time) error {
	keyring, own := sealing.NewKeyring(seeds), seeds.Of(member.Name)
	newest := keyring.Newest(member.Name)
	lacksPublished := published.ReadingKey != nil && !keyring.Reads(published.ReadingKey)
	switch {
	case change.OnlyRead && (newest.NumberKey != nil || published.NumberKey != nil):
		return fmt.Errorf("%s has a number key, so it cannot go back to clear numbers", member.Name)
	case lacksPublished && !change.NewSeed:
		return fmt.Errorf("%s has published a reading key whose seed this profile lacks: add the seeds of another profile or of a backup, or ask for a new seed", member.Name)
	case newest.ReadingKey == nil, change.NewSeed && (lacksPublished || published.ReadingKey == nil || bytes.Equal(newest.ReadingKey, published.ReadingKey)):
		own.Seeds = sealing.Draw(own.Seeds, now)
	}
	isFirst := published.NumberKey == nil && newest.ReadingKey == nil && !change.OnlyRead && !change.NewSeed && member.Class != governance.Insurer
	if change.NewNumberSecret && published.NumberKey != nil && published.NumberKeyBy == member.GovernanceKey().Number {
		return fmt.Errorf("%s can change its number key only after a vote has given it new keys, since a number could then be issued twice", member.Name)
	} else if isFirst || change.NewNumberSecret && (newest.NumberKey == nil || published.NumberKey != nil && !keyring.Numbers(member.Name, published.NumberKey) || bytes.Equal(newest.NumberKey, published.NumberKey)) {
		own.NumberSecrets = sealing.Draw(own.NumberSecrets, now)
	}
	return seeds.Add(own)
}
