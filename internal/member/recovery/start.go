package recovery

import (
	"bufio"
	"fmt"
	"io"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// If the pool lacks a part of the history, no replay can reach the end. The base then starts at a surviving node's state,
// which is believed as a joiner believes a snapshot: its digest is in a root entry, and the base's certificate covers that.

// importState builds, in a folder, the state at the end of a stretch. It fails unless the rows match the root entry there.
func importState(config state.Config, start *ledger.Stretch, rows *bufio.Reader) error {
	root, err := entry.ParseRoot(start.Entries[len(start.Entries)-1])
	if err != nil {
		return err
	}
	im, err := state.NewImport(config, start.End(), root, []state.KeyRange{{}})
	if err != nil {
		return err
	}
	defer im.Close()
	if _, err := im.Receive(0, rows); err != nil {
		return err
	}
	return im.Finish()
}

// copyState is importState from a pooled disk.
func copyState(config state.Config, from *pool.State) error {
	in, out := io.Pipe()
	var exporting sync.WaitGroup
	exporting.Go(func() { out.CloseWithError(from.Rows.Export(out, state.KeyRange{})) })
	defer exporting.Wait()
	defer in.Close()
	return importState(config, from.Start, bufio.NewReader(in))
}

// skipState passes over the rows of a base's start, if it has one.
func (b *Base) skipState() error {
	if b.start == nil {
		return nil
	}
	return state.SkipRows(b.in)
}

// DescribeStart says what it means that the plan's base starts at a state.
func (p *Plan) DescribeStart() string {
	return fmt.Sprintf("the pool lacks a part of the history, so the base starts at the state after %d entries; "+
		"the new nodes must get the entries before that from their buckets, from old packs or from an export", p.From)
}
