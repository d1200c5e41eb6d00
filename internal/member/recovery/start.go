package recovery

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/state"
)

// If the pool lacks a part of the history, no replay can reach the end. The base then starts at a surviving node's state,
// which is believed as a joiner believes a snapshot: its digest is in a root entry, and the base's certificate covers that.

// startAt builds a pooled state in a folder, and writes it as the start of a base. With no state it does nothing.
func (d *Inputs) startAt(ctx context.Context, stored *pool.Stored, scratch state.Config, file basefile.Writer) (from *pool.State, err error) {
	if stored == nil {
		return from, nil
	} else if from, err = d.Pool.ImportState(ctx, stored, scratch); err != nil {
		return nil, err
	}
	imported, err := state.OpenSalvage(scratch, from, stored.Size) // The sources might not give the same rows twice.
	if err != nil {
		return nil, err
	}
	defer imported.Close()
	rows, err := imported.OpenSnapshot(stored.Size)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	return from, file.Start(from.Start, rows, d.Pool.Outlines(from), d.Pool.Earlier(from, basefile.BatchBytes))
}

// DescribeStart says what it means that the plan's base starts at a state.
func (p *Plan) DescribeStart() string {
	return fmt.Sprintf("the pool lacks a part of the history, so the base starts at the state after %d entries; "+
		"the new nodes must get the entries before that from their buckets, from old packs or from an export", p.From)
}
