package gateway

import (
	"os"
	"runtime"
	"runtime/debug"

	"tidewater.example/tidewater/internal/daemon"
)

const (
	// A gateway's live heap is a few megabytes, so by default the collector would run dozens of times a
	// second under load, scan every connection's stack each time, and show in the slowest waits.
	ballastBytes = 128 << 20 // never touched, so it takes no memory itself
	// plannedBytes holds what the limits let in at once, so the collector need never let the heap grow past it.
	plannedBytes = 1536 << 20
	// ownFiles are the descriptors that callers cannot have, so that the gateway can always dial the nodes.
	ownFiles = 1024
	// mostThreads serve over twice the peak. Further ones would spend their time waking each other to look for
	// work: see journal/decisions/client-cost.md.
	mostThreads = 12
)

// TuneRuntime sets up the Go runtime for a process that is a gateway. The caller must keep the result alive.
func TuneRuntime() (ballast []byte) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > mostThreads {
		runtime.GOMAXPROCS(mostThreads)
	}
	usable := min(daemon.UsableMemory(), plannedBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(usable)
	}
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(200)
	return make([]byte, min(ballastBytes, debug.SetMemoryLimit(-1)/8)) // it counts against the limit
}

// maxConnections returns how many connections callers may have open. Twice as many as there can be
// requests in flight leaves room to tell the rest "not now".
func maxConnections() int {
	limit := daemon.FileLimit()
	return min(2*maxCalls, limit-min(ownFiles, limit/2))
}
