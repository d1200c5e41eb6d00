package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// Collect fetches the whole ledger from every node that is not retired. It writes the first voter's
// copy to ledger, and records the roots of them all.
func (w *Witness) Collect(ctx context.Context, c *client.Client, ledger io.Writer) error {
	roster, size, err := w.Roster(ctx, c)
	if err != nil {
		return err
	}
	var all sync.WaitGroup
	var failure error
	for _, node := range roster.Nodes {
		switch {
		case node.Name == roster.Current.Voters[0].Name:
			all.Go(func() { failure = w.copyLedger(ctx, c, node.Name, size, ledger) })
		case node.Role != governance.Retired:
			all.Go(func() {
				if err := w.copyLedger(ctx, c, node.Name, size, io.Discard); err != nil {
					w.Incident("%v", err)
				}
			})
		}
	}
	all.Wait()
	return failure
}

// Stretches of a ledger are fetched side by side, or a distant node would take minutes.
const (
	stretchLength   = 8192
	stretchesAtOnce = 8
)

type stretch struct {
	entries [][]byte
	err     error
}

// copyLedger hashes a node's first size entries.
func (w *Witness) copyLedger(ctx context.Context, c *client.Client, node string, size uint64, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tree := record.NewTree()
	var coming []chan stretch
	var buffer []byte
	for next := uint64(0); tree.Size() < size; coming = coming[1:] {
		for ; len(coming) < stretchesAtOnce && next < size; next += stretchLength {
			result, from := make(chan stretch, 1), next
			go func() { result <- fetch(ctx, c, node, from, min(from+stretchLength, size)) }()
			coming = append(coming, result)
		}
		fetched := <-coming[0]
		if fetched.err != nil {
			return fetched.err
		}
		buffer = buffer[:0]
		for _, data := range fetched.entries {
			tree.Append(data)
			buffer = record.AppendEntry(buffer, data)
		}
		if _, err := out.Write(buffer); err != nil {
			return err
		}
		copied := record.Copy{Node: node, Size: tree.Size(), Root: tree.Root()}
		w.Add(func(r *record.Record) { r.Copies = append(r.Copies, copied) })
	}
	return nil
}

// fetch is patient, since the node may still be catching up or filling in.
func fetch(ctx context.Context, c *client.Client, node string, from, end uint64) (fetched stretch) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	for from < end {
		span, err := c.Entries(ctx, client.Query{From: from, Limit: int(end - from), Node: node})
		if err != nil || len(span.Entries) == 0 {
			if ctx.Err() != nil {
				return stretch{err: errors.Join(fmt.Errorf("%s does not serve the committed position %d", node, from), err)}
			}
			time.Sleep(100 * time.Millisecond)
			continue
		}
		for _, e := range span.Entries {
			fetched.entries = append(fetched.entries, e.Bytes)
		}
		from += uint64(len(span.Entries))
	}
	return fetched
}
