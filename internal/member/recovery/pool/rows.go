package pool

import (
	"context"
	"fmt"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// open returns the rows of a stored state as they are at the end of s. root is the stored state's last entry, and history has what follows it.
func (s *State) open(ctx context.Context, stored *Stored, root *entry.Root, history state.History, scratch state.Config) (_ *state.Snapshot, err error) {
	if scratch.Dir, err = os.MkdirTemp(scratch.Dir, "copy-"); err != nil {
		return nil, err
	}
	if err := stored.fetch(ctx, root, scratch); err != nil {
		return nil, err
	}
	salvage, err := state.OpenSalvage(scratch, history, s.Start.End())
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, salvage.Close)
	rows, err := salvage.OpenSnapshot(s.Start.End())
	if err == nil {
		s.closers = append(s.closers, rows.Close)
	}
	return rows, err
}

// openOthers brings each state that it can to the size of a damaged one, since only rows of one size add up to a digest.
func (p *Pool) openOthers(ctx context.Context, s *State, damaged *Stored, scratch state.Config) (others []*state.Snapshot) {
	for _, stored := range p.States() {
		if stored == damaged || stored.Size > damaged.Size {
			continue
		}
		var history state.History
		if between := p.stretch(stored.Size, damaged.Size); between != nil {
			history = between
		} else if s.disk != nil { // The entries may be too many to hold in memory.
			history = s.disk
		}
		at := p.stretch(stored.Size, stored.Size)
		if at == nil || history == nil {
			continue
		}
		if rows, err := s.open(ctx, stored, at.root, history, scratch); err != nil {
			stored.Source.Note(fmt.Errorf("its state after %d entries cannot mend a later one: %w", stored.Size, err))
		} else {
			others = append(others, rows)
		}
	}
	return others
}

// Read implements state.History for the entries after the edge, which are all in memory.
func (s *State) Read(from, end uint64, _ int) ([][]byte, error) {
	return s.run.Entries[from-s.run.First : end-s.run.First], nil
}
