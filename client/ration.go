package client

import "time"

// backlogQueue is how much longer than its path explains a write of the backlog may wait for its receipt.
const backlogQueue = 150 * time.Millisecond

// ration is how much of its backlog a client leaves unanswered. Credit alone lets every member have thousands of writes
// queued at its node, at the leader and in the log, and new writes pass none of those. On a slow network that is seconds.
// So the backlog keeps in flight only what the network has shown that it saves in good time.
//
// New writes, and those that they wait for, are never held back by it. It is guarded by writer.mu.
type ration struct {
	flying int  // the cost of the backlog's flights
	limit  int  // 0 for none
	blind  bool // no write has been answered since an outage
}

func (r *ration) usedUp() bool { return r.limit > 0 && r.flying >= r.limit }

// resume starts from the cost of one second's writes. A network that bears its load saves those of all clients in less.
func (r *ration) resume(second int) { r.limit, r.blind = max(minWindow, second), true }

// tick widens it while nothing is answered. That tells of cold links and not of a queue, in which members take turns.
func (r *ration) tick() {
	if r.blind {
		r.limit = min(r.limit+r.limit/8, maxPending)
	}
}

// answered takes the wait for the receipt of a flight, which left when the backlog had so much in flight.
func (r *ration) answered(flying int, wait, explained time.Duration) {
	allowed := explained + backlogQueue
	inTime := max(minWindow, int(min(float64(flying)*float64(allowed)/float64(max(wait, 1)), maxPending)))
	if wait > allowed || r.limit > 0 && inTime > r.limit {
		r.limit = inTime
	}
}
