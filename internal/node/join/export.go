package join

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
)

const (
	// exportPiece is how many entries are read from an export at once. One of its files holds as many, so a
	// damaged file costs nothing beside it.
	exportPiece = 256
	// exportBytes is how much of an export makes one pack, since each costs two syncs.
	exportBytes = 2 << 20
)

// Export is an auditor's copy of the ledger. It is trusted no more than a peer.
type Export interface {
	merkle.Nodes
	Size() uint64
	// Gaps returns the ranges that it lacks, since their loss was accepted before it was made.
	Gaps() []copies.Span
	// Entries returns the entries from first up to end.
	Entries(first, end uint64) ([][]byte, error)
}

func (n *Node) fillFromExport(ctx context.Context, fill func(context.Context, Export) (uint64, error)) error {
	if n.OpenExport == nil {
		return nil
	}
	export, err := n.OpenExport()
	if export == nil {
		return err
	}
	filled, err := fill(ctx, export)
	if filled > 0 {
		n.Log.Info("filled in history from the export", "entries", filled)
	}
	return err
}

// FillFrom fills the node's holes with what an export holds of them, and returns the number of entries.
// It goes on past what is damaged in the export, and returns the first such failure. Of the Node it needs
// only Ledger and Installed.
func (n *Node) FillFrom(ctx context.Context, export Export) (filled uint64, failed error) {
	if err := n.learnHashes(export); err != nil {
		return 0, err
	}
	_ = n.reclaimAll(ctx) // Its own files may have waited for those hashes. If that fails, the export may have the same.
	offered := copies.Within(asCounted(n.Ledger.Missing()), copies.Without([]copies.Span{{End: export.Size()}}, export.Gaps()))
	return n.copyFrom(ctx, export, n.chunksOf(offered).list(), n.Ledger.Fill, func(span ledger.Span) error {
		if !n.Bucket.Wants(span) {
			return errNotNow
		} else if n.mayOutgrowDisk(span) && n.Ledger.NearlyFull() {
			return errNearlyFull
		}
		return nil
	})
}

var (
	errNotNow       = errors.New("the bucket comes first") // which is no failure
	errNearlyFull   = errors.New("the disk is nearly full")
	errBucketIsBack = errors.New("the bucket answers again")
)

// standInForBucket takes from the export, until ctx ends, the remote packs that neither the bucket nor any node in reach gives.
// The keeper drops them again once the bucket has given them back.
func (n *Node) standInForBucket(ctx context.Context) {
	for failing := false; wake.Sleep(ctx, maxFillPause); {
		c, unreachable := n.census.Load(), asCounted(n.Bucket.Unreachable())
		if c == nil {
			continue
		}
		var err error
		if lost := copies.Within(unreachable, c.count.Lost); len(lost) > 0 {
			err = n.fillFromExport(ctx, func(ctx context.Context, export Export) (uint64, error) { return n.FillRemoteFrom(ctx, export, lost) })
		}
		if err != nil && !failing && ctx.Err() == nil {
			n.Log.Warn("the export has not given all that only the bucket holds", "cause", err)
		}
		failing = err != nil
	}
}

// FillRemoteFrom is FillFrom for the remote packs that reach into some spans. They may be more than the disk can take, so it
// stops before that is full.
func (n *Node) FillRemoteFrom(ctx context.Context, export Export, spans []copies.Span) (filled uint64, failed error) {
	var wanted []ledger.Span
	for _, s := range spans {
		wanted = append(wanted, ledger.Span(s))
	}
	return n.copyFrom(ctx, export, n.Ledger.RemoteAround(wanted), n.Ledger.FillRemote, func(ledger.Span) error {
		if n.Bucket != nil && len(n.Bucket.Unreachable()) == 0 {
			return errBucketIsBack
		} else if n.Ledger.NearlyFull() {
			return errNearlyFull
		}
		return nil
	})
}

// storeFunc is as Ledger.Fill.
type storeFunc func(s *ledger.Stretch, size uint64, proof []merkle.Hash) error

