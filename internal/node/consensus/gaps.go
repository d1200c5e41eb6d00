package consensus

import "slices"

// When the leader changes the way to a far follower, later entries can overtake earlier ones. So such a follower keeps
// an append that comes too soon. Only the leader can tell whether the earlier ones are late or lost.

// maxEarlyAppends is seconds of them.
const maxEarlyAppends = 8192

// gap is the appends that wait for earlier ones.
type gap struct {
	appends []*Message // by ascending Size
	bytes   int
	relayed bool // some append of this term has come through a relay
}

// keepEarly tells whether an append comes too soon, and has been kept. Before the first append of a term has fitted,
// a gap is the leader's wrong guess, and it must hear of that at once.
func (c *Core) keepEarly(m *Message) bool {
	f := c.following
	g := &f.gap
	if g.relayed = g.relayed || m.Origin != ""; !g.relayed || m.Probe || m.Size <= c.log.Size() || f.matched == 0 {
		return false
	}
	if len(g.appends) == maxEarlyAppends || g.bytes > (windowsWhileSharing+1)*max(c.limits.WindowBytes, c.limits.MessageBytes) {
		g.appends, g.bytes = nil, 0
		return false
	}
	i := len(g.appends)
	for i > 0 && g.appends[i-1].Size > m.Size {
		i--
	}
	g.appends, g.bytes = slices.Insert(g.appends, i, m), g.bytes+sizeOf(m.Entries)
	return true
}

// closeGap takes the appends that now fit. It is for when the log has grown.
func (c *Core) closeGap() {
	for g := &c.following.gap; len(g.appends) > 0 && g.appends[0].Size <= c.log.Size(); {
		m := g.appends[0]
		g.appends[0], g.appends, g.bytes = nil, g.appends[1:], g.bytes-sizeOf(m.Entries)
		c.takeAppend(m)
	}
}
