package state

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// applyOrder applies a recovery order, and notes its effects in the next tip. That an order passes does not show that it is
// the members' will today, since the keys of any past roster can sign one on a base of their time. The caller must know that.
func (m *Machine) applyOrder(e []byte, tree Tree, next *point) error {
	o, err := entry.ParseOrder(e)
	if err != nil {
		return err
	}
	recovery, err := governance.DecodeRecovery(o.Details)
	if err == nil {
		err = m.checkOrder(o, recovery, tree)
	}
	if err == nil {
		next.roster, err = governance.Recover(keepingTxn{&m.txn}, m.tip.roster, o, recovery)
	}
	if err != nil {
		return fmt.Errorf("the recovery order: %w", err)
	}
	if m.AwaitsElection() { // Every new voter begins with the order committed, so proved elections protect it at once.
		m.txn.Delete(governance.SwitchKey)
	}
	if !m.tip.roster.ProvesElections() { // The order is the switch to version 4, and the digest goes by the tip.
		m.tip.since, next.since = m.tip.size, m.tip.size
	}
	next.time = governance.TimeAfter(&o.Plan)
	next.switchedAt, next.clocks = 0, m.tip.clocks.AfterOrder(&m.txn, next.time)
	return nil
}

// Links returns the links of the lineage at the tip, which an order there must follow.
func (m *Machine) Links() (links []entry.Link, err error) {
	err = m.atomically(&signed{space: new(workspace)}, func() (err error) {
		defer m.txn.discard()
		links, err = m.tip.roster.Links(func(key []byte) ([]byte, error) { return keepingTxn{&m.txn}.Get(key), nil })
		return err
	})
	return links, err
}

func (m *Machine) checkOrder(o *entry.Order, recovery *governance.Recovery, tree Tree) error {
	edge, err := merkle.EdgeAt(tree, m.tip.size)
	switch {
	case err != nil:
		return m.failure.set(fmt.Errorf("reading the edge of the tree: %w", err))
	case o.Base.Size != m.tip.size || !slices.Equal(o.Base.Edge, edge.Hashes()):
		return errors.New("its base is not the log before it")
	case o.Time < m.LatestDate():
		return fmt.Errorf("ledger time runs backward, from %v to %v", m.LatestDate(), o.Time)
	case recovery.LedgerTime != 0 && (recovery.LedgerTime < m.tip.time || recovery.LedgerTime >= o.Time || o.Time != m.LatestDate()):
		// Before version 6 ledger time is the latest date, so no such order passes.
		return fmt.Errorf("it names the ledger time %v, so it must be dated %v, and that time must be earlier and no earlier than %v", recovery.LedgerTime, m.LatestDate(), m.tip.time)
	}
	if err := m.checkCertified(o.Base.Checkpoints[0], recovery.Certificate); err != nil {
		return fmt.Errorf("the first checkpoint of its base: %w", err)
	}
	return receipt.CheckConsents(m.id, o, m.tip.roster.SetsEndedBy(recovery, o.SignedBy)...)
}

// checkCertified checks that a checkpoint was committed. One that ends with the genesis or an order needs no certificate.
func (m *Machine) checkCertified(checkpoint merkle.Prefix, c *entry.Certificate) error {
	if c != nil && checkpoint == (merkle.Prefix{Size: c.Size, Root: c.Root}) {
		return m.checkEarlierCertificate(c)
	}
	if c == nil && checkpoint.Size == 1 {
		return nil
	}
	for set := m.tip.roster.Current.Number; c == nil && set > 0; set-- {
		link, err := governance.DecodeLink(keepingTxn{&m.txn}.Get(governance.LinkKey(set)))
		if err == nil && link.Fingerprint != nil && link.Position+1 == checkpoint.Size {
			return nil
		}
	}
	return errors.New("it has no certificate")
}
