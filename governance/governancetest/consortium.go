// Package governancetest makes consortia for tests, with every private key in one place.
package governancetest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet/names"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Code is the code version that a consortium's genesis accepts.
const Code = "test"

// Member is a member with its secrets. The keys' numbers are governance.FirstGovernanceKey and
// governance.FirstWriterKey.
type Member struct {
	governance.Card
	Governance, Writer *sig.PrivateKey
}

// Node is a node with its secrets.
type Node struct {
	Name, Owner string
	Key, TLSKey *sig.PrivateKey
	Admission   governance.Admission // its Report is the node's report
}

// Consortium is a signed genesis and all its secrets, which follow from the seed. The lists grow with
// NewMember and NewNode, whether or not a vote admits the newcomer.
type Consortium struct {
	Genesis  *governance.Genesis
	Platform *sig.PrivateKey
	Auditor  *sig.PrivateKey // of "auditor1"
	Members  []*Member
	Nodes    []*Node

	seed uint64
	refs int
}

// New founds a consortium under the default rules. Twelve members are bank1 to bank5, shipper1 to
// shipper4 and insurer1 to insurer3. Nodes are n1 and up, owned by the members in turn. It panics on
// numbers that no genesis may have, such as 3 members with 4 nodes.
func New(seed uint64, members, nodes int) *Consortium {
	return NewWith(seed, members, nodes, func(*governance.Charter) {})
}

// NewWith is New with a chance to edit the charter, such as its addresses, before it is signed.
func NewWith(seed uint64, members, nodes int, edit func(*governance.Charter)) *Consortium {
	c := &Consortium{seed: seed}
	c.Platform, c.Auditor = c.NewKey("platform"), c.NewKey("auditor")
	charter := governance.Charter{
		Format: entry.Format, Name: "test", Rules: governance.DefaultRules(), ApplyVersion: governance.MaxApplyVersion,
		Auditors:  []governance.Auditor{{Name: names.Auditor, Key: c.Auditor.Public()}},
		Platforms: []sig.PublicKey{c.Platform.Public()},
		Codes:     []governance.Code{{Version: Code, Apply: governance.MaxApplyVersion}},
	}
	for _, m := range names.Members(members) {
		charter.Members = append(charter.Members, c.NewMember(m.Name, m.Class).WithoutProof())
	}
	for i := range nodes {
		charter.Nodes = append(charter.Nodes, c.NewNode(names.Node(i), c.Members[i%members].Name).Admission)
	}
	edit(&charter)
	var signatures []sig.Signature
	message := charter.Message()
	for _, card := range charter.Members {
		signatures = append(signatures, c.Member(card.Name).Governance.Sign(message))
	}
	var err error
	if c.Genesis, err = governance.NewGenesis(charter, signatures); err != nil {
		panic(fmt.Sprintf("founding with %d members and %d nodes: %v", members, nodes, err))
	}
	return c
}

// AtVersion1 is an edit for NewWith. The ledger begins with version 1 of apply, and its code can run
// every version, so the action RaiseVersion is valid at any time.
func AtVersion1(c *governance.Charter) { c.ApplyVersion = 0 }

// AtVersion2 is AtVersion1 for version 2.
func AtVersion2(c *governance.Charter) { c.ApplyVersion = 2 }

// NewestFrozenVersion is the newest version of apply that must have digests and a stored ledger. Only the newest of all may be open,
// and a release closes it by raising the number here.
const NewestFrozenVersion = max(6, governance.MaxApplyVersion-1)

// RaiseVersion is the action that puts the newest version of apply in force.
var RaiseVersion = governance.Action{Code: governance.CodeChange{ApplyVersion: governance.MaxApplyVersion}}

// NewKey derives a key from the seed and a label.
func (c *Consortium) NewKey(label string) *sig.PrivateKey {
	return sig.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "%d %s", c.seed, label)))
}

// NewMember makes the keys of a member to be.
func (c *Consortium) NewMember(name string, class governance.Class) *Member {
	m := &Member{Governance: c.NewKey("governance " + name), Writer: c.NewKey("writer " + name)}
	m.Card = NewCard(name, class, m.Governance, m.Writer)
	c.Members = append(c.Members, m)
	return m
}

// NewNode makes the keys, report and signed admission of a node to be.
func (c *Consortium) NewNode(name, owner string) *Node {
	n := &Node{Name: name, Owner: owner, Key: c.NewKey("node " + name), TLSKey: c.NewKey("tls " + name)}
	report := governance.Report{Node: name, Owner: owner, Key: n.Key.Public(), TLSKey: n.TLSKey.Public(), Code: Code}
	n.Admission = governance.Admission{Report: report.Sign(c.Platform), Address: name + ".invalid:7400"}
	if c.Genesis != nil {
		n.Admission, _ = n.Admission.Sign(c.Genesis.ID(), c.Member(owner).Governance) // a key in memory cannot fail
	}
	c.Nodes = append(c.Nodes, n)
	return n
}

// Member finds a member, or panics.
func (c *Consortium) Member(name string) *Member {
	return c.Members[slices.IndexFunc(c.Members, func(m *Member) bool { return m.Name == name })]
}

// Node finds a node, or panics.
func (c *Consortium) Node(name string) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name })]
}

