package peer

import "time"

// Path describes the link to a node.
type Path struct {
	Node string
	// RoundTrip is that of the empty path. It is zero until the first ping is answered.
	RoundTrip   time.Duration
	Connections int
	Datagrams   bool // it sends those, and its connections stand by
	// Limit is the rate that a long link allows itself, in bytes a second with parity and headers. It is zero on a short one.
	Limit int
	// Full is for how long in all, since this node started, a lane has had little or no room.
	Full time.Duration
}

// RoundTrip returns the least of the recent round trips to a node. It is zero if there is no link, or no answer yet.
func (m *Mesh) RoundTrip(to string) time.Duration {
	if l := m.linkTo(to); l != nil {
		return l.distance.roundTrip()
	}
	return 0
}

// Pace is how a link fares. A short one has only the last field.
type Pace struct {
	Limit     int  // as in Path
	Crowded   bool // its path has lately been full, in either direction
	Datagrams bool // some have passed
	// Trip is what the latest packets have taken, there and back, however many others were lost or wait to leave.
	Trip time.Duration
	// Trickled grows by the bytes of each frame that has yet to arrive whole, on the link's first connection.
	Trickled uint64
}

// Pace returns that of the link to a node.
func (m *Mesh) Pace(to string) Pace {
	if l := m.linkTo(to); l != nil {
		return Pace{Limit: l.limit(), Crowded: l.braid.Crowded(), Datagrams: l.braid.Mailed(), Trip: l.braid.Trip(), Trickled: l.conn.PieceBytes()}
	}
	return Pace{}
}

// Paths describes the links that are up, in no order.
func (m *Mesh) Paths() (paths []Path) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, r := range m.remotes {
		if len(r.links) == 0 {
			continue
		}
		carrier := r.links[len(r.links)-1]
		path := Path{Node: name, RoundTrip: carrier.distance.roundTrip(), Datagrams: carrier.braid.Mails(), Limit: carrier.limit(), Full: time.Duration(r.fullTicks) * tick}
		for _, l := range r.links {
			path.Connections += 1 + l.braid.Strands()
		}
		paths = append(paths, path)
	}
	return paths
}
