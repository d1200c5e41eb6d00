package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// filling is the transfer of one chunk of history from one source.
type filling struct {
	*Node
	link  *link
	trust *receipt.Trust
	into  *ledger.Filler
	left  ledger.Span // of the chunk
}

// fillChunk gets from one source what it holds of the holes within a chunk. What has been proved stays, whatever follows it.
func (n *Node) fillChunk(ctx context.Context, l *link, chunk ledger.Span) (err error) {
	trust, err := n.trust() // A node without its state has only now learned the later sets, from the source's greeting.
	if err != nil {
		return err
	}
	_ = n.reclaim(ctx, chunk) // If that fails, the source has the same.
	f := &filling{Node: n, link: l, trust: trust, into: n.Ledger.NewFiller(), left: chunk}
	defer func() { err = cmp.Or(f.into.Finish(), err) }()
	for fetch, packed := f.fetchPacked, true; ; {
		spans, err := n.claimedBy(l, f.left)
		if len(spans) == 0 {
			return err
		}
		if err = fetch(ledger.Span(spans[0])); packed && errors.Is(err, errRefused) {
			fetch, packed = f.fetchPlain, false // The source runs 0.5.0, or has these entries only in its log or its bucket.
		} else if err != nil {
			l.holding = nil // The source may have found damage only now.
			return err
		}
	}
}

// fetchPacked gets a whole span with one request, so the source reads on while this node checks.
func (f *filling) fetchPacked(span ledger.Span) error {
	h, err := ask(f.link, request{kind: askPacked, size: f.link.holding.Commit, span: span}, readPackedHistory)
	for ; err == nil; h, err = nextReply(f.link, readPackedHistory) {
		release := f.cores.take(f.pacer.idle())
		stretch, err := f.Ledger.Unpack(h.packed, span.End)
		if err == nil {
			err = f.take(history{stretch: stretch, size: h.size, proof: h.proof}, span)
		}
		release()
		if span.First = f.left.First; err != nil || span.First == span.End {
			return err
		}
	}
	return err
}

// fetchPlain gets the first entries of a span.
func (f *filling) fetchPlain(span ledger.Span) error {
	h, err := ask(f.link, request{kind: askHistory, size: f.link.holding.Commit, span: span}, readHistory)
	if err != nil {
		return err
	}
	return f.take(h, span)
}

// take checks and stores what a source has sent as the beginning of a span.
func (f *filling) take(h history, span ledger.Span) error {
	if h.stretch.First != span.First || h.stretch.End() > span.End {
		return fmt.Errorf("it sent positions %d to %d for %d to %d", h.stretch.First, h.stretch.End(), span.First, span.End)
	}
	if err := checkWaypoints(f.trust, h.stretch); err != nil {
		return err
	}
	if err := f.into.Add(h.stretch, h.size, h.proof); err != nil {
		return err
	}
	f.left.First = h.stretch.End()
	return nil
}

// checkWaypoints drops those that name a node set which this node cannot check, because it has lost its state.
// It also drops those from before a recovery that do not hold: no lineage has the set of a transition that the order overtook.
// History does without them.
func checkWaypoints(trust *receipt.Trust, s *ledger.Stretch) (failed error) {
	s.Waypoints = slices.DeleteFunc(s.Waypoints, func(c *entry.Certificate) bool {
		err := trust.CheckCertificateWith(sig.VerifyAll, c)
		if err != nil && !errors.Is(err, receipt.ErrUnknownSet) && trust.EndedBy(entry.Checkpoint{Set: c.Set}) == nil {
			failed = fmt.Errorf("its certificate for size %d: %w", c.Size, err)
		}
		return err != nil
	})
	return failed
}
