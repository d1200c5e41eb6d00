package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// A log can be damaged in the middle and sound at its end. If a certificate past the damage covers
// what was lost, those entries are committed, and any peer can give them back. The node has then
// forgotten nothing that it promised, so it keeps its stamp.
//
// Until that is done the ledger has a rift. It shows only what is committed before the rift, counts as
// damaged, and leaves the log's files as they are.

// maxRiftEntries is more than the log ever holds. A larger rift means that the base is an old copy.
const maxRiftEntries = 1 << 21

var errPatched = errors.New("the ledger must be opened again, now that its log is patched")

// rift is the first damage in a log whose end is sound.
type rift struct {
	scan     *scan
	kept     uint64 // the committed size before it
	after    *log   // the frames that follow it, up to any further damage
	salvaged tip    // what is left if it is given up
	patched  bool
}

// runsAfter links the frames after a sequence number into as few chains as the damage allows.
func (s *scan) runsAfter(sequence uint64) (runs []*log) {
	for _, f := range s.frames {
		if f.sequence <= sequence {
			continue
		}
		if len(runs) == 0 || !runs[len(runs)-1].leadsTo(f) {
			runs = append(runs, &log{})
		}
		runs[len(runs)-1].link(f)
	}
	return runs
}

// findRift returns nil if the log's end is in doubt, or no certificate covers what is lost.
func (l *Ledger) findRift(s *scan, b *base) *rift {
	runs := s.runsAfter(l.log.tip.sequence)
	covered := func(run *log) bool {
		c, first := run.tip.certificate, run.frames[0].first
		return c != nil && c.Size >= max(first, l.Committed()) && c.Size <= run.tip.size && first <= l.Committed()+maxRiftEntries
	}
	if last := len(runs) - 1; last < 0 || runs[last].tip.sequence < s.synced(b) || !covered(runs[last]) {
		return nil
	}
	return &rift{scan: s, kept: l.Committed(), after: runs[slices.IndexFunc(runs, covered)]}
}

// Rift returns the committed entries that the log has lost, if it waits for them. The span begins at a
// bundle boundary, as Extract needs. It is for the ordered goroutine.
func (l *Ledger) Rift() (Span, bool) {
	if l.rift == nil {
		return Span{}, false
	}
	return Span{First: l.rift.kept &^ (l.BundleEntries() - 1), End: l.rift.after.frames[0].first}, true
}

// Patch takes the entries of the Rift, and makes them durable if they lead to the root of this log's own
// certificate. The ledger must then be closed and opened again, which may show a further rift. It is for
// the ordered goroutine.
func (l *Ledger) Patch(entries [][]byte) error {
	span, open := l.Rift()
	if !open || l.rift.patched || uint64(len(entries)) != span.End-span.First {
		return fmt.Errorf("%d entries do not fit what the log has lost", len(entries))
	}
	return l.patch(entries[l.rift.kept-span.First:])
}

// PatchFromArchive is Patch with the records in the archive's own files. Those past the base do not count, but have
// often reached the disk. It is for the ordered goroutine.
func (l *Ledger) PatchFromArchive() error {
	span, _ := l.Rift()
	r := &reader{archive: l.archive}
	edge, err := merkle.EdgeAt(l, span.First)
	if err != nil {
		return err
	}
	var entries [][]byte
	for position := span.First; position < span.End; position += l.BundleEntries() {
		var stored *pack.Bundle
		for _, f := range r.catalog.list(r.segmentOf(position)) {
			if stored != nil || !f.span.has(position) {
				continue
			} else if found, err := r.scanned(f); err == nil {
				stored, _ = r.foundBundle(f, found, position, edge)
			}
		}
		if stored == nil {
			return ErrMissing
		}
		entries = append(entries, stored.Entries[:min(l.BundleEntries(), span.End-position)]...)
		edge.AppendSubtree(r.BundleHeight, stored.Root, func(int, uint64, merkle.Hash) {})
	}
	return l.Patch(entries)
}

// patchAlone closes a rift in which only frames without entries were lost, and tells whether it did.
func (l *Ledger) patchAlone() (bool, error) {
	first := l.rift.after.frames[0].first
	if first > l.Size() {
		return false, nil
	}
	own, err := l.Read(min(first, l.rift.kept), first, math.MaxInt)
	if err == nil {
		l.Truncate(l.rift.kept)
		err = l.patch(own)
	}
	if err != nil && l.failed() == nil {
		// The entries before the rift are a tail that was discarded. If there are none, no peer can help.
		if first <= l.rift.kept {
			l.rift = nil
		}
		return false, nil
	}
	return err == nil, err
}

// patch moves the base past the rift, given the entries from the commit up to the frames after it.
func (l *Ledger) patch(entries [][]byte) error {
	g := l.rift
	entries = slices.Clone(entries)
	for _, f := range g.after.frames {
		have := g.kept + uint64(len(entries))
		entries = append(entries, f.entries[min(have-f.first, uint64(len(f.entries))):]...)
	}
	c := g.after.tip.certificate
	entries = entries[:c.Size-g.kept]
	leaves := leafHashes(entries)
	tree, err := merkle.EdgeAt(l, g.kept)
	if err != nil {
		return err
	}
	for _, leaf := range leaves {
		tree.Append(leaf)
	}
	if tree.Root() != c.Root {
		return fmt.Errorf("the entries from position %d do not lead to this node's root at %d", g.kept, c.Size)
	}

	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	l.Append(entries, leaves)
	l.Commit(c)
	l.log.setChain(g.after.frames, g.after.tip)
	g.patched = true
	if err := l.moveBase(); err != nil {
		return l.fail(err)
	}
	l.options.Log.Info("the damage in the ledger's log is mended", "first", g.kept, "end", c.Size)
	return nil
}

// DropRift gives up on the Rift, or on any other damage to the log. The ledger keeps what comes before it, and loses its
// stamp. The first Write does the same. It is for the ordered goroutine, until then.
func (l *Ledger) DropRift() error {
	if err := l.stopAwaiting(); err != nil {
		return l.fail(err)
	}
	g := l.rift
	if g == nil && l.wreck.Load() == nil {
		return nil
	} else if g != nil && g.patched {
		return errPatched
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if g != nil {
		l.options.Log.Warn("the ledger's log is damaged; the node keeps what is provably committed and takes the rest from its peers", "kept", g.salvaged.size)
		l.rift = nil
		l.wreck.Store(&wreck{scan: g.scan, left: g.salvaged})
	}
	return l.salvage()
}
