package replica

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// replay applies the entries that the state store lacks.
func (l *log) replay(genesis *governance.Genesis) (consensus.Recovered, error) {
	if l.ledger.Size() == 0 {
		first := genesis.Entry()
		l.ledger.Append([][]byte{first}, []merkle.Hash{merkle.LeafHash(first)})
	}
	found := consensus.Recovered{Commit: max(l.ledger.Committed(), 1), Certificate: l.ledger.Certificate(), Roster: l.state.Roster()}
	found.Term, found.VotedFor = l.ledger.Vote()
	found.Heard = l.ledger.Heard()
	if l.state.Size() > found.Commit {
		return found, fmt.Errorf("the state has %d entries, but the ledger has committed only %d", l.state.Size(), found.Commit)
	}
	err := l.state.Replay(l.ledger, l.ledger.Size(), func(unit *state.Unit, tree *merkle.Edge) error { return l.replayed(unit, tree, &found) })
	return found, err
}

func (l *log) replayed(unit *state.Unit, tree *merkle.Edge, found *consensus.Recovered) error {
	switch size := tree.Size(); {
	case size == 1: // the genesis needs no certificate, and any start can make it again
		found.Roster = l.state.Roster()
		l.state.Commit(size)
	case size <= found.Commit && (unit.Root != nil || unit.Kind == entry.KindOrder):
		found.Roster = l.state.Roster()
		return l.state.Advance()
	case unit.Root != nil:
		found.Tail = append(found.Tail, consensus.RootEnd{Size: size, Tree: tree.Root(), Root: unit.Root, Roster: l.state.Roster()})
	}
	return nil
}
