package consensus

import "time"

// When a leader's links turn slow, its entries arrive after its voters have given it up. One that took them between
// a pre-vote and the vote would hold a longer log than the candidate, and refuse the vote. The next winner would then
// be a node behind those slow links.

// stillness keeps a voter's log as it was at its last pre-vote.
type stillness struct {
	until   time.Duration
	appends []*Message // kept, since a leader that limps on would need a slow round trip to send them again
}

// holdLogStill follows a pre-vote. No append waits for more than one turn, however many are granted.
func (c *Core) holdLogStill() {
	if f := c.following; f != nil && f.lost && len(f.stillness.appends) == 0 {
		f.stillness.until = max(f.stillness.until, c.clock.now+c.rivalTime())
	}
}

// putOff tells whether an append has to wait, and keeps it if so.
func (c *Core) putOff(m *Message) bool {
	s := &c.following.stillness
	waits := m.Size > 0 && (c.clock.now < s.until || len(s.appends) > 0)
	if waits {
		s.appends = append(s.appends, m)
	}
	return waits
}

// endStillness takes the appends that have waited, once no new term has come of the pre-vote.
func (c *Core) endStillness() {
	if f := c.following; f != nil && len(f.stillness.appends) > 0 && c.clock.due(f.stillness.until) {
		for _, m := range f.stillness.appends {
			c.placeAppend(m)
		}
		f.stillness.appends = nil
	}
}
