package consensus

import "tidewater.example/tidewater/entry"

// acknowledge answers the leader, if there is anything new to say.
func (c *Core) acknowledge() {
	f := c.following
	if f == nil {
		return
	}
	f.toil.end(&c.clock, c.timing.Heartbeat)
	signed := c.signCheckpoints(f.leaderCommit)
	// The leader's window follows this number, so holding it back is what slows the stream.
	if stored := max(min(c.match(), c.disk.size), f.aside.end()); stored != f.stored && !c.slowsStream() {
		f.stored, f.ackOwed = stored, true
	}
	if !f.ackOwed && len(signed) == 0 {
		return
	}
	f.ackOwed = false
	fresh := len(signed) > 0
	if n := c.tail.through(c.tail.considered); !fresh && n > 0 && c.tail.checkpoints[n-1].root.Term == c.term {
		signed = c.tail.checkpoints[n-1 : n] // again, in case it was lost
	}
	m := &Message{
		Kind: KindAck, Round: f.round, Epoch: f.rejected, Direct: f.direct, Number: f.received, Refusal: f.refusal,
		Size: c.received(), Stored: f.stored, Commit: c.commit, Clock: c.clock.reading.Wall,
		Confirmed: c.counts(), Retired: c.standing.erased, Whole: c.log.Whole(),
		Reluctant: c.reluctant(), Traits: c.ownTraits(), Reach: c.statedReach(), Span: c.statedSpan(), Unreached: c.unreached(),
	}
	if !c.standing.confirmed {
		m.Nonce = c.config.Nonce
	}
	for _, p := range signed[max(0, len(signed)-maxSignatures):] {
		if p.own != nil {
			m.Signatures = append(m.Signatures, Signed{p.Size, entry.Signer{Node: c.name, Signature: *p.own}})
		}
	}
	// This node signs nothing that it has committed, so the leader may need its certificate. That is rare, and
	// a far follower is ahead all the time, so once a heartbeat is enough.
	if c.commit > f.leaderCommit && c.clock.since(f.certifiedAt) >= c.timing.Heartbeat/2 {
		m.Certificate, f.certifiedAt = c.certificate, c.clock.now
	}
	if fresh {
		c.shareSignatures(m.Signatures)
	}
	// Entries may still come through a relay. An answer would make the leader count on a link that carries nothing.
	if !f.lost {
		c.send(f.leader, m)
	}
}

// slowsStream tells whether the store needs time. That would not help with a tail that the leader has inherited: no
// snapshot holds it, and it can commit only once the leader's first root entry has come.
func (c *Core) slowsStream() bool {
	inherits := c.log.Term() < c.term && c.match() >= c.following.leaderCommit
	return c.log.Congested() && (!inherits || !c.log.Overfull())
}
