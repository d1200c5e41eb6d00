package braid

import (
	"net"
	"slices"
	"syscall"
	"time"
)

// gaugeSamples is how many of its looks a Gauge remembers.
const gaugeSamples = 10

// A Gauge asks the kernel about a plain connection.
type Gauge struct {
	socket syscall.RawConn
	trips  []time.Duration // the latest
}

// NewGauge returns one for conn.
func NewGauge(conn net.Conn) Gauge { return Gauge{socket: newStrand(conn).socket} }

// Look takes the connection's round trip. It is to be called about ten times a second.
func (g *Gauge) Look() { g.note(askTCP(g.socket).smoothed) }

func (g *Gauge) note(trip time.Duration) {
	g.trips = append(g.trips[max(0, len(g.trips)+1-gaugeSamples):], trip)
}

// Queued tells whether a queue has formed on the connection's way in the last second. A delay that lasts longer
// has not yielded to what was done about it, and may be the route's own.
func (g *Gauge) Queued() bool {
	return len(g.trips) > 0 && g.trips[len(g.trips)-1]-slices.Min(g.trips) > shortQueue
}
