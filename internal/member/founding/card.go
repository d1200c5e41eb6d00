// Package founding is the steps by which organisations found a ledger, or prepare to join one. Each
// step reads the secrets of at most one member, and only public files pass between them:
//
//  1. Each makes its keys and its nodes' (NewMember, NewNode), and sends out their cards.
//  2. Anyone gathers the cards into a charter (NewCharter).
//  3. Each reads the charter and signs it (Sign).
//  4. Anyone gathers the signatures into the genesis (Assemble).
//  5. Each installs the genesis (InstallInProfile, InstallInNode).
package founding

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

// CardFile is the name of the card in a profile or a node's folder.
const CardFile = "card.json"

// Card is the public half of a member, an auditor or a node. It has one of the three.
type Card struct {
	Member  *governance.Card      `json:"member,omitempty"`
	Auditor *governance.Auditor   `json:"auditor,omitempty"`
	Node    *governance.Admission `json:"node,omitempty"`
}

// CardPath returns path itself, or the card in it if it is a folder.
func CardPath(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, CardFile)
	}
	return path
}

// ReadCard reads a card from its file, or from the folder that holds it.
func ReadCard(path string) (card Card, err error) {
	if err := files.ReadJSON(CardPath(path), &card); err != nil {
		return card, err
	}
	absent := []bool{card.Member == nil, card.Auditor == nil, card.Node == nil}
	if len(slices.DeleteFunc(absent, func(is bool) bool { return is })) != 1 {
		return card, fmt.Errorf("%s is not the card of one member, auditor or node", path)
	}
	if card.Node != nil {
		if err := governance.CheckDialable(card.Node.Address); err != nil {
			return card, fmt.Errorf("%s: %w", path, err)
		}
	}
	return card, nil
}

// OldProfile is what a member that replaces its keys keeps of an earlier profile.
type OldProfile struct {
	Dir        string // whose knowledge of the nodes is copied
	SaltSecret []byte
}

// Places says where a member's keys are made. The zero value is files in its profile.
type Places struct{ Writer, Governance client.KeyPlace }

// NewMember makes a profile with new keys, and its card. old is nil for a member that has had no keys.
func NewMember(dir, name string, class governance.Class, places Places, old *OldProfile) (Card, error) {
	if !slices.Contains(governance.Classes, class) {
		return Card{}, fmt.Errorf("%q is not a class of member: use bank, shipper or insurer", class)
	}
	p := &client.Profile{Dir: dir, Name: name, GovernanceKeyNumber: governance.FirstGovernanceKey, WriterKeyNumber: governance.FirstWriterKey}
	return createProfile(p, places.Writer, old, func() (_ Card, err error) {
		if p.GovernanceKey, err = places.Governance.NewKey(name, "governance"); err != nil {
			return Card{}, err
		} else if p.GovernanceKey.Public() == p.WriterKey.Public() {
			return Card{}, errors.New("one key cannot be both the writer key and the governance key: name an object of its own for each")
		}
		card, err := governance.NewCard(name, class, p.GovernanceKey, p.WriterKey)
		return Card{Member: &card}, err
	})
}

// NewAuditor makes an auditor's profile, and its card.
func NewAuditor(dir, name string, place client.KeyPlace, old *OldProfile) (Card, error) {
	p := &client.Profile{Dir: dir, Name: name, Auditor: true}
	return createProfile(p, place, old, func() (Card, error) {
		return Card{Auditor: &governance.Auditor{Name: name, Key: p.WriterKey.Public()}}, nil
	})
}

// createProfile makes the writer key, and then calls finish for any other key and the card. No key is made for a folder that is
// in use, since it would be left behind in an HSM.
func createProfile(p *client.Profile, place client.KeyPlace, old *OldProfile, finish func() (Card, error)) (Card, error) {
	if err := entry.CheckName(p.Name); err != nil {
		return Card{}, err
	}
	if old != nil {
		p.SaltSecret = old.SaltSecret
	}
	return makeFolder(p.Dir, "profile", func() (card Card, err error) {
		if p.WriterKey, err = place.NewKey(p.Name, "writer"); err != nil {
			return card, err
		}
		if card, err = finish(); err != nil {
			return card, err
		}
		if err := client.CreateProfile(p, nil); err != nil || old == nil {
			return card, err
		}
		return card, client.CopyDirectory(old.Dir, p.Dir)
	})
}

// NewNode makes a node's folder, and its card with a report from the platform that s names. The
// platform gets a key if it has none.
func NewNode(dir string, s nodedir.Settings, address string) (Card, error) {
	if err := errors.Join(governance.CheckDialable(address), s.Check()); err != nil {
		return Card{}, err
	}
	host, err := platform.OpenOrCreate(s.PlatformDir(dir))
	if err != nil {
		return Card{}, err
	}
	return makeFolder(dir, "node", func() (Card, error) {
		n, err := nodedir.Create(dir, s)
		if err != nil {
			return Card{}, err
		}
		return Card{Node: &governance.Admission{Report: host.Report(n, 0), Address: address}}, nil
	})
}

// SignNode adds the owner's signature to the card of a node that is to join a running ledger.
func SignNode(cardPath string, owner *client.Profile, ledger entry.ID) (Card, error) {
	card, err := ReadCard(cardPath)
	switch {
	case err != nil:
		return card, err
	case card.Node == nil:
		return card, fmt.Errorf("%s is not a node's card", cardPath)
	case card.Node.Report.Owner != owner.Name:
		return card, fmt.Errorf("node %s belongs to %s, not to %s", card.Node.Report.Node, card.Node.Report.Owner, owner.Name)
	}
	if err := CheckGovernanceKey(owner); err != nil {
		return card, err
	}
	if *card.Node, err = card.Node.Sign(ledger, owner.GovernanceKey); err != nil {
		return card, err
	}
	return card, files.WriteJSON(CardPath(cardPath), card)
}

// CheckGovernanceKey says why a profile cannot sign for its member, if it cannot.
func CheckGovernanceKey(p *client.Profile) error {
	switch {
	case p.GovernanceKey != nil:
		return nil
	case p.Auditor:
		return errors.New("an auditor has no governance key, and no vote")
	}
	return fmt.Errorf("this needs the governance key of %s, which is not at %s; if it is kept offline, see 'tidewater draft --help'", p.Name, p.GovernanceKeyPath())
}
