package pool

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/state"
)

// Stored is a state that a source has: on its disk, or as a snapshot.
type Stored struct {
	Source *Source
	Size   uint64 // of the ledger, whose last entry is then a root entry
	// fetch puts the state into a new folder, given that root entry.
	fetch func(ctx context.Context, root *entry.Root, into state.Config) error
	// damaged opens what is left of a snapshot whose fetch has failed. It is nil for any other state.
	damaged func(ctx context.Context) (state.Copy, error)
}

// States returns the pool's states, the newest first.
func (p *Pool) States() []*Stored {
	return slices.SortedStableFunc(slices.Values(p.states), func(a, b *Stored) int { return cmp.Compare(b.Size, a.Size) })
}

// addStates takes the states of a data folder.
func (p *Pool) addStates(source *Source, folder datadir.Config) {
	states, err := folder.States()
	source.Note(err)
	for _, config := range states {
		if !has(config.Dir, "") {
			continue
		}
		size, err := state.StoredSize(config)
		if err != nil {
			source.Note(fmt.Errorf("the state in %s cannot be read: %w", config.Dir, err))
			continue
		}
		p.addState(Stored{Source: source, Size: size, fetch: func(_ context.Context, _ *entry.Root, into state.Config) error {
			source.Note(mirrorState(config.Dir, into.Dir)) // The state may not need the file that has failed.
			return nil
		}})
	}
}

// addSnapshots takes the snapshots of a bucket, or those that a node keeps in its archive.
func (p *Pool) addSnapshots(ctx context.Context, source *Source, from bucket.Source) error {
	snapshots, err := snapshot.List(ctx, from)
	for _, s := range snapshots {
		madeVoid := func(o *entry.Order) bool { return s.Size > o.Base.Size && s.Time < governance.TimeAfter(&o.Plan) }
		if i := slices.IndexFunc(p.trust.Orders(), madeVoid); i >= 0 {
			p.VoidBy = append(p.VoidBy, p.trust.Orders()[i])
			continue
		}
		located := snapshot.Located{Stored: s, From: from}
		p.snapshots = append(p.snapshots, located)
		p.addState(Stored{Source: source, Size: s.Size, fetch: func(ctx context.Context, root *entry.Root, into state.Config) error {
			return s.Download(ctx, from, root, into, func(uint64, uint64) {})
		}, damaged: func(ctx context.Context) (state.Copy, error) {
			return located.OpenDamaged(ctx, p.snapshots, source.Note)
		}})
	}
	return err
}

// addState also counts the state as a claim that the ledger was committed that far.
func (p *Pool) addState(s Stored) {
	p.states = append(p.states, &s)
	p.addLogs(&Log{Source: s.Source, Settled: s.Size})
}

// dropState takes back a source's state of a size, and its claim.
func (p *Pool) dropState(source *Source, size uint64) {
	p.states = slices.DeleteFunc(p.states, func(s *Stored) bool { return s.Source == source && s.Size == size })
	p.Logs = slices.DeleteFunc(p.Logs, func(log *Log) bool { return log.Source == source && log.reader == nil && log.Settled == size })
}
