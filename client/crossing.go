package client

import (
	"time"

	"tidewater.example/tidewater/internal/transport"
)

// A client whose near nodes stall goes to a distant one. But they may have stalled because the path between the regions
// is full. Its writes and receipts then take several times the room that they took between the nodes, whose links give
// way to them, and the near nodes never catch up. So a crossing must prove itself: if its path drops many packets,
// the client keeps to the near nodes for a while.

const (
	// A path overflows if it has lately lost this share of the packets, and more than chance would take from a few.
	overflowShare = 0.05
	chanceLosses  = 3
	// lossKept is the weight of a tick's packets at the next.
	lossKept = 0.95
	// The client stays for firstStay, and twice as long each time that it finds the path full again.
	firstStay   = 4 * time.Second
	longestStay = 16 * time.Second
	// To stay must prove itself too. It ends once the near nodes have answered no write for longer than this, which leaves time for one crossing.
	homePatience = 1500 * time.Millisecond
)

// crossing is what the client knows of its paths to the distant nodes. It is guarded by network.mu.
type crossing struct {
	packets, lost float64
	stay, until   time.Duration
	starved       time.Duration // for how long, during a stay, the near nodes have owed writes and answered none
	barred        bool          // the distant nodes get no writes
}

// note takes a tick's packets, and tells whether the paths have lately overflowed.
func (c *crossing) note(now time.Duration, packets, lost int) bool {
	c.packets, c.lost = lossKept*c.packets+float64(packets), lossKept*c.lost+float64(lost)
	if lost > 0 && c.lost > max(chanceLosses, overflowShare*c.packets) {
		if now > c.until+longestStay {
			c.stay = 0
		}
		if now >= c.until {
			c.stay = min(max(firstStay, 2*c.stay), longestStay)
		}
		c.until = now + c.stay
	}
	return now < c.until
}

// checkStay runs once a tick, and ends a stay that saves no write. Only new losses begin another.
func (c *crossing) checkStay(now time.Duration, starving bool) {
	if c.starved += tick; !starving || !c.barred {
		c.starved = 0
	} else if c.starved > homePatience {
		c.until, c.packets, c.lost = now, 0, 0
	}
}

// losses returns how many packets a connection has carried since the last call, and about how many it has lost.
func (u *uplink) losses() (packets, lost int) {
	before := u.counted
	counted, known := transport.LossesOn(u.NetConn())
	if !known {
		return 0, 0
	}
	u.counted = counted
	// One lost packet puts all that follow it out of order.
	return int(counted.Packets - before.Packets), int(counted.Resent - before.Resent + min(1, counted.Disorder-before.Disorder))
}

// checkCrossing runs once a tick. It needs w.mu.
func (w *network) checkCrossing(now time.Duration) {
	packets, lost, home := 0, 0, false
	silent, answering := false, false
	for _, n := range w.nodes {
		if !n.distant.Load() {
			home = home || n.usable() && n.led() && !n.mute && !n.refers && !w.lags(n)
			silent, answering = silent || n.silent > 0, answering || n.silent == 0 && n.owed.Load() > 0
			continue
		}
		for _, l := range n.openLinks() {
			carried, dropped := l.uplink.losses()
			packets, lost = packets+carried, lost+dropped
		}
	}
	w.crossing.checkStay(now, silent && !answering)
	if barred := w.crossing.note(now, packets, lost) && home; barred != w.crossing.barred {
		w.crossing.barred = barred
		w.update()
	}
}

// barred tells whether a node lies beyond a path that overflows, while a near one could serve. It needs w.mu.
func (w *network) barred(n *node) bool { return w.crossing.barred && n.distant.Load() }
