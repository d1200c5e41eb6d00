package audit

import (
	"slices"
	"sort"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// GatherEvidence adds to some receipts those that Blame needs, as far as the exports have them. It sets each certificate
// against every export of another history, and reads only a few tiles of each.
func GatherEvidence(given []*receipt.Receipt, exports []*Export) ([]*receipt.Receipt, error) {
	g := &gatherer{exports: exports, receipts: slices.Clone(given)}
	for _, r := range given {
		g.follow(r.Certificate)
	}
	for _, e := range exports {
		g.follow(e.Anchor.Certificate)
	}
	return g.receipts, g.err
}

type gatherer struct {
	exports  []*Export
	receipts []*receipt.Receipt
	followed []entry.Checkpoint
	err      error // the first trouble with an export
}

// follow gathers the root entry that ends a certificate, and what the other histories did in that entry's term and the next.
func (g *gatherer) follow(c *entry.Certificate) {
	if c == nil || slices.Contains(g.followed, c.Checkpoint) {
		return
	}
	g.followed = append(g.followed, c.Checkpoint)
	var others []*Export
	var own *Export
	for _, e := range g.exports {
		if e.Holds(c.Checkpoint) == nil {
			own = e
		} else {
			others = append(others, e)
		}
	}
	if len(others) == 0 {
		return
	}
	if own != nil {
		g.take(own, c, c.Size-1)
	}
	term, known := g.termOf(c.Checkpoint)
	if !known {
		return
	}
	for _, other := range others {
		next := g.firstRootAfter(other, term)
		g.takeElection(other, next)
		if last, root := g.rootBefore(other, next); root != nil && root.Term == term {
			g.takeTerm(other, term, last, c.Size-1)
			if own != nil {
				g.takeTerm(own, term, c.Size-1, last)
			}
		}
	}
}

func (g *gatherer) termOf(c entry.Checkpoint) (term uint64, known bool) {
	for _, r := range g.receipts {
		if x, err := examine(r.Lineage.ID(), r); err == nil && x.ends(c) {
			return x.root.Term, true
		}
	}
	return 0, false
}

// takeTerm gathers one history's side of a term that two share: its election, its root entry at last, and whatever it
// has where the other history has its root entry.
func (g *gatherer) takeTerm(e *Export, term, last, others uint64) {
	g.takeElection(e, g.firstRootAfter(e, term-1))
	g.take(e, e.Anchor.Certificate, last)
	g.take(e, e.Anchor.Certificate, min(last, others))
}

// takeElection gathers the election entry before a term's first root entry, if there is one. Its certificate may be
// nearer to where the fork began than any that was given.
func (g *gatherer) takeElection(e *Export, firstRoot uint64) {
	if election, err := entry.ParseElection(g.entry(e, firstRoot-1)); err == nil {
		g.take(e, e.Anchor.Certificate, firstRoot-1)
		g.follow(election.Certificate)
	}
}

// firstRootAfter returns the position of the first root entry of a later term, or the export's size. Only a gap that
// may hide that entry is trouble.
func (g *gatherer) firstRootAfter(e *Export, term uint64) uint64 {
	found := uint64(sort.Search(int(e.Size()), func(position int) bool {
		_, root := g.rootBefore(e, uint64(position)+1)
		return root != nil && root.Term > term
	}))
	before, _ := g.rootBefore(e, found)
	g.note(e.tiles.gaps.lacks(before, found))
	return found
}

// rootBefore returns the last root entry that the export holds before a position, or nil.
func (g *gatherer) rootBefore(e *Export, end uint64) (uint64, *entry.Root) {
	for gaps := e.Gaps(); end > 0 && g.err == nil; {
		first := (end - 1) / tileWidth * tileWidth
		for _, gap := range gaps {
			if gap.First < end {
				first = max(first, gap.End)
			}
		}
		if first >= end {
			end = gaps[slices.IndexFunc(gaps, func(gap governance.Span) bool { return gap.End == first })].First
			continue
		}
		entries, err := e.Entries(first, end)
		g.note(err)
		for i, data := range slices.Backward(entries) {
			if entry.KindOf(data) == entry.KindRoot {
				root, err := entry.ParseRoot(data)
				g.note(err)
				return first + uint64(i), root
			}
		}
		end = first
	}
	return 0, nil
}

func (g *gatherer) entry(e *Export, position uint64) []byte {
	entries, err := e.Entries(position, position+1)
	if g.note(err); err != nil {
		return nil
	}
	return entries[0]
}

// take gathers the receipt for a position under a certificate that the export holds.
func (g *gatherer) take(e *Export, c *entry.Certificate, position uint64) {
	if slices.ContainsFunc(g.receipts, func(r *receipt.Receipt) bool {
		return r.Position == position && r.Certificate.Checkpoint == c.Checkpoint
	}) {
		return
	}
	path, err := merkle.ProveInclusion(e.tiles, position, c.Size)
	r := &receipt.Receipt{Position: position, Entry: g.entry(e, position), Path: path, Certificate: c, Lineage: e.Anchor.Lineage}
	if err == nil {
		_, err = e.Trust.Verify(r)
	}
	if g.note(err); err == nil {
		g.receipts = append(g.receipts, r)
	}
}

func (g *gatherer) note(err error) {
	if g.err == nil {
		g.err = err
	}
}
