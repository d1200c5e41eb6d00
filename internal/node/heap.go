package node

import (
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// heapBytes is the size at which the heap is collected, unless over two thirds of that is live. So a node takes
	// the same memory at its peak, in a drain and under a flood, where a fixed GOGC would multiply any backlog.
	heapBytes = 352 << 20
	// A node is busy once its ledger grows by this much between two calls of tend.
	busyEntries = 2000
	// warmBytes is how much of the heap is made ready at a time.
	warmBytes = 16 << 20
)

// heap keeps Go's heap at a fixed size. See journal/round-traced.md.
type heap struct {
	size    uint64
	percent int
	entries uint64 // at the last call of tend
}

// gcPercentFor returns the setting at which a heap with so much live is next collected at a size.
func gcPercentFor(size, live uint64) int {
	const least, leastLive = 50, 8 << 20 // Go scales its own smallest heap by the setting too
	return max(least, int(100*size/max(live, leastLive))-100)
}

// tend is called a few times a second, with the size of the ledger, or 0 if that is unknown.
func (h *heap) tend(entries uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	runtimemetrics.Read(samples)
	live, used, free := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if percent := gcPercentFor(h.size, live); percent != h.percent {
		h.percent = percent
		debug.SetGCPercent(percent)
	}
	// The first touch of a page can take a millisecond, and under load that would fall on writes for the next twenty seconds.
	// So garbage fills the heap at once, and leaves its pages ready.
	if busy := h.entries > 0 && entries > h.entries+busyEntries; busy && used+free < h.size*3/4 {
		for ; used+warmBytes < h.size; used += warmBytes {
			piece := make([]byte, warmBytes)
			for i := 0; i < len(piece); i += os.Getpagesize() {
				piece[i] = 1
			}
		}
	}
	h.entries = entries
}
