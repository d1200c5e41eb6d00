package state

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// AwaitsElection tells whether the members have voted for proved elections, and those do not protect the ledger yet. They
// do from the first election entry whose certificate covers that vote, since all who sign from then on have committed it.
func (m *Machine) AwaitsElection() bool { return m.tip.switchedAt > 0 }

// NextElectedRoot is NextRoot for the root entry that follows an election entry, with which it is one unit. The leader
// signs it for the position after the election entry's. tree is that of the entries before both.
func (m *Machine) NextElectedRoot(e *entry.Election, now entry.Time, tree merkle.Nodes) (*entry.Root, error) {
	edge, err := merkle.EdgeAt(tree, m.tip.size)
	if err != nil {
		return nil, err
	}
	edge.Append(merkle.LeafHash(e.Entry()))
	var root *entry.Root
	err = m.atomically(&signed{space: new(workspace)}, func() error {
		defer m.Rollback(m.tip.size)
		m.enterElection(e)
		root = m.NextRoot(e.Term, e.Candidate, now, edge)
		return nil
	})
	return root, err
}

// StageRoot is for whoever holds every voter's key, and writes a ledger without a network. It returns the unsigned root entry
// that belongs at the tip and, if that begins a term and must prove it, the election entry that goes before it.
func (m *Machine) StageRoot(term uint64, leader string, now entry.Time, tree Tree, keyOf func(node string) *sig.PrivateKey) (before [][]byte, root *entry.Root, err error) {
	roster := m.tip.roster
	if term <= m.tip.term || !roster.ProvesElections() {
		return nil, m.NextRoot(term, leader, now, tree), nil
	}
	campaign := entry.Campaign{Term: term, Candidate: leader, Size: m.tip.size, Root: tree.Root()}
	var votes []entry.Vote
	for _, node := range roster.Nodes {
		if node.Role == governance.Voter {
			votes = append(votes, entry.Vote{Node: node.Name, Signature: keyOf(node.Name).Sign(campaign.Message(m.id, entry.Mark{}))})
		}
	}
	e, err := election.Build(campaign, election.Log{Term: m.tip.term, Size: m.tip.size, Nodes: tree}, roster, votes)
	if err != nil {
		return nil, nil, err
	}
	root, err = m.NextElectedRoot(e, now, tree)
	return [][]byte{e.Entry()}, root, err
}

// applyElection applies the election entry of a root entry's unit, or finds that it needs none. It returns the Merkle
// root that the root entry must name.
func (m *Machine) applyElection(u *Unit, tree Tree) (merkle.Hash, error) {
	e, roster := u.Election, m.tip.roster
	if e == nil {
		if roster.ProvesElections() && u.Root.Term > m.tip.term {
			return merkle.Hash{}, fmt.Errorf("term %d does not begin with an election entry", u.Root.Term)
		}
		return tree.Root(), nil
	}
	if err := m.checkElection(e, u.Root, tree); err != nil {
		return merkle.Hash{}, fmt.Errorf("the election entry: %w", err)
	}
	edge, err := merkle.EdgeAt(tree, m.tip.size)
	if err != nil {
		return merkle.Hash{}, m.failure.set(fmt.Errorf("reading the edge of the tree: %w", err))
	}
	edge.Append(u.Leaves[0])
	m.enterElection(e)
	return edge.Root(), nil
}

func (m *Machine) checkElection(e *entry.Election, root *entry.Root, tree Tree) error {
	switch roster := m.tip.roster; {
	case !roster.ProvesElections():
		return fmt.Errorf("it needs version %d of apply, and version %d is in force", governance.ProvedElections.Version(), roster.ApplyVersion)
	case e.Term <= m.tip.term:
		return fmt.Errorf("an election of term %d cannot follow term %d", e.Term, m.tip.term)
	case e.Term != root.Term || e.Candidate != root.Leader:
		return fmt.Errorf("it elects %s in term %d, but the root entry after it is of %s in term %d", e.Candidate, e.Term, root.Leader, root.Term)
	case e.Size != m.tip.size || e.Root != tree.Root():
		return errors.New("its votes are not for the log before it")
	}
	if c := e.Certificate; c != nil {
		if err := m.checkEarlierCertificate(c); err != nil {
			return fmt.Errorf("its certificate: %w", err)
		}
	}
	return election.Check(m.id, e, m.tip.term, m.tip.roster)
}

// checkEarlierCertificate checks a certificate's signatures, and that its sets were in force at its size. The log may
// have gone on to later sets since.
func (m *Machine) checkEarlierCertificate(c *entry.Certificate) error {
	sets, err := m.tip.roster.SetsAt(keepingTxn{&m.txn}, m.genesis, c.Checkpoint)
	if err != nil {
		return err
	}
	return receipt.CheckSignaturesWith(sig.VerifyAll, m.id, c, sets...)
}

// enterElection moves the tip past an election entry.
func (m *Machine) enterElection(e *entry.Election) {
	if m.AwaitsElection() && e.Certificate != nil && e.Certificate.Size > m.tip.switchedAt {
		m.txn.Delete(governance.SwitchKey)
		m.tip.switchedAt = 0
	}
	m.tip.size++
	m.tip.bytes += m.txn.accept()
}

// noteSwitch records the position of the vote that is being applied, if that puts proved elections in force.
func (m *Machine) noteSwitch(after *governance.Roster) {
	if after.ProvesElections() && !m.tip.roster.ProvesElections() {
		m.txn.Put(governance.SwitchKey, entry.AppendUint(nil, m.tip.size))
		m.tip.switchedAt, m.tip.since = m.tip.size, m.tip.size
	}
}

func loadSwitch(s store) (position uint64, err error) {
	row, err := s.get(governance.SwitchKey)
	r := entry.NewReader(row)
	return r.Uint(), err
}

// Weakness says why one dishonest member could fork the ledger from the view's size on, or returns "". A set that has been
// voted for counts already, since the leader may move to it at any moment.
func (v View) Weakness() string {
	roster := v.Roster()
	sets := []entry.NodeSet{roster.Current, roster.Intended()}
	if roster.Next != nil {
		sets = append(sets, *roster.Next)
	}
	reason := roster.Weakness(sets...)
	if reason == "" && v.at.switchedAt > 0 {
		return "no leader has been elected since the vote for proved elections committed"
	}
	return reason
}
