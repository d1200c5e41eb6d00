package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// A position does not say which history its reader has read, and a recovery may not know that there were two. So a cursor carries
// marks: the tree's root at the end of its page, and at a few earlier sizes. A mark vouches for all before it only if the pages were
// of one history. An honest node changes sides only if it is wiped, so that is checked whenever a page comes over another link.
// See journal/bugs/recovery/reader-of-dropped-fork-misled.md.

// recentPages is how many pages the client's readers together may fetch before a cursor in an earlier one gets a later mark.
const recentPages = 256

// reading is what the pinned queries of one era have read. It is a value, and its slices never change.
type reading struct {
	marks  trail.Trail     // thinned with their distance from the newest
	recent []merkle.Prefix // the ends of the latest pages, which thinning would take from a reader that lags
	from   *network.Link   // the history of its node has the newest of the marks
}

func (r reading) has(mark merkle.Prefix) bool {
	return slices.Contains(r.recent, mark) || r.marks.Has(mark)
}

// readings has the reading of each era.
type readings struct {
	mu    sync.Mutex
	byEra map[string]reading
}

func (r *readings) of(era string) reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byEra[era]
}

// add notes marks of the same history, of which the last is the end of a page. A link is given if its node has all that was read before.
func (r *readings) add(era string, marks trail.Trail, from *network.Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byEra == nil {
		r.byEra = map[string]reading{}
	}
	old := r.byEra[era]
	recent := append(slices.Clone(old.recent[max(len(old.recent)-recentPages+1, 0):]), marks.Newest())
	r.byEra[era] = reading{trail.Merge(old.marks, marks), recent, cmp.Or(from, old.from)}
}

// marksAt returns the marks of a reader that has handled all before from, or nil if the client knows of no root that covers that.
func (c *Client) marksAt(p *pin, from uint64) trail.Trail {
	read := c.readings.of(p.era)
	switch {
	case from <= 1:
		return nil
	case from <= p.from: // What the client has read under one of the cursor's marks is of the cursor's history too.
		own := p.marks.Through(from)
		for _, mark := range slices.Backward(own) {
			if read.has(mark) {
				return append(trail.Merge(own[:len(own)-1], read.marks.UpTo(min(from-1, mark.Size))), own.Newest())
			}
		}
		return own
	case read.marks.Newest().Size < from: // The reader has not had its entries from a feed of this client.
		return c.verifier.TrailOf(p.era).Through(from)
	}
	marks := read.marks.Through(from)
	for _, end := range read.recent {
		if cover := &marks[len(marks)-1]; from <= end.Size && end.Size < cover.Size {
			*cover = end
		}
	}
	return marks
}

// markPage notes where a page of a pinned query has ended. It refuses one that is of another history than those before.
func (c *Client) markPage(ctx context.Context, query Query, span *Span) error {
	p := query.pin.Load()
	read, resumed, checked := c.readings.of(p.era), p.marks.UpTo(span.tree.Size), (*network.Link)(nil)
	if cover := p.marks.Through(query.From).Newest(); query.From <= p.from && cover.Size > span.tree.Size {
		return errorf(NotNow, RuleUnconfirmed, "node %s has %d entries, and cannot yet show that it has the history of this cursor, whose page had %d", span.Node, span.tree.Size, cover.Size)
	} else if query.From > p.from || read.has(resumed.Newest()) {
		resumed = nil // An earlier page has borne the cursor out.
	} else if err := c.checkSide(ctx, span, resumed.Newest()); err != nil {
		return err
	}
	if newest := read.marks.UpTo(span.tree.Size).Newest(); span.from != read.from {
		if err := c.checkSide(ctx, span, newest); err != nil {
			return err
		} else if newest == read.marks.Newest() {
			checked = span.from
		}
	}
	// Without these proofs more is in doubt after a recovery, but nothing is wrong.
	var start, end trail.Trail
	first := len(resumed.UpTo(query.From)) == 0 && len(read.marks.UpTo(query.From)) == 0
	if first && query.From > 1 {
		start, _ = c.marksFrom(ctx, span, query.From)
	}
	if first || span.Next < span.tree.Size {
		end, _ = c.marksFrom(ctx, span, span.Next)
	}
	if end == nil {
		end = trail.Trail{span.tree}
	}
	c.readings.add(p.era, slices.Concat(resumed, start, end), checked)
	return nil
}

// checkSide refuses a page if the node that gave it proves that its history lacks a mark.
func (c *Client) checkSide(ctx context.Context, span *Span, mark merkle.Prefix) error {
	if mark.Size == 0 || mark == span.tree {
		return nil
	}
	marks, err := c.marksFrom(ctx, span, mark.Size)
	if isLost(err) {
		return nil
	} else if err == nil && marks.Newest() != mark {
		return errorf(Refused, RuleCursor, "node %s has another history before position %d than this reader has read: the ledger has forked, "+
			"or the cursor is from a copy of it. Tell the members, and keep the cursor: after their recovery it shows what to undo", span.Node, mark.Size)
	}
	return err
}

// marksFrom returns the mark of a size and some earlier ones, as the node that gave a page has them.
func (c *Client) marksFrom(ctx context.Context, span *Span, size uint64) (trail.Trail, error) {
	brief, cancel := context.WithTimeout(ctx, checked.SecondPatience)
	defer cancel()
	marks, err := c.proveMarks(brief, span.Node, size)
	if err != nil && !isLost(err) && ctx.Err() == nil { // A node that gave pages and no proofs could hold the feed to a crawl.
		span.from.Node.Shun()
	}
	return marks, err
}

// proveMarks returns the marks that the receipt of the last entry before a size shows.
func (c *Client) proveMarks(ctx context.Context, node string, size uint64) (trail.Trail, error) {
	r, _, err := c.receiptFrom(ctx, node, protocol.Receipt{Position: size - 1}, false)
	if err != nil {
		return nil, err
	}
	return trail.OnPath(merkle.LeafHash(r.Entry), r.Position, r.Certificate.Size, r.Path), nil
}
