package consensus

import "time"

// A surge is a time in which the log grows well beyond the peak rate, as when a backlog drains. Queues form everywhere
// then, and they would follow the lead to any other node. So no round trip that is measured in a surge makes a link
// longer, and the leader lets near followers pass its entries on. See journal/decisions/busy-nodes.md.

// surgeRelays is how many copies of its entries a leader sends to near voters in a surge. With three, the loss
// of one relay leaves a majority fed.
const surgeRelays = 3

// surge measures how fast a node's log grows.
type surge struct {
	periodAt time.Duration
	appended uint64 // the count of bytes at periodAt
	until    time.Duration
}

// note takes the count of appended bytes. A surge outlasts its last fast period, since overload comes in lumps.
func (s *surge) note(now time.Duration, appended uint64, timing Timing, limits Limits) {
	period := now - s.periodAt
	if period < paceSlack*timing.Heartbeat {
		return
	}
	if float64(appended-s.appended) > float64(limits.SurgeRate)*period.Seconds() {
		s.until = now + 2*timing.Ping
	}
	s.periodAt, s.appended = now, appended
}

func (c *Core) inSurge() bool { return c.clock.now < c.surge.until }

// spreadLoad deals the near voters into groups that each share a relay.
func (r *replicator) spreadLoad(near region) {
	var groups [surgeRelays]region
	for i, p := range near {
		groups[i%surgeRelays] = append(groups[i%surgeRelays], p)
	}
	for i, p := range near {
		p.region = groups[i%surgeRelays]
	}
}
