package recovery

import (
	"bufio"
	"fmt"
	"io"
	"sync"

	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/state"
)

// If the pool lacks a part of the history, no replay can reach the end. The base then starts at a surviving node's state,
// which is believed as a joiner believes a snapshot: its digest is in a root entry, and the base's certificate covers that.

// copyState builds a pooled state in a folder.
func copyState(config state.Config, from *pool.State) error {
	in, out := io.Pipe()
	var exporting sync.WaitGroup
	exporting.Go(func() { out.CloseWithError(from.Rows.Export(out, state.KeyRange{})) })
	defer exporting.Wait()
	defer in.Close()
	return basefile.ImportState(config, from.Start, bufio.NewReader(in))
}

// DescribeStart says what it means that the plan's base starts at a state.
func (p *Plan) DescribeStart() string {
	return fmt.Sprintf("the pool lacks a part of the history, so the base starts at the state after %d entries; "+
		"the new nodes must get the entries before that from their buckets, from old packs or from an export", p.From)
}