// copyFrom stores what an export holds of some spans, each for as long as nothing hinders it.
func (n *Node) copyFrom(ctx context.Context, export Export, spans []ledger.Span, store storeFunc, hindrance func(ledger.Span) error) (filled uint64, failed error) {
	size, err := n.commonSize(export)
	if err != nil {
		return 0, err
	}
	held := holding{Holding: copies.Holding{Commit: size, Holes: export.Gaps()}}
	var offered []copies.Span
	for _, span := range asCounted(spans) { // One by one, or they would be joined and sorted.
		offered = append(offered, held.gives([]copies.Span{span}, n.Ledger.BundleEntries())...)
	}
	for _, hole := range offered {
		for hole.First < hole.End {
			if err := hindrance(ledger.Span(hole)); err != nil {
				if failed == nil && !errors.Is(err, errNotNow) {
					failed = err
				}
				break
			}
			piece, bytes, err := fillPieces(export, store, ledger.Span(hole), size, exportBytes)
			if err != nil { // The damage may lie past the first piece.
				piece, bytes, err = fillPieces(export, store, ledger.Span(hole), size, 0)
			}
			if err == nil {
				filled += piece.End - piece.First
			} else if failed == nil {
				failed = fmt.Errorf("entries %d to %d of the export: %w", piece.First, piece.End-1, err)
			}
			if !n.yield(ctx, bytes) {
				return filled, ctx.Err()
			}
			hole.First = piece.End
		}
	}
	return filled, failed
}

// learnHashes takes from an export the hashes inside holes that the node has lost. Without them it may know its
// root at no size that the export reaches.
func (n *Node) learnHashes(export Export) error {
	offered := hashes{}
	for _, s := range n.Ledger.Unhashed() {
		if s.Index >= export.Size()>>s.Level {
			continue
		}
		if hash, err := export.Node(s.Level, s.Index); err == nil {
			offered[s] = hash
		}
	}
	if len(offered) == 0 {
		return nil
	}
	_, err := n.Ledger.LearnHashes(offered)
	return err
}

// commonSize returns the largest size at which the node finds its own tree in the export. Only a recovery excuses a difference,
// since it may have made the export's end void.
func (n *Node) commonSize(export Export) (uint64, error) {
	size, err := n.compareUpTo(export, export.Size())
	if err == nil || n.Installed.Order() == nil {
		return size, err
	}
	for _, o := range slices.Backward(n.Installed.Orders()) {
		for _, kept := range slices.Backward(o.Base.Listed()) {
			if size, err := n.compareUpTo(export, min(kept.Size, export.Size())); err == nil && size > 0 {
				return size, nil
			}
		}
	}
	return 0, err
}

// compareUpTo compares the export with the node's tree at the largest size that it can, up to a limit.
func (n *Node) compareUpTo(export Export, limit uint64) (uint64, error) {
	size, own, err := n.knownRoot(limit)
	if size == 0 {
		return 0, err
	}
	theirs, err := merkle.Root(export, size)
	if err == nil && theirs != own {
		err = fmt.Errorf("the export and this node have different histories of %d entries: compare the export with an auditor's anchor", size)
	}
	return size, err
}

// fillPieces fills the first piece of a hole, and more until they have maxBytes. It returns the span that it tried.
func fillPieces(export Export, store storeFunc, hole ledger.Span, size uint64, maxBytes int) (tried ledger.Span, bytes int, err error) {
	s := &ledger.Stretch{First: hole.First}
	for tried = (ledger.Span{First: hole.First, End: hole.First}); tried.End < hole.End && bytes <= maxBytes; {
		tried.End = min(hole.End, tried.End-tried.End%exportPiece+exportPiece)
		entries, err := export.Entries(s.End(), tried.End)
		if err != nil {
			return tried, bytes, err
		}
		for _, data := range entries {
			s.Entries, bytes = append(s.Entries, data), bytes+len(data)
		}
	}
	edge, err := merkle.EdgeAt(export, tried.First)
	if err != nil {
		return tried, bytes, err
	}
	s.Edge = edge.Hashes()
	proof, err := merkle.ProveConsistency(export, tried.End, size)
	if err != nil {
		return tried, bytes, err
	}
	return tried, bytes, store(s, size, proof)
}
