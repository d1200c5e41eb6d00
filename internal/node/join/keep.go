package join

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// A hole that nobody can fill is tried again at most this rarely, and logged each complainEvery.
	maxFillPause  = 2 * time.Second
	complainEvery = time.Minute
	// A range whose loss is accepted may yet turn up, and is looked for this often.
	lookForLostEvery = 10 * time.Second
)

// Keep keeps the node's history whole until ctx ends. It fills holes, whether they come from a snapshot
// or from damage, slowly reads the rest to find damage before a reader does, and counts the copies.
func (n *Node) Keep(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { n.scrub(ctx) })
	watching.Go(func() { n.scrubState(ctx) })
	watching.Go(func() { n.watchLoad(ctx) })
	watching.Go(func() { n.watchStock(ctx) })
	watching.Go(func() { n.readBackOnRequest(ctx) })
	watching.Go(func() { n.takeCensuses(ctx) })
	if n.Bucket != nil {
		watching.Go(func() { n.Bucket.Run(ctx) })
		watching.Go(func() { n.standInForBucket(ctx) })
	}
	if shelves := n.shelves(); len(shelves) > 0 {
		watching.Go(func() { newShelver(n, shelves[0]).run(ctx) })
	}
	for lookedAt := time.Now(); ctx.Err() == nil; wake.Poll(ctx, retryPause) {
		if n.wantedEntries() > 0 {
			n.fill(ctx)
		} else if len(n.Ledger.Missing()) > 0 && time.Since(lookedAt) >= lookForLostEvery {
			_ = n.fillPass(ctx, leaderAfterPasses) // It is expected to find nothing.
			lookedAt = time.Now()
		}
	}
}

func (n *Node) wantedEntries() uint64 {
	return copies.Entries(copies.Without(n.takeStock(), n.excused()))
}

// fill returns when the history is whole, or ctx ends.
func (n *Node) fill(ctx context.Context) {
	began, complainedAt := time.Now(), time.Now()
	n.Log.Info("fetching history from peers", "entries", n.wantedEntries())
	total := n.Ledger.Archived()
	n.history.begin(PhaseHistory, total, func() uint64 { return total - min(total, copies.Entries(n.Wanted())) })
	defer n.history.end()
	if n.Following != nil && n.wantedEntries() >= longHistory {
		outwaitCatchingUp(ctx, n.Ledger.Committed, n.Following)
	}
	for stalled, before := 0, n.wantedEntries(); before > 0; before = n.wantedEntries() {
		err := n.fillPass(ctx, stalled)
		if stalled++; n.wantedEntries() < before {
			stalled, complainedAt = 0, time.Now()
		} else if time.Since(complainedAt) >= complainEvery {
			n.Log.Warn("no peer has given the missing history yet; start a node that holds it, retired or not, or give this one an export",
				"entries", copies.Describe(n.Wanted()), "last", err)
			complainedAt = time.Now()
		}
		if !wake.Sleep(ctx, min(time.Duration(stalled)*retryPause, maxFillPause)) {
			return
		}
	}
	n.Log.Info("the history is whole", "took", time.Since(began).Round(time.Millisecond))
}

// fillPass goes over the holes once. After a pass that brought nothing it tries the less likely sources
// too. It passes over what none of them has in one step, however long that is. The error is one of the failures, for the log.
func (n *Node) fillPass(ctx context.Context, stalled int) (failed error) {
	pick := n.historySources(stalled)
	if stalled > 0 {
		failed = errors.Join(n.reclaimAll(ctx), n.fillFromExport(ctx, n.FillFrom), n.fetchHashes(ctx, pick()))
	}
	jobs := newChunks(n.wantedFromPeers(), n.Ledger.SegmentEntries()) // each of which becomes a full pack
	if jobs.count == 0 {
		return failed
	}
	return errors.Join(failed, n.shareAmong(ctx, pick, streamsEach(len(pick())), jobs.count,
		func(l *link, job int) (int, error) { return n.nextClaimed(l, jobs, job) },
		func(l *link, job int) error { return n.fillChunk(ctx, l, jobs.at(job)) },
	).err)
}

// wantedFromPeers returns the holes, less the segments for which the bucket comes first.
func (n *Node) wantedFromPeers() (wanted []copies.Span) {
	holes := asCounted(n.Ledger.Missing())
	if n.Bucket == nil {
		return holes
	}
	for segments, i := newChunks(holes, n.Ledger.SegmentEntries()), 0; i < segments.count; i++ {
		part := segments.at(i)
		if last := len(wanted) - 1; !n.Bucket.Wants(part) {
			continue
		} else if last >= 0 && wanted[last].First == part.End {
			wanted[last].First = part.First
		} else {
			wanted = append(wanted, copies.Span(part))
		}
	}
	slices.Reverse(wanted)
	return wanted
}

// nextClaimed returns the number of the first chunk, from a given one on, of which a source says that it can give some.
func (n *Node) nextClaimed(l *link, jobs chunks, job int) (int, error) {
	for job < jobs.count {
		chunk := jobs.at(job)
		spans, err := n.claimedBy(l, chunk)
		if err != nil || len(spans) > 0 && n.Bucket.Wants(chunk) {
			return job, err
		}
		job = max(job+1, jobs.firstBefore(l.holding.lastMayHold(chunk.First)))
	}
	return job, nil
}

// historySources adds retired nodes once the others have brought nothing. Most of those are off for good.
func (n *Node) historySources(stalled int) (pick func() []string) {
	serving := n.sources(stalled, func(string) bool { return false })
	return func() []string {
		switch {
		case n.isRetired(n.Name):
			return nil
		case stalled == 0:
			return serving()
		}
		return append(serving(), firstFew(shuffled(n.named(governance.Retired)))...)
	}
}

// missingOf returns the holes within a chunk.
func (n *Node) missingOf(chunk ledger.Span) (missing []copies.Span) {
	for _, hole := range n.Ledger.Missing() {
		if hole.First < chunk.End && hole.End > chunk.First {
			missing = append(missing, copies.Span{First: max(hole.First, chunk.First), End: min(hole.End, chunk.End)})
		}
	}
	return missing
}

// reclaimAll is reclaim for every hole that may have something on the disk.
func (n *Node) reclaimAll(ctx context.Context) (failed error) {
	for _, chunk := range n.chunksOf(asCounted(n.Ledger.Reclaimable())).list() {
		failed = cmp.Or(failed, n.reclaim(ctx, chunk))
	}
	return failed
}

// reclaim takes back what the node's own disk has of a chunk's holes, as after a crash, the loss of the base, or
// the return of a file.
func (n *Node) reclaim(ctx context.Context, chunk ledger.Span) error {
	bytes, err := n.Ledger.Reclaim(chunk)
	if bytes > 0 {
		n.yield(ctx, bytes/4) // Reading its own disk costs less than sending does.
	}
	return err
}
