package join

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// The scrub reads 2 MiB of history a second, so it covers 400 GB in under three days.
	scrubBytes      = 256 << 10
	scrubPause      = 125 * time.Millisecond
	stateScrubBytes = 512 << 10 // a second, or more if a pass over the state would take longer than stateScrubTime
	stateScrubTime  = 3 * 24 * time.Hour
	// scrubRest follows each full pass, so that a small store is not read without end.
	scrubRest = 10 * time.Second
)

// scrub goes round the archive. It begins at random, so that a node that often restarts covers it all too.
func (n *Node) scrub(ctx context.Context) {
	position := rand.Uint64N(n.Ledger.Archived()/chunkEntries+1) * chunkEntries
	for wake.Sleep(ctx, scrubPause) && n.outwaitDrain(ctx) {
		if position = n.check(position); position >= n.Ledger.Archived() {
			position = 0
			wake.Sleep(ctx, scrubRest)
		}
	}
}

// Survey checks the archive from a position on at full speed, so that all its damage is known as holes.
func (n *Node) Survey(ctx context.Context, from uint64) {
	for position := from / chunkEntries * chunkEntries; position < n.Ledger.Archived() && ctx.Err() == nil; {
		position = n.check(position)
	}
}

// check checks a piece of the archive on the disk, and returns where to go on. The bucket has a slower scrub of its own.
func (n *Node) check(position uint64) uint64 {
	onDisk := n.Ledger.OnDisk()
	for _, hole := range onDisk.NotOnDisk() {
		if hole.First <= position && position < hole.End {
			position = hole.End
		}
	}
	if position >= n.Ledger.Archived() {
		return position
	}
	end, err := onDisk.Check(ledger.Span{First: position, End: math.MaxUint64}, scrubBytes)
	if err != nil && !errors.Is(err, ledger.ErrMissing) {
		n.Log.Warn("part of the history could not be checked", "first", position, "cause", err)
	}
	return max(end, position+n.Ledger.BundleEntries())
}

// scrubState ends at damage, which stops the state machine. Its owner hears of it from there.
func (n *Node) scrubState(ctx context.Context) {
	for wake.Sleep(ctx, scrubRest) {
		needed := int64(n.State.StoreStats().DiskBytes) / int64(stateScrubTime/time.Second)
		if n.State.Scrub(ctx, max(stateScrubBytes, needed)) != nil {
			return
		}
	}
}
