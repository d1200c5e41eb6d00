package localnet

import (
	"errors"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/founding"
)

// AddNode makes a node that a vote can then admit, and returns its signed admission. It does not
// start the node. An empty address means a free port.
func (n *Network) AddNode(name, owner, address string) (governance.Admission, error) {
	if err := errors.Join(entry.CheckName(name), entry.CheckName(owner)); err != nil {
		return governance.Admission{}, err
	}
	profile, err := client.LoadProfile(n.Profile(owner))
	if err != nil {
		return governance.Admission{}, err
	}
	seeds := n.addresses()
	if _, err := n.newNode(name, owner, address, len(n.Genesis.FirstSet().Voters)); err != nil {
		return governance.Admission{}, err
	}
	card, err := founding.SignNode(n.NodeDir(name), profile, n.Genesis.ID())
	if err != nil {
		return governance.Admission{}, err
	}
	return *card.Node, errors.Join(founding.InstallInNode(n.Genesis, n.NodeDir(name), seeds...), n.giveOrder(n.NodeDir(name)))
}

// AddMember makes the profile of a member that a vote can then admit.
func (n *Network) AddMember(name string, class governance.Class) (governance.Card, error) {
	card, err := founding.NewMember(n.path("members", name), name, class, founding.Places{}, nil)
	if err != nil {
		return governance.Card{}, err
	}
	return *card.Member, errors.Join(founding.InstallInProfile(n.Genesis, n.Profile(name), n.addresses()...), n.giveOrder(n.Profile(name)))
}

// AddAuditor makes the profile of an auditor that a vote can then admit.
func (n *Network) AddAuditor(name string) (governance.Auditor, error) {
	card, err := founding.NewAuditor(n.path("auditors", name), name, client.KeyPlace{}, nil)
	if err != nil {
		return governance.Auditor{}, err
	}
	return *card.Auditor, errors.Join(founding.InstallInProfile(n.Genesis, n.Profile(name), n.addresses()...), n.giveOrder(n.Profile(name)))
}

// giveOrder gives a new folder the order of the network's last recovery, if there has been one.
func (n *Network) giveOrder(dir string) error {
	for _, profile := range n.Profiles() {
		if order, err := os.ReadFile(filepath.Join(profile, installed.File)); err == nil {
			return files.Replace(filepath.Join(dir, installed.File), order, 0o644)
		}
	}
	return nil
}

// Advertise makes every node a seed of every profile. A client follows changes by itself, but a
// profile that lies unused while all the nodes it knows are switched off has nobody left to ask.
func (n *Network) Advertise() error {
	profiles, seeds := n.Profiles(), n.addresses()
	return inParallel(len(profiles), func(i int) error {
		p, err := client.LoadProfile(profiles[i])
		if err != nil {
			return nil //nolint:nilerr // not a profile, or one that its user is still making
		}
		p.Seeds = seeds
		return p.Save()
	})
}
