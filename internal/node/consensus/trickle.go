package consensus

import "time"

// On a short link no heartbeat passes a large request, which can take a second to cross. So its bytes count as the leader's
// word, and the follower's answers say that they come. Whether they come fast enough is for a trial to show.

// trickle is a follower's count of the bytes that have come ahead of the rest of their message.
type trickle struct {
	readAt      time.Duration // by Now.Elapsed; 0 before the first reading
	read, total uint64
	until       time.Duration // until then, it says that a message is arriving
}

func (c *Core) gaugeLeader(now Now, ask func(name string) Width) {
	f := c.following
	if f == nil || f.lost || now.Elapsed-f.trickle.readAt < c.timing.Heartbeat/2 {
		return
	}
	t, read := &f.trickle, ask(f.leader).Trickled
	if t.readAt > 0 && read > t.read {
		c.clock.advance(now)
		if t.total += read - t.read; c.clock.since(c.election.heardAt) > c.timing.Heartbeat {
			c.heardLeader(f.leader)
			f.ackOwed, t.until = true, c.clock.now+c.timing.Silence
		}
	}
	t.readAt, t.read = now.Elapsed, read
}

func (c *Core) receiving() bool { return c.following != nil && c.clock.now < c.following.trickle.until }
