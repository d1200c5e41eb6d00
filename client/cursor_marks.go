package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// A position does not say which history its reader has read, and a recovery may not know that there were two. So a cursor carries
// marks: the tree's root at the end of its page, and at a few earlier sizes. A mark vouches for all before it only if the pages were
// of one history. So each reader has its own marks, and takes a page only from a node that has proved the newest of them.
// An honest node changes sides only if it is wiped, so one proof serves while a link lasts.
// See journal/bugs/recovery/reader-of-dropped-fork-misled.md and readers-share-marks.md.

// recentPages is how many pages a reader may fetch before a cursor in an earlier one gets a later mark.
const recentPages = 256

// A pin names the history that a query's reader has read. It never changes, and all its marks lie on that one history.
type pin struct {
	era    string
	from   uint64        // where the reader went on from a cursor, or came into this era
	marks  trail.Trail   // thinned with their distance from the newest
	recent trail.Trail   // the ends of the latest pages, which thinning would take from a reader that lags
	link   *network.Link // its node has proved the newest mark
	joined *pin          // the last Query.beside that has been proved to be of this history
}

// through returns the marks of a reader that has handled all before from, or nil if none covers that.
func (p *pin) through(from uint64) trail.Trail {
	marks := p.marks.Through(from)
	if from <= 1 || marks == nil {
		return nil
	}
	for _, end := range p.recent {
		if cover := &marks[len(marks)-1]; from <= end.Size && end.Size < cover.Size {
			*cover = end
		}
	}
	return marks
}

// marksAt is through, with the roots that the client has verified for a reader that has not had its entries from a feed.
func (c *Client) marksAt(p *pin, from uint64) trail.Trail {
	if marks := p.through(from); marks != nil || from <= max(p.from, 1) {
		return marks
	}
	return c.verifier.TrailOf(p.era).Through(from)
}

// markPage notes where a page of a pinned query has ended. It refuses one that is of another history than those before.
func (c *Client) markPage(ctx context.Context, query Query, era string, span *Span) error {
	for { // Copies of a query share their pin, and another may move it meanwhile.
		before := query.pin.Load()
		if before.era != era {
			return errorf(NotNow, RuleUnconfirmed, "the members have recovered the ledger while a page was read")
		}
		after, err := c.withPage(ctx, *before, query, span)
		if err != nil {
			return err
		} else if query.pin.CompareAndSwap(before, after) {
			c.readings.replace(before, after)
			return nil
		}
	}
}

func (c *Client) withPage(ctx context.Context, p pin, query Query, span *Span) (*pin, error) {
	if err := c.checkSide(ctx, span, &p); err != nil {
		return nil, err
	}
	if other := query.beside; other != nil && other != p.joined && other.era == p.era {
		if err := c.checkSide(ctx, span, other); err != nil {
			return nil, err
		}
		p.marks, p.joined = trail.Merge(p.marks, other.marks), other
	}
	// Without these proofs more is in doubt after a recovery, but nothing is wrong.
	var start, end trail.Trail
	first := len(p.marks.UpTo(query.From)) == 0
	if first && query.From > 1 {
		start, _ = c.marksFrom(ctx, span, query.From)
	}
	if first || span.Next < span.tree.Size {
		end, _ = c.marksFrom(ctx, span, span.Next)
	}
	if end == nil {
		end = trail.Trail{span.tree}
	}
	p.recent = append(slices.Clone(p.recent[max(len(p.recent)-recentPages+1, 0):]), end.Newest())
	p.marks, p.link = trail.Merge(p.marks, start, end), span.from
	return &p, nil
}

// checkSide fails unless the node that gave a page has a pin's history. An older mark would not do, since it may lie before a fork.
func (c *Client) checkSide(ctx context.Context, span *Span, p *pin) error {
	mark := trail.Mark(p.marks.Newest())
	if span.from == p.link || mark.Size == 0 || mark == span.tree {
		return nil
	} else if mark.Size > span.tree.Size {
		return errorf(NotNow, RuleUnconfirmed, "node %s has %d entries, and cannot yet show that it has the history of this reader, which has been given %d", span.Node, span.tree.Size, mark.Size)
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
	marks, link, err := c.proveMarks(brief, span.Node, size)
	if err != nil && !isLost(err) && ctx.Err() == nil { // A node that gave pages and no proofs could hold the feed to a crawl.
		span.from.Node.Shun()
	} else if err == nil && link != span.from { // It may have come back on another side.
		return nil, errorf(NotNow, RuleUnconfirmed, "the connection to node %s was replaced after it had given a page", span.Node)
	}
	return marks, err
}

// proveMarks returns the marks that the receipt of the last entry before a size shows, and the link that it came over.
func (c *Client) proveMarks(ctx context.Context, node string, size uint64) (trail.Trail, *network.Link, error) {
	word, err := c.inclusionFrom(ctx, node, protocol.Receipt{Position: size - 1}, false)
	if err != nil {
		return nil, nil, err
	}
	r := word.Answer
	return trail.OnPath(merkle.LeafHash(r.Entry), r.Position, r.Certificate.Size, r.Path), word.From, nil
}
