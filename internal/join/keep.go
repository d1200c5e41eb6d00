package join

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/ledger"
	"tidewater.example/tidewater/receipt"
)

const (
	// chunkEntries is how much history one source is asked for in a row. It is a whole number of bundles.
	chunkEntries = 1 << 15

	// A hole that no peer can fill is tried again at most this rarely, and logged each complainEvery.
	maxFillPause  = 2 * time.Second
	complainEvery = time.Minute
)

// Keep keeps the node's history whole until ctx ends. It fills holes from peers, whether they come from
// a snapshot or from damage, and slowly reads the rest to find damage before a reader does.
func (n *Node) Keep(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { n.scrub(ctx) })
	watching.Go(func() { n.scrubState(ctx) })
	watching.Go(func() { n.watchLoad(ctx) })
	for ; ctx.Err() == nil; sleep(ctx, retryPause) {
		if !n.Ledger.Whole() {
			n.fill(ctx)
		}
	}
}

// chunks cuts spans at the multiples of chunkEntries.
func chunks(spans []ledger.Span) (cut []ledger.Span) {
	for _, span := range spans {
		for span.First < span.End {
			end := min(span.End, span.First/chunkEntries*chunkEntries+chunkEntries)
			cut, span.First = append(cut, ledger.Span{First: span.First, End: end}), end
		}
	}
	return cut
}

func (n *Node) missingEntries() (missing uint64) {
	for _, hole := range n.Ledger.Missing() {
		missing += hole.End - hole.First
	}
	return missing
}

// fill returns when the ledger is whole, or ctx ends.
func (n *Node) fill(ctx context.Context) {
	began, complainedAt := time.Now(), time.Now()
	n.Log.Info("fetching history from peers", "entries", n.missingEntries())
	total := n.Ledger.Archived()
	n.history.begin(PhaseHistory, total, func() uint64 { return total - min(total, n.missingEntries()) })
	defer n.history.end()
	for stalled := 0; !n.Ledger.Whole(); {
		before := n.missingEntries()
		trust, err := n.trust()
		if err == nil {
			jobs := chunks(n.Ledger.Missing())
			slices.Reverse(jobs) // Recent history is asked for most, and older leftovers cannot be checked without it.
			pick := n.sources(stalled, func(string) bool { return false })
			err = n.share(ctx, pick, streamsPerSource, len(jobs), func(l *link, job int) error {
				return n.fillChunk(ctx, l, trust, jobs[job])
			}).err
		}
		if stalled++; n.missingEntries() < before {
			stalled = 0
		} else if time.Since(complainedAt) >= complainEvery {
			n.Log.Warn("no peer has given the missing history yet", "entries", before, "last", err)
			complainedAt = time.Now()
		}
		if !sleep(ctx, min(time.Duration(stalled)*retryPause, maxFillPause)) {
			return
		}
	}
	n.Log.Info("the history is whole", "took", time.Since(began).Round(time.Millisecond))
}

// fillChunk gets what is still missing of a chunk from one source, unless a crash or the loss of
// the base has left it on the node's own disk.
func (n *Node) fillChunk(ctx context.Context, l *link, trust *receipt.Trust, chunk ledger.Span) error {
	for leftovers := true; ; {
		holes := n.Ledger.Missing()
		i := slices.IndexFunc(holes, func(hole ledger.Span) bool { return hole.End > chunk.First })
		if i < 0 || max(holes[i].First, chunk.First) >= chunk.End {
			return nil
		}
		span := ledger.Span{First: max(holes[i].First, chunk.First), End: min(holes[i].End, chunk.End)}
		if leftovers {
			_, err := n.Ledger.Check(span, historyBytes)
			if leftovers = err == nil && n.yield(ctx, historyBytes/maxSources); leftovers {
				continue
			}
		}
		h, err := ask(l, request{kind: askHistory, size: n.Ledger.Committed(), span: span}, readHistory)
		if err != nil {
			return err
		}
		if h.stretch.First != span.First || h.stretch.End() > span.End {
			return fmt.Errorf("it sent positions %d to %d for %d to %d", h.stretch.First, h.stretch.End(), span.First, span.End)
		}
		if err := checkWaypoints(trust, h.stretch); err != nil {
			return err
		}
		if err := n.Ledger.Fill(h.stretch, h.size, h.proof); err != nil {
			return err
		}
		chunk.First = h.stretch.End()
	}
}

// checkWaypoints drops those that name a node set which this node cannot check, because it has lost
// its state. History does without them.
func checkWaypoints(trust *receipt.Trust, s *ledger.Stretch) (failed error) {
	s.Waypoints = slices.DeleteFunc(s.Waypoints, func(c *entry.Certificate) bool {
		err := trust.CheckCertificate(c)
		if err != nil && !errors.Is(err, receipt.ErrUnknownSet) {
			failed = fmt.Errorf("its certificate for size %d: %w", c.Size, err)
		}
		return err != nil
	})
	return failed
}
