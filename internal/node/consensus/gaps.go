package consensus

import (
	"slices"
	"time"
)

// When the leader changes the way to a far follower, later entries can overtake earlier ones. So such a follower keeps
// an append that comes too soon, for as long as the gap before it is closing. Rejecting it would cost a round trip's traffic.

// maxEarlyAppends bounds those that wait. The leader's window bounds their bytes.
const maxEarlyAppends = 1024

// gap is the appends that wait for earlier ones.
type gap struct {
	appends   []*Message    // by ascending Size
	movedAt   time.Duration // when it opened, or last grew smaller
	relayedAt time.Duration // when an append last came through a relay; 0 if none has
}

// gapPatience is far more than one message takes to pass a relay.
func gapPatience(t Timing) time.Duration { return 4 * t.Heartbeat }

// keepEarly tells whether an append comes too soon, and has been kept. Before the first append of a term has fitted,
// a gap is the leader's wrong guess, and it must hear of that at once.
func (c *Core) keepEarly(m *Message) bool {
	f := c.following
	g := &f.gap
	if m.Origin != "" {
		g.relayedAt = c.clock.now
	}
	relayed := g.relayedAt > 0 && c.clock.since(g.relayedAt) < c.timing.ElectionTimeout
	if !relayed || m.Size <= c.log.Size() || f.matched == 0 || m.Epoch <= f.rejected || len(g.appends) == maxEarlyAppends {
		return false
	}
	if len(g.appends) == 0 {
		g.movedAt = c.clock.now
	}
	i := len(g.appends)
	for i > 0 && g.appends[i-1].Size > m.Size {
		i--
	}
	g.appends = slices.Insert(g.appends, i, m)
	return true
}

// closeGap takes the appends that now fit. It is for when the log has grown.
func (c *Core) closeGap() {
	g := &c.following.gap
	for g.movedAt = c.clock.now; len(g.appends) > 0 && g.appends[0].Size <= c.log.Size(); {
		m := g.appends[0]
		g.appends[0], g.appends = nil, g.appends[1:]
		c.takeAppend(m)
	}
}

// watchGap rejects the appends behind a gap that has stopped closing.
func (c *Core) watchGap() {
	f := c.following
	if len(f.gap.appends) == 0 || !c.clock.due(f.gap.movedAt+gapPatience(c.timing)) {
		return
	}
	for _, m := range f.gap.appends {
		f.reject(m)
	}
	f.gap.appends = nil
}
