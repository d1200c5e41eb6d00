package pool

import (
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// Earlier yields history before a state's start, in stretches of about maxBytes. Each comes with a proof that the tree at its
// end is consistent with the state's. They cover what earlier bases carry, and what is newest on each disk. Each stretch comes
// from any source that has it sound.
func (p *Pool) Earlier(s *State, maxBytes int) iter.Seq2[*ledger.Stretch, []merkle.Hash] {
	return func(yield func(*ledger.Stretch, []merkle.Hash) bool) {
		h := p.historyBefore(s)
		for _, span := range copies.Union(h.wanted) {
			for first, end := span.First, min(span.End, s.Start.First); first < end; {
				stretch, proof := h.beginning(ledger.Span{First: first, End: end}, maxBytes)
				if stretch == nil {
					h.noteLeftOut(first)
					first = h.after(first)
				} else if first = stretch.End(); !yield(stretch, proof) {
					return
				}
			}
		}
	}
}

// Outlines returns the hashes that the pool has of the packs before a state. Without them, a pack that no source has would leave
// earlier ones with no proofs.
func (p *Pool) Outlines(s *State) iter.Seq[[]byte] {
	h, height := p.historyBefore(s), ledger.StandardSegmentHeight
	for _, disk := range h.disks {
		height = min(height, bits.TrailingZeros64(disk.SegmentEntries()))
	}
	return ledger.SegmentOutlines(h, s.Start.First, height)
}

// history is what a pool has before a state. Any source may be damaged or of another fork, so all is checked against the state's tree.
type history struct {
	bundling
	state    *State
	logs     []*Log // Packs are left out, since the new nodes take those as they are.
	disks    []*ledger.Ledger
	bases    map[uint64]carried // the sound stretches of earlier bases, by their first positions
	hashes   pack.Hashes        // that those show
	outlined pack.Hashes        // that the earlier bases have in their outlines, with no proof
	wanted   []copies.Span
}

// carried is a stretch of an earlier base, with the tree that its proof leads to.
type carried struct {
	basefile.Carried
	tree merkle.Prefix
}

func (p *Pool) historyBefore(s *State) *history {
	h := &history{bundling: p.bundles(), state: s, bases: map[uint64]carried{}, hashes: pack.Hashes{}, outlined: pack.Hashes{}, wanted: []copies.Span{{First: s.run.First, End: s.tree.Size}}}
	if s.disk != nil {
		h.disks = append(h.disks, s.disk)
	}
	for _, log := range p.Logs {
		if _, isPacks := log.reader.(*packs); log.reader != nil && !isPacks {
			h.logs = append(h.logs, log)
		}
		if disk, isDisk := log.reader.(*opened); isDisk && !slices.Contains(h.disks, disk.ledger) {
			h.disks = append(h.disks, disk.ledger)
		}
	}
	for _, disk := range h.disks {
		h.wanted = append(h.wanted, h.newestOn(disk, s.run.First)...)
	}
	for _, log := range slices.Backward(h.logs) { // so that the newest prevails
		if base, isBase := log.reader.(earlierBase); isBase {
			h.learn(base.Index)
		}
	}
	return h
}

// newestOn returns the segment that a disk was packing, the one before that, and its log: a bucket may have none of those, and
// a log's entries are in no pack at all. It adds the bundle before each older hole. Its proof has the hashes of the hole, which
// no pack need have, and without which the packs before the hole are of no use.
func (h *history) newestOn(l *ledger.Ledger, end uint64) []copies.Span {
	packing := min(l.Archived(), end) / l.SegmentEntries()
	spans := []copies.Span{{First: (max(packing, 1) - 1) * l.SegmentEntries(), End: h.startOf(l.Size())}}
	for _, hole := range l.Missing() {
		if hole.First > 0 {
			spans = append(spans, copies.Span{First: h.startOf(hole.First - 1), End: hole.First})
		}
	}
	return spans
}

func (h *history) learn(base *basefile.Index) {
	tree := merkle.Prefix{Size: base.Start, Root: base.StartRoot}
	if tree.Size == h.state.tree.Size { // The base's own start may be damaged.
		tree = h.state.tree
	}
	for _, outline := range base.Outlines {
		if hashes, err := ledger.ParseOutline(outline); err == nil {
			maps.Copy(h.outlined, hashes)
		}
	}
	for _, c := range base.Carried {
		h.wanted = append(h.wanted, copies.Span{First: h.startOf(c.First), End: h.startOf(c.End)})
		if stretch, hashes := h.assemble(c, tree); stretch != nil {
			h.bases[c.First] = carried{c, tree}
			maps.Copy(h.hashes, hashes)
		}
	}
	if base.Start > 0 {
		h.wanted = append(h.wanted, copies.Span{First: h.startOf(base.Start - 1), End: h.startOf(base.End)})
	}
}

// Node implements merkle.Nodes.
func (h *history) Node(level int, index uint64) (merkle.Hash, error) {
	hash, err := h.state.Node(level, index)
	if err != nil {
		hash, err = h.hashes.Node(level, index)
	}
	for i := 0; err != nil && i < len(h.disks); i++ {
		hash, err = h.disks[i].Node(level, index)
	}
	if outlined, has := h.outlined[pack.Subtree{Level: level, Index: index}]; err != nil && has {
		return outlined, nil
	}
	return hash, err
}

// beginning returns the first stretch of a span with its proof, or nil if no source proves the span's first bundle.
func (h *history) beginning(span ledger.Span, maxBytes int) (*ledger.Stretch, []merkle.Hash) {
	if span.First >= h.state.run.First {
		return h.prove(h.state.extract(span))
	}
	for _, disk := range h.disks {
		committed := ledger.Span{First: span.First, End: min(span.End, h.startOf(disk.Committed()))}
		if stretch, proof := h.prove(disk.Extract(committed, maxBytes)); stretch != nil {
			return stretch, proof
		}
	}
	if c, has := h.bases[span.First]; has && c.End <= span.End {
		whole, _ := h.assemble(c.Carried, c.tree)
		if stretch, proof := h.prove(whole, nil); stretch != nil {
			return stretch, proof
		}
	}
	edge, err := merkle.EdgeAt(h, span.First)
	if err != nil {
		return nil, nil
	}
	bundle := basefile.Carried{Span: ledger.Span{First: span.First, End: h.after(span.First)}, Edge: edge.Hashes()}
	if bundle.Proof, err = merkle.ProveConsistency(h, bundle.End, h.state.tree.Size); err != nil {
		return nil, nil
	}
	stretch, _ := h.assemble(bundle, h.state.tree)
	return stretch, bundle.Proof
}

// prove takes the result of a read. It returns nil unless that is a stretch of the state's history.
func (h *history) prove(s *ledger.Stretch, unread error) (*ledger.Stretch, []merkle.Hash) {
	if unread != nil || s == nil || len(s.Entries) == 0 {
		return nil, nil
	}
	proof, err := merkle.ProveConsistency(h, s.End(), h.state.tree.Size)
	if err != nil {
		return nil, nil
	} else if _, err := s.Check(h.state.tree, proof); err != nil {
		return nil, nil
	}
	return s, proof
}

// assemble finds the entries that a proof is for, or returns nil. Each copy may be damaged in another place, so it takes from
// each log in turn as much as root entries confirm.
func (h *history) assemble(c basefile.Carried, tree merkle.Prefix) (*ledger.Stretch, pack.Hashes) {
	var sound [][]byte
	for before := -1; len(sound) > before; {
		before = len(sound)
		for _, log := range h.logs {
			more := log.peek(c.First+uint64(len(sound)), c.End)
			s := &ledger.Stretch{First: c.First, Edge: c.Edge, Entries: slices.Concat(sound, more), Waypoints: c.Waypoints}
			if len(more) == 0 {
				continue
			} else if hashes, err := s.Check(tree, c.Proof); err == nil && s.End() == c.End {
				return s, hashes
			}
			sound = s.Entries[:max(confirmed(s), len(sound))]
		}
	}
	return nil, nil
}

// confirmed counts the entries before the last root entry that agrees with them.
func confirmed(s *ledger.Stretch) (count int) {
	tree, err := merkle.NewEdge(s.First, s.Edge)
	if err != nil {
		return 0
	}
	for i, e := range s.Entries {
		if root, err := entry.ParseRoot(e); err == nil && root.Tree == tree.Root() {
			count = i
		}
		tree.Append(merkle.LeafHash(e))
	}
	return count
}

// peek returns as many entries of a range as the log gives in a row. Unlike Extend, it is for places that the log may well lack.
func (l *Log) peek(first, end uint64) (entries [][]byte) {
	for end = min(end, l.End); l.First <= first && first < end; {
		more, _, _ := l.reader.read(first)
		if more = more[:min(uint64(len(more)), end-first)]; len(more) == 0 {
			break
		}
		entries, first = append(entries, more...), first+uint64(len(more))
	}
	return entries
}

// noteLeftOut marks the sources that seem to have a bundle which the base goes without.
func (h *history) noteLeftOut(first uint64) {
	for _, log := range h.logs {
		if len(log.Source.Troubles) < maxTroubles && len(log.peek(first, h.after(first))) == int(h.bundling) {
			log.Source.Note(fmt.Errorf("the base leaves out its entries %d to %d, which the pool cannot prove", first, h.after(first)-1))
		}
	}
}
