package consensus

import "time"

// AskSnapshot asks the leader, as soon as there is one, for a snapshot point. The request can be
// lost, so ask again if none appears.
func (c *Core) AskSnapshot(now Now) {
	c.clock.advance(now)
	c.wantSnapshot = true
}

func (c *Core) onAskSnapshot() {
	if l := c.leading; l != nil {
		l.snapshot = true
	}
}

// snapshotDue is false during a transition. A node that started from there would lack the
// transition entry's Merkle path, and so could not write the handover.
func (c *Core) snapshotDue() bool {
	l := c.leading
	return l.snapshot && c.log.Roster().Next == nil && c.clock.due(l.snapshotAt)
}

// catchUp is a follower's choice between the log and a snapshot.
type catchUp struct {
	// The ledger grows while a snapshot travels, so a node may be far behind again once that is in. It then keeps to
	// the log for as long as its lag shrinks, or it might fetch snapshots for ever.
	byLog bool
	lag   uint64 // when it last looked; 0 if it has not under this leader
	lagAt time.Duration

	needed   bool          // a snapshot
	movingAt time.Duration // when the need began, or more of the snapshot last came
}

// watchLag decides whether this node needs a snapshot.
func (c *Core) watchLag() {
	k, f := &c.catchUp, c.following
	// A node that finds the leader's log invalid may hold the only true history, so it must not skip to that log's end.
	if f == nil || c.standing.key == nil || f.leaderCommit <= c.match() || f.refusal == RefusedInvalid {
		k.needed, k.lag = false, 0
		return
	}
	lag, far := f.leaderCommit-c.match(), c.farBehind(c.match(), f.leaderCommit)
	if k.lag == 0 || c.clock.since(k.lagAt) >= 2*c.timing.failAfter() {
		const leastGain = 64 // the share of SnapshotLag by which the lag must have shrunk
		k.byLog = k.byLog && (k.lag == 0 || far && lag+c.limits.SnapshotLag/leastGain < k.lag)
		k.lag, k.lagAt = lag, c.clock.now
	}
	// History without waypoints may hold more changes than fit in memory before the next certificate.
	needed := f.leaderLacks || f.tooMuchAside || c.log.Overfull() || far && !k.byLog
	if needed && !k.needed {
		k.movingAt = c.clock.now
	}
	k.needed = needed
}

func (c *Core) needsSnapshot() bool { return c.catchUp.needed && c.following != nil }

// SnapshotArrives says that the owner has got further with a snapshot. It is due every few seconds.
func (c *Core) SnapshotArrives(now Now) {
	c.clock.advance(now)
	c.catchUp.movingAt = c.clock.now
}

// fetchesSnapshot is false once the snapshot has long got nowhere, so that the log may serve after all.
func (c *Core) fetchesSnapshot() bool {
	return c.needsSnapshot() && c.clock.since(c.catchUp.movingAt) < 5*c.timing.failAfter()
}

// farBehind tells whether a snapshot would beat the log. The state grows with the ledger, so the gap
// must be a good part of that too.
func (c *Core) farBehind(size, commit uint64) bool {
	return commit > size && commit-size > max(c.limits.SnapshotLag, commit/8)
}

// awaitsSnapshot tells whether a follower says that it is fetching a snapshot, and commit moves without it. Its
// feed then slows to a trickle. It never stops, since the snapshot may fail.
//
// At full speed a whole window leaves within milliseconds, so the answer must not turn on a passing
// moment. The others need only be ahead of this follower, not at the commit point, and a new leader
// gives them time to be heard. Of several that are far behind, those that a quorum needs keep full speed.
func (c *Core) awaitsSnapshot(p *progress) bool {
	roster := c.log.Roster()
	if !p.traits.has(Fetching) || p.retired || roster.Next != nil || p.voter && c.commitWait() > c.timing.SlowSync+c.reach {
		return false
	}
	return quorum(roster, func(name string) bool {
		other := c.leading.byName[name]
		return name == c.name || c.maySign(other) && other.next > p.next
	})
}

// maySign tells whether a follower counts or, until its first acknowledgement, at least answers pings.
func (c *Core) maySign(p *progress) bool {
	return c.answers(p) && (p.confirmed || p.heardAt == 0 && c.peers.inTouch(p.name))
}