// NodeKey returns a node's signing key, or panics.
func (c *Consortium) NodeKey(name string) *sig.PrivateKey { return c.Node(name).Key }

// SignRoot signs a root entry as its leader, and returns its unit. That begins at position first, with the entries before.
func (c *Consortium) SignRoot(first uint64, before [][]byte, root *entry.Root) [][]byte {
	root.Signature = c.NodeKey(root.Leader).Sign(root.Message(c.Genesis.ID(), first+uint64(len(before))))
	return append(before, root.Entry())
}

// Request signs writes as a member: with its governance key if the first is a governance op, and
// otherwise with its writer key.
func (c *Consortium) Request(member string, expiry entry.Time, writes ...entry.Write) *entry.Request {
	m := c.Member(member)
	q, key := &entry.Request{Member: member, Key: governance.FirstWriterKey, Expiry: expiry}, m.Writer
	if writes[0].Op >= entry.FirstGovernanceOp {
		q.Key, key = governance.FirstGovernanceKey, m.Governance
	}
	for _, w := range writes {
		q.Bodies = append(q.Bodies, w.Body())
	}
	q.Sign(c.Genesis.ID(), key)
	return q
}

// ReadClocks returns a clock entry in which the first nodes, with logs of a size, have signed these clocks.
func (c *Consortium) ReadClocks(term, size uint64, held bool, clocks ...entry.Time) *entry.Clocks {
	e := &entry.Clocks{Held: held}
	for i, clock := range clocks {
		r := entry.Reading{Node: c.Nodes[i].Name, Size: size, Clock: clock}
		r.Signature = c.Nodes[i].Key.Sign(r.Message(c.Genesis.ID(), term))
		e.Readings = append(e.Readings, r)
	}
	return e
}

// Step is one write and the member that makes it.
type Step struct {
	Member string
	Write  entry.Write
}

// Propose returns a proposal under a new reference, and its hash, which governance.Vote takes.
func (c *Consortium) Propose(member string, action governance.Action) (Step, merkle.Hash) {
	c.refs++
	w, hash := governance.Propose(c.Genesis.ID(), member, fmt.Sprint("proposal-", c.refs), governance.Motion{Action: action})
	return Step{member, w}, hash
}

// Prove returns the writes of those proofs of an action's cards that roster r calls for.
func (c *Consortium) Prove(r *governance.Roster, action governance.Action) (steps []Step) {
	for _, card := range action.Cards() {
		if r.Has(governance.ProvedCards) && card.HasProof() {
			c.refs++
			steps = append(steps, Step{r.Electorate()[0].Name, governance.ProveCard(fmt.Sprint("proof-", c.refs), card)})
		}
	}
	return steps
}

// Pass returns a proposal after its proofs, and then yes votes up to the one that decides it under roster r.
// The proposal gives up the protection against a dishonest member if it must.
func (c *Consortium) Pass(r *governance.Roster, action governance.Action) []Step {
	action.Nodes.Unprotected = r.GivesUpProtection(action)
	members, needs := r.Electorate(), r.Needs(action)
	proposal, hash := c.Propose(members[0].Name, action)
	steps := append(c.Prove(r, action), proposal)
	for i := 0; !needs.MetBy(members[:i]); i++ {
		steps = append(steps, Step{members[i].Name, governance.Vote(hash, true)})
	}
	return steps
}

// ChangeNodes returns the action that adds nodes made by NewNode, and retires others.
func (c *Consortium) ChangeNodes(add, retire []string) governance.Action {
	change := governance.NodeChange{Retire: retire}
	for _, name := range add {
		change.Add = append(change.Add, c.Node(name).Admission)
	}
	return governance.Action{Nodes: change}
}

// Certify returns a certificate signed by the named nodes, whether or not they are enough.
func (c *Consortium) Certify(checkpoint entry.Checkpoint, nodes ...string) *entry.Certificate {
	certificate, text := &entry.Certificate{Checkpoint: checkpoint}, checkpoint.Text(c.Genesis.ID())
	for _, name := range slices.Sorted(slices.Values(nodes)) {
		certificate.Signers = append(certificate.Signers, entry.Signer{Node: name, Signature: c.Node(name).Key.Sign(text)})
	}
	return certificate
}

// Rows is a rules.Txn in memory. It undoes nothing: clone it before a write that may be denied.
type Rows map[string][]byte

// Get returns a row's value, or nil.
func (r Rows) Get(key []byte) []byte { return r[string(key)] }

// Put sets a row.
func (r Rows) Put(key, value []byte) { r[string(key)] = value }

// Delete removes a row.
func (r Rows) Delete(key []byte) { delete(r, string(key)) }

// NewCard is governance.NewCard for keys in memory, which cannot fail.
func NewCard(name string, class governance.Class, governanceKey, writerKey *sig.PrivateKey) governance.Card {
	card, _ := governance.NewCard(name, class, governanceKey, writerKey)
	return card
}

// ProveKey is governance.ProveKey for a key in memory.
func ProveKey(ledger entry.ID, member string, key *sig.PrivateKey) governance.NewKey {
	proved, _ := governance.ProveKey(ledger, member, key)
	return proved
}
