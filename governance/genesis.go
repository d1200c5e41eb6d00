package governance

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Charter is what the founders agree on.
type Charter struct {
	Format    int             `json:"format"`
	Name      string          `json:"name"`
	Members   []Card          `json:"members"`
	Auditors  []Auditor       `json:"auditors,omitempty"`
	Nodes     []Admission     `json:"nodes"` // the first voters
	Platforms []sig.PublicKey `json:"platforms"`
	Codes     []Code          `json:"codes"`
	Rules     Rules           `json:"rules"`
	// ApplyVersion is the version of apply that the ledger begins with. Without it, that is version 1.
	ApplyVersion int `json:"apply_version,omitempty"`
	// Sealed says that the ledger takes no bill or credit in the clear. Without it, each issuer decides for itself.
	Sealed bool `json:"sealed,omitempty"`
}

// Message returns what each founder signs with its governance key.
func (c *Charter) Message() []byte {
	return append([]byte("tidewater genesis v1\n"), entry.MarshalCanonical(c)...)
}

// Check holds a charter to all that a vote is held to, and to the size of one entry once it is signed.
func (c *Charter) Check() error {
	_, err := c.roster()
	return err
}

// roster returns the first roster, as a draft that lacks the ledger's id.
func (c *Charter) roster() (*Roster, error) {
	if c.Format != entry.Format {
		return nil, fmt.Errorf("format version %d is unknown to this release", c.Format)
	}
	if err := entry.CheckName(c.Name); err != nil {
		return nil, fmt.Errorf("the ledger's name: %w", err)
	}
	if card, ok := find(c.Members, Card.HasProof); ok {
		return nil, fmt.Errorf("a charter holds its cards without their proofs: remove the \"proof\" of %.40q", card.Name)
	}
	signed := Genesis{Charter: *c, Signatures: make([]sig.Signature, len(c.Members))}
	if size := len(entry.Genesis(entry.MarshalCanonical(&signed))); size > entry.MaxSize {
		return nil, fmt.Errorf("the genesis would have %d bytes, and the limit is %d: admit some members or nodes later, by vote", size, entry.MaxSize)
	}
	if c.ApplyVersion < 0 || c.ApplyVersion >= 1<<53 { // a verifier in JavaScript reads it as a double
		return nil, fmt.Errorf("there is no version %d of apply", c.ApplyVersion)
	}
	r := &Roster{ApplyVersion: max(1, c.ApplyVersion), Sealed: c.Sealed, Rules: Rules{}, index: map[string]int{}}
	if c.Sealed && !r.Has(Sealing) {
		return nil, fmt.Errorf("a sealed ledger begins with version %d of apply, or a later one", Sealing.Version())
	}
	if err := r.change(c.action(NodeChange{})); err != nil {
		return nil, err
	}
	for _, a := range c.Nodes {
		if err := r.admitNode(a); err != nil {
			return nil, err
		}
		r.Current.Voters = append(r.Current.Voters, entry.Voter{Name: a.Report.Node, Owner: a.Report.Owner, Key: a.Report.Key})
	}
	sortVoters(r.Current.Voters)
	r.assignRoles()
	return r, r.check()
}

// action returns the charter as a change to an empty roster.
func (c *Charter) action(nodes NodeChange) Action {
	return Action{
		Platforms: PlatformChange{Accept: c.Platforms}, Code: CodeChange{Accept: c.Codes},
		Members: MemberChange{Admit: c.Members}, Auditors: AuditorChange{Admit: c.Auditors}, Rules: c.Rules, Nodes: nodes,
	}
}

// Genesis is a charter that every founder has signed. It is the content of genesis.json and of the
// entry at position 0. Only NewGenesis and ParseGenesis make one, and it must not be changed.
type Genesis struct {
	Charter    Charter         `json:"charter"`
	Signatures []sig.Signature `json:"signatures"` // in the order of Charter.Members

	entry  []byte
	hash   merkle.Hash
	roster *Roster
}

// NewGenesis checks a charter and its founders' signatures.
func NewGenesis(c Charter, signatures []sig.Signature) (*Genesis, error) {
	r, err := c.roster()
	if err != nil {
		return nil, err
	}
	if len(signatures) != len(c.Members) {
		return nil, fmt.Errorf("it has %d signatures for %d founders", len(signatures), len(c.Members))
	}
	message := c.Message()
	for i, m := range c.Members {
		if !sig.Verify(m.GovernanceKey, message, signatures[i]) {
			return nil, fmt.Errorf("founder %s has not signed this charter", m.Name)
		}
	}
	g := &Genesis{Charter: c, Signatures: signatures}
	g.entry = entry.Genesis(entry.MarshalCanonical(g))
	g.hash = merkle.LeafHash(g.entry)
	r.Ledger = entry.LedgerID(g.hash, r.Current)
	g.roster = r.seal()
	return g, nil
}

// ParseGenesis parses genesis.json, or the document in a genesis entry, and checks every founder's
// signature. The text's layout does not matter: hashes and signatures are over the canonical form.
func ParseGenesis(text []byte) (*Genesis, error) {
	var g Genesis
	if err := unmarshalWithin(text, &g, func(file []byte, into any) error { return entry.UnmarshalStrict(entry.FileText(file), into) }); err != nil {
		return nil, fmt.Errorf("malformed genesis: %w", err)
	}
	checked, err := NewGenesis(g.Charter, g.Signatures)
	if err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return checked, nil
}

// ReadGenesis is ParseGenesis of a file.
func ReadGenesis(path string) (*Genesis, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	g, err := ParseGenesis(text)
	if err != nil {
		var other struct{ Format string }
		if json.Unmarshal(entry.FileText(text), &other) == nil && other.Format != "" {
			err = fmt.Errorf("it is a %.40q, not a genesis: are two files swapped?", other.Format)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return g, nil
}

// Marshal returns the text of genesis.json.
func (g *Genesis) Marshal() []byte { return MarshalFile(g) }

// Entry returns the entry at position 0.
func (g *Genesis) Entry() []byte { return g.entry }

// Hash returns that entry's leaf hash.
func (g *Genesis) Hash() merkle.Hash { return g.hash }

// ID returns the ledger's id.
func (g *Genesis) ID() entry.ID { return g.roster.Ledger }

// FirstSet returns node set 0.
func (g *Genesis) FirstSet() entry.NodeSet { return g.roster.Current }

// Roster returns the roster just after the genesis entry.
func (g *Genesis) Roster() *Roster { return g.roster }

// Found applies the genesis entry.
func Found(tx rules.Txn, g *Genesis) *Roster {
	tx.Put(RosterKey, g.roster.Encode())
	return g.roster
}
