package replica

import (
	"fmt"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// replayBytes is how much of the ledger is read and prepared at a time.
const replayBytes = 1 << 20

// replay applies the entries that the state store lacks. Their signatures were checked before they
// were stored, and each root entry checks the tree and the state again.
func (l *log) replay(genesis *governance.Genesis) (consensus.Recovered, error) {
	if l.ledger.Size() == 0 {
		first := genesis.Entry()
		l.ledger.Append([][]byte{first}, []merkle.Hash{merkle.LeafHash(first)})
	}
	found := consensus.Recovered{Commit: max(l.ledger.Committed(), 1), Certificate: l.ledger.Certificate(), Roster: l.state.Roster()}
	found.Term, found.VotedFor = l.ledger.Vote()
	if l.state.Size() > found.Commit {
		return found, fmt.Errorf("the state has %d entries, but the ledger has committed only %d", l.state.Size(), found.Commit)
	}
	if l.state.Size() == l.ledger.Size() {
		return found, nil
	}
	tree, err := merkle.EdgeAt(l.ledger, l.state.Size())
	if err != nil {
		return found, err
	}
	for l.state.Size() < l.ledger.Size() {
		entries, err := l.ledger.Read(l.state.Size(), l.ledger.Size(), replayBytes)
		if err != nil {
			return found, fmt.Errorf("from position %d: %w", l.state.Size(), err)
		}
		units, err := l.state.PrepareEntries(entries, false)
		for i := 0; err == nil && i < len(units); i++ {
			err = l.replayUnit(units[i], tree, &found)
		}
		if err != nil {
			return found, fmt.Errorf("from position %d: %w", l.state.Size(), err)
		}
	}
	return found, nil
}

func (l *log) replayUnit(unit *state.Unit, tree *merkle.Edge, found *consensus.Recovered) error {
	if err := l.state.Apply(unit, tree); err != nil {
		return err
	}
	for _, leaf := range unit.Leaves {
		tree.Append(leaf)
	}
	switch size := tree.Size(); {
	case size == 1: // the genesis needs no certificate, and any start can make it again
		found.Roster = l.state.Roster()
		l.state.Commit(size)
	case unit.Root == nil:
	case size <= found.Commit:
		found.Roster = l.state.Roster()
		return l.state.Advance()
	default:
		found.Tail = append(found.Tail, consensus.RootEnd{Size: size, Tree: tree.Root(), Root: unit.Root, Roster: l.state.Roster()})
	}
	return nil
}
