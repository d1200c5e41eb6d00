package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// GenesisFile is the name of a profile's copy of the genesis. A founder or a new member makes its
// keys first, and adds this file later.
const GenesisFile = "genesis.json"

const settingsFile = "profile.json"

// Profile is the folder of a member or an auditor: who it is, its keys, and what its clients have learnt.
type Profile struct {
	Dir string `json:"-"`

	Name    string `json:"name"`
	Auditor bool   `json:"auditor,omitempty"` // it can only read
	// The numbers under which the ledger knows the keys.
	WriterKeyNumber     uint32 `json:"writer_key"`
	GovernanceKeyNumber uint32 `json:"governance_key"`
	// SaltSecret hides the member's documents behind their commitments. All of a member's profiles
	// must share it, so that a retry from any of them is the same write.
	SaltSecret []byte `json:"salt_secret"`
	// Seeds are more addresses at which to ask for the directory, for when every known node has gone.
	Seeds []string `json:"seeds,omitempty"`
	// Addresses overrides the ledger's address of a node, by name, for a proxy or NAT.
	Addresses map[string]string `json:"addresses,omitempty"`
	// Trust names the nodes, besides the member's own, whose word is taken alone. Any other node's rows, feeds and
	// refusals need a second member's node to agree.
	Trust []string `json:"trust,omitempty"`

	WriterKey     sig.Signer `json:"-"` // also the TLS credential; an auditor's only key
	GovernanceKey sig.Signer `json:"-"` // nil where its file is kept elsewhere
}

// CreateProfile makes the folder p.Dir, with a new salt secret unless p has one. It never overwrites a
// profile. genesis is the text of genesis.json, or nil if there is none yet.
func CreateProfile(p *Profile, genesis []byte) error {
	if err := entry.CheckName(p.Name); err != nil {
		return err
	}
	if err := files.MakeDir(p.Dir); err != nil {
		return err
	}
	unlock, err := lockProfile(p.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	return p.create(genesis)
}

// create needs the folder's lock.
func (p *Profile) create(genesis []byte) error {
	if _, err := os.Stat(p.path(settingsFile)); err == nil {
		return fmt.Errorf("%s holds a profile already", p.Dir)
	}
	if p.SaltSecret == nil {
		p.SaltSecret = make([]byte, 32)
		_, _ = rand.Read(p.SaltSecret)
	}
	if genesis != nil {
		if err := files.Replace(p.path(GenesisFile), genesis, 0o644); err != nil {
			return err
		}
	}
	return p.save()
}

// EditSettings lets edit change a profile's settings, but not its keys, while no other change of the profile is under way.
func EditSettings(dir string, edit func(*Profile) error) error {
	unlock, err := lockProfile(dir)
	if err != nil {
		return err
	}
	defer unlock()
	p, err := LoadProfile(dir)
	if err != nil {
		return err
	}
	before := governance.MarshalFile(p)
	if err := edit(p); err != nil || bytes.Equal(before, governance.MarshalFile(p)) {
		return err
	}
	return p.saveSettings()
}

// LoadProfile reads a profile's settings and keys.
func LoadProfile(dir string) (*Profile, error) { return loadProfile(dir, Options{}) }

// LoadGoverningProfile is LoadProfile for work under the governance key. It leaves WriterKey nil if that file is lost.
func LoadGoverningProfile(dir string) (*Profile, error) {
	return loadProfile(dir, Options{Governing: true})
}

// LoadProfileWith reads a profile as Open does. If its disk has not answered after options.Timeout, and at least 10 s, the error is NotNow.
func LoadProfileWith(dir string, options Options) (*Profile, error) {
	disk := newProfileDisk(context.Background(), dir, options)
	return onDisk(disk.life, disk, func() (*Profile, error) { return loadProfile(dir, options) })
}

func loadSettings(dir string) (*Profile, error) {
	p := &Profile{Dir: dir}
	if err := files.ReadJSON(p.path(settingsFile), p); err != nil {
		return nil, fmt.Errorf("%s is not a member's or auditor's profile: %w", dir, err)
	}
	for _, name := range append([]string{p.Name}, p.Trust...) {
		if err := entry.CheckName(name); err != nil {
			return nil, fmt.Errorf("%s: %w", p.path(settingsFile), err)
		}
	}
	return p, nil
}

func loadProfile(dir string, options Options) (*Profile, error) {
	p, err := loadSettings(dir)
	if err != nil {
		return nil, err
	}
	if options.WriterKey == nil {
		if p.WriterKey, err = readKey(p.WriterKeyPath()); err != nil && (!options.Governing && !options.mendsOffline() || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
	}
	if options.WithoutGovernanceKey || options.Offline || options.GovernanceKey != nil {
		return p, nil
	}
	if p.GovernanceKey, err = readKey(p.GovernanceKeyPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return p, nil
}

// Save stores the settings, and any key whose number is new. Each key has a file named by its number,
// so a change of key takes effect in one step, and never destroys the key before it. It refuses
// a profile that was loaded before a change of key, which would put the revoked key back.
func (p *Profile) Save() error {
	unlock, err := lockProfile(p.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	if stored, err := loadSettings(p.Dir); err == nil && (stored.WriterKeyNumber > p.WriterKeyNumber || stored.GovernanceKeyNumber > p.GovernanceKeyNumber) {
		return fmt.Errorf("%s has newer keys than those to be saved: load it again", p.Dir)
	}
	return p.save()
}

// save needs the folder's lock.
func (p *Profile) save() error {
	if p.WriterKey == nil {
		return errors.New("a profile needs a writer key")
	}
	if err := errors.Join(keepKey(p.WriterKeyPath(), p.WriterKey), keepKey(p.GovernanceKeyPath(), p.GovernanceKey)); err != nil {
		return err
	}
	return p.saveSettings()
}

func (p *Profile) saveSettings() error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return files.Replace(p.path(settingsFile), append(text, '\n'), 0o600)
}

// WriterKeyPath returns the file of the writer key.
func (p *Profile) WriterKeyPath() string {
	return p.path(fmt.Sprintf("writer-%d.key", p.WriterKeyNumber))
}

// GovernanceKeyPath returns the file of the governance key, which may be absent.
func (p *Profile) GovernanceKeyPath() string {
	return p.path(fmt.Sprintf("governance-%d.key", p.GovernanceKeyNumber))
}

func (p *Profile) path(name string) string { return filepath.Join(p.Dir, name) }
