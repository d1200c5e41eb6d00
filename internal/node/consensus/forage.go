package consensus

import "time"

// The next leader may need a voter that lags for every commit. So such a voter does not wait for the election. Once it doubts its
// leader, it forages: it asks the first voter whose pong shows a much longer log for what that has committed. Every later leader
// holds those entries, so the question and the answer belong to no term. See journal/decisions/failover-of-twelve.md.

// longLag is how many entries a node must lack to be worth hurrying. By default that is 4,096.
func (l Limits) longLag() uint64 { return uint64(max(2, l.WindowBytes/2048)) }

// forage is a node's attempt to catch up from a supplier of its own choice.
type forage struct {
	asking
	until    uint64        // the size at which the lag is no longer worth it
	movingAt time.Duration // when it began, or last got on
	parts    []*Message    // of the answer, which wait while the node has heard of no leader in its term
	bytes    int
}

// considerForaging is for a pong. Its sender must doubt the leader too. A node that doubts alone is most likely behind a full path,
// and a second copy of the entries would only fill that further.
func (c *Core) considerForaging(from string, pong *Message) {
	roster, longLag := c.log.Roster(), c.limits.longLag()
	if c.forage.supplier == "" && pong.Size > c.log.Size()+longLag && pong.Sound && c.leading == nil && c.doubts() && pong.Traits.has(Doubts) &&
		isVoter(roster, c.name) && !c.farBehind(c.log.Size(), pong.Size) {
		c.forage = forage{asking: asking{supplier: from}, until: pong.Size - longLag, movingAt: c.clock.now}
	}
}

// keep takes a part of an answer. Nobody but its sender vouches for it, as for a relayed append.
func (f *forage) keep(from string, m *Message, limits Limits) {
	if from == f.supplier && len(m.Entries) > 0 && f.bytes <= limits.WindowBytes {
		m.Origin, m.Epoch = from, 0
		f.parts, f.bytes, f.through = append(f.parts, m), f.bytes+sizeOf(m.Entries), m.Commit
	}
}

// goOnForaging takes what has come, and asks for more.
func (c *Core) goOnForaging() {
	f, size := &c.forage, c.log.Size()
	if f.supplier == "" {
		return
	}
	if c.following != nil {
		for _, m := range f.parts {
			if c.following.aside == nil && m.Size <= c.log.Size() && !c.awaitsStore(m) {
				c.takeAppend(m)
			}
		}
		if f.parts, f.bytes = nil, 0; c.log.Size() > size {
			c.takeEarlyAppends()
			size, f.movingAt = c.log.Size(), c.clock.now
		}
	}
	switch answered := f.size == 0 || f.through > 0 && size >= f.through; {
	case size >= f.until || c.clock.since(f.movingAt) > c.timing.failAfter():
		*f = forage{}
	case answered && c.disk.size >= f.size:
		f.size, f.through = size, 0
		c.send(f.supplier, &Message{Kind: KindAskEntries, Size: size, Traits: Said | Foraged})
	}
}
