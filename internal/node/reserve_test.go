package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
)

func TestTheReserveFollowsTheRateAndTheLengthOfTheOutage(t *testing.T) {
	const size, most = 1_000_000, 500 << 20
	// Every other entry is a root entry.
	atRate := func(perSecond uint64) func(uint64) ([]byte, error) {
		return func(position uint64) ([]byte, error) {
			at := entry.Time(position * 1000 / perSecond)
			if position%2 == 0 {
				return (&entry.Root{Term: 1, Leader: "n1", Time: at}).Entry(), nil
			}
			return (&entry.Header{Time: at, Member: "bank1"}).Append(nil), nil
		}
	}
	for _, c := range []struct {
		rate   uint64
		outage time.Duration
		want   int
	}{
		{25_000, 4 * time.Second, 100_000 * reservePerWrite},
		{10_000, 4 * time.Second, 40_000 * reservePerWrite},
		{25_000, time.Hour, most},
		{25_000, 500 * time.Millisecond, 0},
		{100, time.Minute, 0},
		{25_000, -time.Hour, 0}, // the clock is behind
	} {
		for _, size := range []uint64{size, size + 1} {
			got := reserveFor(atRate(c.rate), size, entry.Time(size*1000/c.rate).Add(c.outage), most)
			if got < c.want*99/100 || got > c.want*101/100 {
				t.Errorf("after %v at %d/s it wants %d bytes, not %d", c.outage, c.rate, got, c.want)
			}
		}
	}
	hole := func(position uint64) ([]byte, error) {
		if position < size-10 {
			return nil, ledger.ErrMissing
		}
		return atRate(25_000)(position)
	}
	if late := entry.Time(1 << 40); reserveFor(hole, size, late, most) != 0 || reserveFor(atRate(25_000), rateEntries, late, most) != 0 {
		t.Error("it wants a reserve without knowing the rate")
	}
}

func TestTheReserveGrowsAndThenGoesToTheHeap(t *testing.T) {
	objectBytes := func() int {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	outage, end := context.WithCancel(t.Context())
	defer end()
	wanted := make(chan int)
	var holding sync.WaitGroup
	holding.Go(func() { holdReserve(outage, func() int { return <-wanted }) })
	for _, bytes := range []int{leastReserve, 2 * leastReserve, 0, 0} {
		wanted <- bytes
	}
	held := objectBytes()
	end()
	close(wanted)
	holding.Wait()
	if freed := held - objectBytes(); freed < 2*leastReserve || freed >= 3*leastReserve {
		t.Errorf("the heap got back %d bytes", freed)
	}
}

func TestNoMemoryIsTouchedOnceThereIsALeader(t *testing.T) {
	outage, end := context.WithCancel(t.Context())
	end()
	for i, chunk := range touchChunks(outage, 8) {
		if chunk != nil {
			t.Errorf("chunk %d was touched", i)
		}
	}
}

func TestTheReserveLeavesRoomWithinTheMemoryLimit(t *testing.T) {
	const limit, live = 256 << 20, 100 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	held := make([]byte, live)
	runtime.GC()
	if room := heapRoom(); room == 0 || room > limit*3/4-live {
		t.Errorf("it sees room for %d bytes", room)
	}
	debug.SetMemoryLimit(live)
	if room := heapRoom(); room != 0 {
		t.Errorf("at the limit it sees room for %d bytes", room)
	}
	runtime.KeepAlive(held)
}
