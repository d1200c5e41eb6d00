package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// ImportState builds a stored state in an empty folder, and checks it against its root entry. Rows that are damaged in it
// come from the pool's other states.
func (p *Pool) ImportState(ctx context.Context, stored *Stored, into state.Config) (*State, error) {
	s := p.stretch(stored.Size, stored.Size)
	if s == nil {
		return nil, errors.New("the pool lacks the entries or the hashes just before it")
	}
	m := &mending{pool: p, target: s, scratch: into, opened: []*Stored{stored}}
	defer m.close()
	own, err := m.open(ctx, stored, s.root, s, stored.Size)
	if err != nil {
		return nil, err
	}
	others := sync.OnceValue(func() []state.Copy { return m.openOthers(ctx, stored) })
	copies := func(yield func(state.Copy) bool) {
		if ctx.Err() == nil && yield(own) {
			slices.Values(others())(yield)
		}
	}
	im, err := state.NewImport(into, stored.Size, s.root, []state.KeyRange{{}})
	if err != nil {
		return nil, err
	}
	defer im.Close()
	if err = join(im, copies); errors.Is(err, state.ErrMismatch) {
		if more := m.openOtherAges(ctx, own); len(more) > 0 { // They come last, since their rows may also mislead a join.
			err = join(im, slices.Values(slices.Concat(slices.Collect(copies), more)))
		}
	}
	if errors.Is(err, state.ErrMismatch) {
		err = fmt.Errorf("it is damaged, and the pool's other states do not make up for that: %w", err)
	}
	return s, err
}

func join(im *state.Import, copies iter.Seq[state.Copy]) error {
	for first := true; ; first = false {
		if _, err := im.ReceiveJoined(0, copies); err != nil {
			return err
		} else if err = im.Finish(); !first || !errors.Is(err, state.ErrMismatch) || len(im.Reconsider()) == 0 {
			return err
		}
	}
}

// mending opens the copies from which a state is built.
type mending struct {
	pool    *Pool
	target  *State
	scratch state.Config
	opened  []*Stored
	closers []func()
}

func (m *mending) close() {
	for _, closer := range slices.Backward(m.closers) {
		closer()
	}
}

// open returns the rows of a stored state as they are at a size. root is the stored state's last entry, and history has what follows it.
func (m *mending) open(ctx context.Context, stored *Stored, root *entry.Root, history state.History, size uint64) (_ state.Copy, err error) {
	scratch := m.scratch
	if scratch.Dir, err = os.MkdirTemp(scratch.Dir, "copy-"); err != nil {
		return nil, err
	}
	remove := func() { _ = os.RemoveAll(scratch.Dir) } // The caller removes all in the end.
	m.closers = append(m.closers, remove)
	if err := stored.fetch(ctx, root, scratch); err != nil {
		if remove(); stored.damaged == nil || stored.Size != size {
			return nil, err
		}
		stored.Source.Note(err)
		return stored.damaged(ctx)
	}
	salvage, err := state.OpenSalvage(scratch, history, size)
	if err != nil {
		return nil, err
	}
	m.closers = append(m.closers, salvage.Close)
	rows, err := salvage.OpenSnapshot(size)
	if err != nil {
		return nil, err
	}
	m.closers = append(m.closers, rows.Close)
	return rows, nil
}

// openOthers brings each state that it can to the size of a damaged one, since only rows of one size add up to a digest.
func (m *mending) openOthers(ctx context.Context, damaged *Stored) (others []state.Copy) {
	for _, stored := range m.pool.States() {
		if stored == damaged || stored.Size > damaged.Size {
			continue
		}
		var history state.History
		if between := m.pool.stretch(stored.Size, damaged.Size); between != nil {
			history = between
		} else if m.target.disk != nil { // The entries may be too many to hold in memory.
			history = m.target.disk
		}
		at := m.pool.stretch(stored.Size, stored.Size)
		if at == nil || history == nil {
			continue
		}
		if rows, err := m.open(ctx, stored, at.root, history, damaged.Size); err != nil {
			stored.Source.Note(fmt.Errorf("its state after %d entries cannot mend a later one: %w", stored.Size, err))
		} else {
			others, m.opened = append(others, rows), append(m.opened, stored)
		}
	}
	return others
}

// openOtherAges opens, as they are, the states that could not be brought to the target's size. For each older one it adds
// the rows that follow from it and the entries since.
func (m *mending) openOtherAges(ctx context.Context, target state.Copy) (others []state.Copy) {
	size := m.target.Start.End()
	for _, stored := range m.pool.States() {
		if at := m.pool.stretch(stored.Size, stored.Size); at != nil && !slices.Contains(m.opened, stored) {
			rows, err := m.open(ctx, stored, at.root, at, stored.Size)
			if err == nil {
				others = append(others, state.OfOtherAge(rows, size))
			}
			if err == nil && stored.Size < size {
				if rows, err = m.derive(ctx, rows, target, stored.Size); err == nil {
					others = append(others, state.OfOtherAge(rows, size))
				}
			}
			stored.Source.Note(err)
		}
	}
	return others
}

func (m *mending) derive(ctx context.Context, older, target state.Copy, from uint64) (state.Copy, error) {
	derived, err := state.Derive(older, target)
	for next, end := from, m.target.Start.End(); err == nil && next < end; {
		run := &Run{First: next}
		if !slices.ContainsFunc(m.pool.Logs, func(log *Log) bool { return run.Extend(log, min(end, log.Settled)) }) {
			break // The rows so far may still serve.
		}
		for _, e := range run.Entries {
			if err = cmp.Or(err, ctx.Err()); err == nil {
				err = derived.Add(next, e)
			}
			next++
		}
	}
	if err != nil {
		return nil, fmt.Errorf("no later rows can be worked out from its state after %d entries: %w", from, err)
	}
	return derived, nil
}

// Read implements state.History for the entries after the edge, which are all in memory.
func (s *State) Read(from, end uint64, _ int) ([][]byte, error) {
	return s.run.Entries[from-s.run.First : end-s.run.First], nil
}
