// Package founding is the steps by which organisations found a ledger, or prepare to join one. Each
// step reads the secrets of at most one member, and only public files pass between them:
//
//  1. Each makes its keys and its nodes' (NewMember, NewNode), and sends out their cards.
//  2. Anyone gathers the cards into a charter (Draft).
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
	"syscall"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/sig"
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
	return card, nil
}

// NewMember makes a profile with new keys, and its card. A member that is replacing its keys passes
// its salt secret; otherwise that is nil.
func NewMember(dir, name string, class governance.Class, saltSecret []byte) (Card, error) {
	if !slices.Contains(governance.Classes, class) {
		return Card{}, fmt.Errorf("%q is not a class of member: use bank, shipper or insurer", class)
	}
	p := &client.Profile{
		Dir: dir, Name: name, SaltSecret: saltSecret,
		GovernanceKey: sig.GenerateKey(), GovernanceKeyNumber: governance.FirstGovernanceKey,
		WriterKey: sig.GenerateKey(), WriterKeyNumber: governance.FirstWriterKey,
	}
	return createProfile(p, Card{Member: new(governance.NewCard(name, class, p.GovernanceKey, p.WriterKey))})
}

// NewAuditor makes an auditor's profile, and its card.
func NewAuditor(dir, name string) (Card, error) {
	p := &client.Profile{Dir: dir, Name: name, Auditor: true, WriterKey: sig.GenerateKey()}
	return createProfile(p, Card{Auditor: &governance.Auditor{Name: name, Key: p.WriterKey.Public()}})
}

func createProfile(p *client.Profile, card Card) (_ Card, err error) {
	defer tidyIfFull(p.Dir)(&err)
	if err := client.CreateProfile(p, nil); err != nil {
		return Card{}, err
	}
	return card, files.WriteJSON(filepath.Join(p.Dir, CardFile), card)
}

// tidyIfFull returns a function that removes the files that a folder has gained since, if the disk ran out of
// room. They hold keys that no card names, and would block the next try.
func tidyIfFull(dir string) func(*error) {
	before, _ := os.ReadDir(dir)
	return func(err *error) {
		if !errors.Is(*err, syscall.ENOSPC) && !errors.Is(*err, syscall.EDQUOT) && !errors.Is(*err, syscall.EFBIG) {
			return
		}
		after, _ := os.ReadDir(dir)
		for _, file := range after {
			if !slices.ContainsFunc(before, func(old os.DirEntry) bool { return old.Name() == file.Name() }) {
				*err = errors.Join(*err, os.Remove(filepath.Join(dir, file.Name())))
			}
		}
	}
}

// NewNode makes a node's folder, and its card with a report from the platform that s names. The
// platform gets a key if it has none.
func NewNode(dir string, s nodedir.Settings, address string) (_ Card, err error) {
	if err := errors.Join(governance.CheckAddress(address), s.Check()); err != nil {
		return Card{}, err
	}
	// The platform comes first: a folder with keys and no card could be neither used nor made again.
	host, err := platform.OpenOrCreate(s.PlatformDir(dir))
	if err != nil {
		return Card{}, err
	}
	defer tidyIfFull(dir)(&err)
	n, err := nodedir.Create(dir, s)
	if err != nil {
		return Card{}, err
	}
	card := Card{Node: &governance.Admission{Report: host.Report(n, 0), Address: address}}
	return card, files.WriteJSON(filepath.Join(dir, CardFile), card)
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
	*card.Node = card.Node.Sign(ledger, owner.GovernanceKey)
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
	return fmt.Errorf("this needs the governance key of %s, which is not at %s", p.Name, p.GovernanceKeyPath())
}
