package founding

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/sig"
)

// earlierReleases are the code versions that cannot run a new ledger. A report does not say what its release supports.
var earlierReleases = []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"}

// NewCharter gathers cards into a charter. It accepts the platforms and code versions that the nodes' reports name.
func NewCharter(name string, rules governance.Rules, cards []Card) (*governance.Charter, error) {
	c := &governance.Charter{Format: entry.Format, Name: name, Rules: rules, ApplyVersion: governance.MaxApplyVersion, Sealed: true}
	for _, card := range cards {
		switch {
		case card.Member != nil:
			if err := card.Member.CheckProof(); err != nil && card.Member.HasProof() {
				return nil, err
			}
			c.Members = append(c.Members, card.Member.WithoutProof())
		case card.Auditor != nil:
			c.Auditors = append(c.Auditors, *card.Auditor)
		case card.Node != nil:
			report, address := card.Node.Report, card.Node.Address
			if slices.Contains(earlierReleases, report.Code) {
				return nil, fmt.Errorf("the card of node %s names code version %s, which cannot run version %d of apply, with which a new ledger begins: "+
					"its owner must create the node with this release", report.Node, report.Code, governance.MaxApplyVersion)
			}
			// The ledger allows this, since a replacement may take over an address. At founding it is a slip.
			if i := slices.IndexFunc(c.Nodes, func(a governance.Admission) bool { return a.Address == address }); i >= 0 {
				return nil, fmt.Errorf("nodes %s and %s both have the address %s", c.Nodes[i].Report.Node, report.Node, address)
			}
			c.Nodes = append(c.Nodes, governance.Admission{Report: report, Address: address})
			c.Platforms = include(c.Platforms, report.Platform)
			c.Codes = include(c.Codes, governance.Code{Version: report.Code, Apply: governance.MaxApplyVersion})
		}
	}
	return c, c.Check()
}

func include[T comparable](items []T, item T) []T {
	if slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}

// Signature is one founder's consent to a charter.
type Signature struct {
	Member    string        `json:"member"`
	Signature sig.Signature `json:"signature"`
}

// Sign signs a charter, if it is valid and lists the founder with its own keys.
func Sign(c *governance.Charter, founder *client.Profile) (Signature, error) {
	if err := errors.Join(CheckGovernanceKey(founder), c.Check()); err != nil {
		return Signature{}, err
	}
	if !slices.ContainsFunc(c.Members, func(m governance.Card) bool {
		return m.Name == founder.Name && m.GovernanceKey == founder.GovernanceKey.Public() && m.WriterKey == founder.WriterKey.Public()
	}) {
		return Signature{}, fmt.Errorf("the charter does not list %s with the keys in %s", founder.Name, founder.Dir)
	}
	signature, err := founder.GovernanceKey.TrySign(c.Message())
	return Signature{founder.Name, signature}, err
}

// Assemble makes the genesis from a charter and every founder's signature, in any order.
func Assemble(c *governance.Charter, signatures []Signature) (*governance.Genesis, error) {
	var ordered []sig.Signature
	var missing []string
	for _, m := range c.Members {
		if i := slices.IndexFunc(signatures, func(s Signature) bool { return s.Member == m.Name }); i >= 0 {
			ordered = append(ordered, signatures[i].Signature)
		} else {
			missing = append(missing, m.Name)
		}
	}
	if missing != nil {
		return nil, fmt.Errorf("every founder must sign, and these have not: %s", strings.Join(missing, ", "))
	}
	return governance.NewGenesis(*c, ordered)
}

// InstallInProfile gives a member or an auditor the genesis, and seeds at which to find a ledger
// whose founding nodes have gone.
func InstallInProfile(g *governance.Genesis, dir string, seeds ...string) error {
	return client.EditSettings(dir, func(p *client.Profile) error {
		if len(seeds) > 0 {
			p.Seeds = seeds
		}
		return WriteGenesis(g, filepath.Join(dir, client.GenesisFile))
	})
}

// InstallInNode gives a node the genesis, and seeds as InstallInProfile does. The first time, it also
// founds the ledger on the disk of a node that the genesis names. It never does so again, since a
// wiped disk founded anew would pass for whole. A node that has run and lost its genesis gets only that.
func InstallInNode(g *governance.Genesis, dir string, seeds ...string) error {
	n, err := nodedir.LoadIdentity(dir)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, nodedir.GenesisFile)
	installed, err := hasGenesis(g, path)
	if err != nil {
		return err
	}
	if len(seeds) > 0 {
		if err := nodedir.EditSettings(dir, func(s *nodedir.Settings) { s.Seeds = seeds }); err != nil {
			return err
		}
	}
	listed, founder := g.Roster().Directory().Node(n.Settings.Name)
	// A folder that has served another ledger looks like one that has lost its counter. So does one that an earlier release made.
	if founder && !n.New() && (installed || n.HasRun()) && !platform.HasCounter(g, n) {
		return fmt.Errorf("node %s has no platform counter for this ledger, and its folder is not marked as new, so no disk was founded. "+
			"If it has run this ledger, just start it, with the genesis at %s. If it never has, move that file out of its folder, remove %s, "+
			"and install again", listed.Name, path, filepath.Join(dir, nodedir.LockFile))
	}
	if founder && (!installed || n.New()) {
		if listed.Key != n.Settings.Key || listed.TLSKey != n.TLSKey.Public() {
			return fmt.Errorf("the genesis has a node %s with other keys than those in %s", listed.Name, dir)
		}
		if err := foundDisk(g, n); err != nil {
			return err
		}
	}
	if err := WriteGenesis(g, path); err != nil {
		return err
	}
	return n.EndNew()
}

// WriteGenesis writes genesis.json. It never replaces another ledger's, from which receipts verify.
func WriteGenesis(g *governance.Genesis, path string) error {
	if present, err := hasGenesis(g, path); present || err != nil {
		return err
	}
	return files.Replace(path, g.Marshal(), 0o644)
}

// hasGenesis tells whether g is at path, and fails if another ledger's genesis is.
func hasGenesis(g *governance.Genesis, path string) (bool, error) {
	present, err := governance.ReadGenesis(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case present.ID() != g.ID():
		return false, fmt.Errorf("%s is the genesis of another ledger, %v; keys serve one ledger only", path, present.ID())
	}
	return true, nil
}
