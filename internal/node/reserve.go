package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	gauges "runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
)

// The writes that pile up in an outage must commit within 2 s of its end, and the heap triples to hold them.
// On a virtual machine the first touch of that much memory can cost as much as the writes do. A node with no
// leader has nothing else to do, so it touches the memory then, and hands it to the heap when one is elected.

const (
	// reservePeriod spares the short elections, which leave no backlog to speak of.
	reservePeriod   = 100 * time.Millisecond
	reservePerWrite = 2560
	leastReserve    = 64 << 20 // a busy heap has this much room already
	reserveChunk    = 1 << 20
	// The rate before an outage is taken over this many entries.
	rateEntries = 16 << 10
)

// reserveInOutages returns when ctx ends.
func (s *session) reserveInOutages(ctx context.Context) {
	for s.awaitLed(ctx, false) {
		outage, end := context.WithCancel(ctx)
		var holding sync.WaitGroup
		holding.Go(func() {
			most := heapRoom()
			holdReserve(outage, func() int {
				return reserveFor(s.data.Ledger.Entry, s.pipeline.Committed().Size, s.pipeline.Time(), most)
			})
		})
		s.awaitLed(ctx, true)
		end()
		holding.Wait()
	}
}

// awaitLed waits until the node knows of a leader, or of none, and tells whether ctx is still alive.
func (s *session) awaitLed(ctx context.Context, led bool) bool {
	for standing := s.pipeline.Standing(); standing.Leader != "" != led && ctx.Err() == nil; standing = s.pipeline.Standing() {
		select {
		case <-standing.Outdated:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// heapRoom is how much more the heap can hold and stay well within its limit, near which the collector never rests.
func heapRoom() int {
	live := []gauges.Sample{{Name: "/gc/heap/live:bytes"}}
	gauges.Read(live)
	room := debug.SetMemoryLimit(-1)/4*3 - int64(live[0].Value.Uint64())
	return int(min(max(0, room), workBytes*3/4))
}

// reserveFor returns the bytes that the backlog will need, if writes have gone on coming as they did up to size.
func reserveFor(entryAt func(position uint64) ([]byte, error), size uint64, now entry.Time, most int) int {
	timeAt := func(position uint64) (_ entry.Time, known bool) {
		stored, _ := entryAt(position) // one that is missing parses as neither kind
		if root, err := entry.ParseRoot(stored); err == nil {
			return root.Time, true
		}
		header, _, err := entry.ParseHeader(stored)
		return header.Time, err == nil
	}
	if size <= rateEntries {
		return 0
	}
	first, firstKnown := timeAt(size - 1 - rateEntries)
	last, lastKnown := timeAt(size - 1)
	bytes := reservePerWrite * rateEntries * float64(now-last) / float64(max(last-first, 1))
	if !firstKnown || !lastKnown || bytes < leastReserve {
		return 0
	}
	return int(min(bytes, float64(most)))
}

// holdReserve touches as many bytes as are wanted, and keeps them from the operating system until ctx ends.
func holdReserve(ctx context.Context, wanted func() int) {
	var chunks [][]byte
	for {
		select {
		case <-time.After(reservePeriod):
			chunks = append(chunks, touchChunks(ctx, wanted()/reserveChunk-len(chunks))...)
		case <-ctx.Done():
			if len(chunks) > 0 {
				runtime.GC() // or the heap would grow beyond them before it used them
			}
			return
		}
	}
}

// touchChunks stops early if ctx ends. It leaves a quarter of the threads to the election.
func touchChunks(ctx context.Context, count int) [][]byte {
	chunks := make([][]byte, max(0, count))
	var next atomic.Int32
	var touching sync.WaitGroup
	for range min(count, max(1, runtime.GOMAXPROCS(0)*3/4)) {
		touching.Go(func() {
			for i := int(next.Add(1)) - 1; i < count && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				chunks[i] = make([]byte, reserveChunk)
				for at := 0; at < reserveChunk; at += os.Getpagesize() {
					chunks[i][at] = 1
				}
				runtime.Gosched()
			}
		})
	}
	touching.Wait()
	return chunks
}
