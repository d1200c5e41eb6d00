package node

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// heapBytes is the size at which the heap is collected, unless over two thirds of that is live. So a node takes
	// the same memory at its peak, in a drain and under a flood, where a fixed GOGC would multiply any backlog.
	heapBytes = 352 << 20
)

// heap keeps Go's heap at a fixed size. See journal/decisions/round-traced.md.
type heap struct {
	size    uint64
	percent int
}

// gcPercentFor returns the setting at which a heap with so much live is next collected at a size.
func gcPercentFor(size, live uint64) int {
	const least, leastLive = 50, 8 << 20 // Go scales its own smallest heap by the setting too
	return max(least, int(100*size/max(live, leastLive))-100)
}

// tend is called a few times a second.
func (h *heap) tend() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(live)
	if percent := gcPercentFor(h.size, live[0].Value.Uint64()); percent != h.percent {
		h.percent = percent
		debug.SetGCPercent(percent)
	}
}

// touch has the system map the heap's pages now. A node that has just started has idle cores, and would otherwise take
// those faults in its first backlog, many of them on the ordered goroutine. See journal/decisions/cold-start.md.
func (h *heap) touch() {
	const pageBytes = 4096
	memory := make([]byte, h.size*3/4) // the rest is in use by then
	for i := 0; i < len(memory); i += pageBytes {
		memory[i] = 1
	}
	runtime.GC()
}
