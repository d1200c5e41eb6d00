package client

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
)

// A call stays open after its writes have been recalled or given up, since its answer may still be the first. A node
// that answers pings and no writes would so keep their memory for as long as its link lasts.

// sweepTime is how often a link's old calls are looked at.
const sweepTime = time.Second

// keepFinished leaves only the calls whose writes all have a result, for the network to forget.
func (w *writer) keepFinished(old map[uint64]network.Waiter) {
	isOpen := func(f *flight) bool { return !f.Landed() || !f.Dead() }
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(old, func(_ uint64, waiter network.Waiter) bool {
		switch call := waiter.(type) {
		case *flight:
			return isOpen(call)
		case clearance:
			return slices.ContainsFunc(call, isOpen)
		}
		return true
	})
}
