package load

import "sync"

// Blocking makes a Target of a function that waits for its answer. It runs at most limit at once, in equal
// shares for the pacers; other tickets queue, and that counts in their wait. stop ends the workers.
func Blocking(limit int, work func(Ticket)) (target Target, stop func()) {
	var crews [maxPacers]crew
	target = func(ticket Ticket) { crews[ticket.book.index].give(ticket, max(1, limit/len(ticket.book.books)), work) }
	return target, func() {
		for i := range crews {
			crews[i].stop()
		}
	}
}

// crew is the workers of one pacer.
type crew struct {
	mu      sync.Mutex
	workers []chan Ticket
	idle    []chan Ticket // the last to come is the first to go, since its stack is still in the cache
	queue   []Ticket
}

func (c *crew) give(ticket Ticket, limit int, work func(Ticket)) {
	c.mu.Lock()
	var worker chan Ticket
	switch last := len(c.idle) - 1; {
	case last >= 0:
		worker, c.idle = c.idle[last], c.idle[:last]
	case len(c.workers) < limit:
		worker = make(chan Ticket, 1)
		c.workers = append(c.workers, worker)
		go c.run(worker, work)
	default:
		c.queue = append(c.queue, ticket)
	}
	if c.mu.Unlock(); worker != nil {
		worker <- ticket
	}
}

func (c *crew) run(worker chan Ticket, work func(Ticket)) {
	for ticket := range worker {
		for more := true; more; ticket, more = c.next(worker) {
			work(ticket)
		}
	}
}

// next returns the oldest ticket that waits, or else counts the worker as idle.
func (c *crew) next(worker chan Ticket) (ticket Ticket, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		c.idle = append(c.idle, worker)
		return ticket, false
	}
	ticket, c.queue = c.queue[0], c.queue[1:]
	return ticket, true
}

func (c *crew) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, worker := range c.workers {
		close(worker)
	}
}
