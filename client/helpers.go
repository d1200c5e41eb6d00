package client

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/client/internal/network"
)

// A read loop verifies about 80,000 single receipts a second, and after an outage its entry node sends them
// faster. So a crowded link hands replies to a few helpers, and verifies only those that find them busy.

const (
	maxHelpers = 3
	// A helper takes on this many replies at a time, which pays for waking it.
	helpersShare = 64
	maxHandedOut = 8 * helpersShare
)

type reply struct {
	flight *flight
	answer network.Answer
}

// helpers are goroutines that live while there are replies to verify.
type helpers struct {
	start func(func())

	mu      sync.Mutex
	waiting []reply
	running int
}

// offer reports whether a helper will see to the reply.
func (h *helpers) offer(r reply) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.waiting) == maxHandedOut {
		return false
	}
	if h.waiting = append(h.waiting, r); h.running < maxHelpers && len(h.waiting) > h.running*helpersShare {
		h.running++
		h.start(h.run)
	}
	return true
}

func (h *helpers) run() {
	var share [helpersShare]reply
	for count := h.take(share[:]); count > 0; count = h.take(share[:]) {
		for _, r := range share[:count] {
			r.flight.receive(r.answer)
		}
	}
}

// take fills share with the oldest replies. If there are none, its helper must end.
func (h *helpers) take(share []reply) (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	count = copy(share, h.waiting)
	if h.waiting = slices.Delete(h.waiting, 0, count); count == 0 {
		h.running--
	}
	return count
}
