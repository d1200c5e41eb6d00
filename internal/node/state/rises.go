package state

import (
	"bytes"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// rises remembers, for each version of apply, a position by which a later one was in force. It is 0 until that is known.
type rises struct {
	mu   sync.Mutex
	ends [governance.MaxApplyVersion]uint64

	recall trade.Recall
}

// endOfVersion returns a size below which a view has all its entries of a version of apply or an earlier one. That keeps
// a node that lacks some history from holding up the bills of later times. Any goroutine may call it.
func (m *Machine) endOfVersion(view View, version int) uint64 {
	if roster := view.Roster(); roster == nil || roster.ApplyVersion <= version {
		return view.Size()
	}
	m.rises.mu.Lock()
	defer m.rises.mu.Unlock()
	if m.rises.ends[version] == 0 {
		end, err := firstRisePast(view, version)
		if err != nil {
			return view.Size()
		}
		m.rises.ends[version] = end
	}
	return m.rises.ends[version]
}

// firstRisePast returns the position at which a later version was first on record as in force, or failing that the view's size.
func firstRisePast(view View, version int) (uint64, error) {
	first := view.Size()
	for after := []byte(nil); ; {
		rows, err := view.Scan(governance.ProposalPrefix, after, 64)
		if err != nil || len(rows) == 0 {
			return first, err
		}
		for _, row := range rows {
			// Any member can make large proposals, but only a majority can pass them.
			if !bytes.Contains(row.Value, []byte(`"state":"applied"`)) && !bytes.Contains(row.Value, []byte(`"state":"passed"`)) {
				continue
			}
			p, err := governance.DecodeProposal(row.Value)
			if err == nil && p.Action.Code.ApplyVersion > version && (p.State == governance.Applied || p.State == governance.Passed) {
				first = min(first, p.StateAt)
			}
		}
		after = rows[len(rows)-1].Key
	}
}

// Witness returns one for the entries that a view includes, or nil if the ledger has none from before version 3 of apply.
// Any goroutine may call it.
func (m *Machine) Witness(view View, entries Entries) *trade.Witness {
	if m.genesis.Roster().Has(governance.RecordedBystanders) || view.Roster() == nil {
		return nil
	}
	return &trade.Witness{
		End: m.endOfVersion(view, 2), Lost: view.Roster().Lost, Recall: &m.rises.recall,
		WriteAt: func(position uint64) (string, entry.Write, error) { return readWrite(entries, position) },
	}
}

// RecalledBefore returns the position before which a leader may read old entries while it judges a write. Any goroutine may call it.
func (m *Machine) RecalledBefore(view View) uint64 {
	if !m.beganUnderVersion1() {
		return 0
	}
	return m.endOfVersion(view, 1)
}
