package client

import (
	"maps"
	"slices"
	"time"
)

// A call stays open after its writes have been recalled or given up, since its answer may still be the first. A node
// that answers pings and no writes would so keep their memory for as long as its link lasts.

// sweepTime is how often a link's old calls are looked at.
const sweepTime = time.Second

// forgetFinished drops the calls whose writes all have a result.
func (c *Client) forgetFinished() {
	var links []*link
	c.network.mu.Lock()
	for _, n := range c.network.nodes {
		links = append(links, n.openLinks()...)
	}
	c.network.mu.Unlock()
	for _, l := range links {
		old := l.oldFlights()
		c.writer.mu.Lock()
		maps.DeleteFunc(old, func(_ uint64, flights []*flight) bool {
			return slices.ContainsFunc(flights, func(f *flight) bool { return !f.Landed() || !f.Dead() })
		})
		c.writer.mu.Unlock()
		for number := range old {
			l.forget(number)
		}
	}
}

// oldFlights returns the flights of each call that was open at the last sweep already.
func (l *link) oldFlights() map[uint64][]*flight {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := map[uint64][]*flight{}
	for number, call := range l.calls {
		if number > l.swept {
			continue
		}
		switch waiter := call.waiter.(type) {
		case *flight:
			old[number] = []*flight{waiter}
		case clearance:
			old[number] = waiter
		}
	}
	l.swept = l.lastCall
	return old
}
