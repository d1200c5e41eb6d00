package state

import (
	"fmt"
	"iter"

	"tidewater.example/tidewater/merkle"
)

// History is a node's own entries, and the tree over them.
type History interface {
	merkle.Nodes
	// Read returns whole units from a position on, and none only at the end.
	Read(from, end uint64, maxBytes int) ([][]byte, error)
}

const (
	// replayBytes is how much of the history is read and prepared at a time.
	replayBytes = 256 << 10
	// replayAhead is how many such pieces may wait, so that the disk fetches rows while the rules run.
	replayAhead = 2
)

// Replay applies the entries from the tip up to end, and calls applied after each unit. Their signatures were checked
// before they were stored, and each root entry checks the tree and the state again.
func (m *Machine) Replay(history History, end uint64, applied func(*Unit, *merkle.Edge) error) error {
	if m.Size() >= end {
		return nil
	}
	tree, err := merkle.EdgeAt(history, m.Size())
	if err != nil {
		return err
	}
	pieces := m.preparePieces(history, m.Size(), end)
	if !m.inline {
		pieces = ahead(pieces)
	}
	for p := range pieces {
		for i := 0; p.err == nil && i < len(p.units); i++ {
			if p.err = m.Apply(p.units[i], tree); p.err == nil {
				for _, leaf := range p.units[i].Leaves {
					tree.Append(leaf)
				}
				p.err = applied(p.units[i], tree)
			}
		}
		if p.err != nil {
			return fmt.Errorf("from position %d: %w", m.Size(), p.err)
		}
	}
	return nil
}

type piece struct {
	units []*Unit
	err   error
}

func (m *Machine) preparePieces(history History, from, end uint64) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for from < end {
			var p piece
			entries, err := history.Read(from, end, replayBytes)
			if p.err = err; err == nil {
				p.units, p.err = m.PrepareEntries(entries, false)
			}
			if from += uint64(len(entries)); !yield(p) || p.err != nil {
				return
			}
		}
	}
}

// ahead runs a sequence on a goroutine of its own, which has ended when the loop has.
func ahead(pieces iter.Seq[piece]) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		ready, stop := make(chan piece, replayAhead), make(chan struct{})
		go func() {
			defer close(ready)
			pieces(func(p piece) bool {
				select {
				case ready <- p:
					return true
				case <-stop:
					return false
				}
			})
		}()
		for p := range ready {
			if !yield(p) {
				break
			}
		}
		close(stop)
		for range ready { // This waits for the goroutine
		}
	}
}
