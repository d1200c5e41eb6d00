package load

import "sync/atomic"

// blockingQueue is how many tickets may wait for a worker before the generator itself has to.
const blockingQueue = 1 << 20

// Blocking makes a Target of a function that waits for its answer. It runs at most limit at once; other
// tickets queue, and that counts in their wait. stop ends the workers.
func Blocking(limit int, work func(Ticket)) (target Target, stop func()) {
	tickets := make(chan Ticket, blockingQueue)
	var open, workers atomic.Int64
	target = func(ticket Ticket) {
		// Few workers keep their stacks in the cache, so one is added only when all are taken.
		if wanted, have := min(open.Add(1), int64(limit)), workers.Load(); have < wanted && workers.CompareAndSwap(have, have+1) {
			go func() {
				for ticket := range tickets {
					work(ticket)
					open.Add(-1)
				}
			}()
		}
		tickets <- ticket
	}
	return target, func() { close(tickets) }
}
