package join

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

// ErrNoSource means that no peer gives the entries of a rift, though the others commit without this node.
var ErrNoSource = errors.New("no peer has the entries that the log has lost")

// PatchLog closes the ledger's rift with entries from its own archive, a peer or an export. No replica may be running.
//
// Giving up costs the node its stamp, and then only a working majority can confirm it. So it keeps asking
// until it has seen such a majority at work for as long as patience, however long its peers take to start.
func (n *Node) PatchLog(ctx context.Context, patience time.Duration) error {
	rift, _ := n.Ledger.Rift()
	if n.Ledger.PatchFromArchive() == nil {
		return nil
	}
	var others progressWatch
	complainedAt := time.Now()
	for stalled := 0; ; stalled++ {
		var patching sync.Mutex
		patched := false
		var last error
		followers, _ := n.Peers.Sources()
		var asking sync.WaitGroup
		round, done := context.WithCancel(ctx)
		for _, name := range followers {
			asking.Go(func() {
				entries, err := n.askRift(round, name, rift, &others)
				patching.Lock()
				defer patching.Unlock()
				if err == nil && !patched {
					err = n.Ledger.Patch(entries)
				}
				if err != nil {
					last = fmt.Errorf("node %s: %w", name, err)
				} else {
					patched = true
					done()
				}
			})
		}
		asking.Wait()
		done()
		if !patched && n.OpenExport != nil {
			export, err := n.OpenExport()
			if export != nil {
				err = n.PatchFrom(export)
				patched = err == nil
			}
			last = errors.Join(last, err)
		}
		switch {
		case patched || n.Ledger.Failure() != nil:
			return n.Ledger.Failure()
		case others.movedFor() >= patience:
			return errors.Join(ErrNoSource, last)
		case time.Since(complainedAt) >= complainEvery:
			n.Log.Warn("no peer has given the entries that the log has lost; keep this node's data, and start the other nodes or give this one an export",
				"first", rift.First, "end", rift.End, "last", last)
			complainedAt = time.Now()
		}
		if !wake.Sleep(ctx, min(time.Duration(stalled+1)*retryPause, maxFillPause)) {
			return ctx.Err()
		}
	}
}

// PatchFrom closes the ledger's rift with entries from an export. Of the Node it needs only Ledger.
func (n *Node) PatchFrom(export Export) error {
	rift, _ := n.Ledger.Rift()
	entries, err := export.Entries(rift.First, rift.End)
	if err == nil {
		err = n.Ledger.Patch(entries)
	}
	if err != nil {
		return fmt.Errorf("entries %d to %d of the export: %w", rift.First, rift.End-1, err)
	}
	return nil
}

// askRift returns a span's entries from one peer, unchecked.
func (n *Node) askRift(ctx context.Context, name string, rift ledger.Span, others *progressWatch) (entries [][]byte, err error) {
	l, err := n.dial(ctx, ctx, name)
	if err != nil {
		return nil, err
	}
	defer l.close()
	listed, err := ask(l, request{kind: askList}, readListing)
	if err != nil {
		return nil, err
	}
	others.saw(name, listed.committed)
	for rest := rift; rest.First < rest.End; {
		h, err := ask(l, request{kind: askHistory, size: rift.End, span: rest}, readHistory)
		if err != nil {
			return nil, err
		}
		if s := h.stretch; s.First != rest.First || s.End() > rest.End || len(s.Entries) == 0 {
			return nil, fmt.Errorf("it sent positions %d to %d for %d to %d", s.First, s.End(), rest.First, rest.End)
		}
		entries, rest.First = append(entries, h.stretch.Entries...), h.stretch.End()
	}
	return entries, nil
}

// progressWatch tells from the peers' commits whether a majority is at work. A peer that only mends
// its own log moves its commit too, but not time after time.
type progressWatch struct {
	mutex       sync.Mutex
	commits     map[string]uint64
	moves       int
	first, last time.Time // when a commit was seen to move
}

func (w *progressWatch) saw(name string, commit uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.commits == nil {
		w.commits = map[string]uint64{}
	}
	if before, known := w.commits[name]; known && commit > before {
		if w.last = time.Now(); w.moves == 0 {
			w.first = w.last
		}
		w.moves++
	}
	w.commits[name] = commit
}

func (w *progressWatch) movedFor() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	const leastMoves = 5
	if w.moves < leastMoves {
		return 0
	}
	return w.last.Sub(w.first)
}
