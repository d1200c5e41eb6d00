package consensus

import (
	"slices"
	"time"
)

// reading is the work that the owner does away from the core, and that hangs if the disk does.
type reading struct {
	batch   uint64        // see Preparing
	batchAt time.Duration // since when that has been the oldest
	loads   []load        // each Fetch that has had no answer, the oldest first
	issued  uint64
}

type load struct {
	Fetch
	at time.Duration
}

// Preparing names the oldest batch of writes for which the owner is reading rows, by a number that no other has. It is 0 if there is none.
func (c *Core) Preparing(batch uint64) {
	if r := &c.reading; batch != r.batch {
		r.batch, r.batchAt = batch, c.clock.now
	}
}

// beginLoad returns a Fetch with its number.
func (r *reading) beginLoad(f Fetch, now time.Duration) Fetch {
	r.issued++
	f.number = r.issued
	r.loads = append(r.loads, load{f, now})
	return f
}

func (r *reading) endLoad(number uint64) {
	r.loads = slices.DeleteFunc(r.loads, func(l load) bool { return l.number == number })
}

// readsFor tells whether a Fetch that this node made for a follower, as its leader, has yet to be answered.
func (c *Core) readsFor(follower string) bool {
	return slices.ContainsFunc(c.reading.loads, func(l load) bool { return l.follower == follower && !l.supplied })
}

// batchWait is for how long the oldest batch has been stuck.
func (c *Core) batchWait() time.Duration {
	if c.reading.batch == 0 {
		return 0
	}
	return c.clock.since(c.reading.batchAt)
}

// loadWait is by how much the oldest Fetch is overdue. It is for megabytes, which a busy disk may take seconds to give.
func (c *Core) loadWait() time.Duration {
	if len(c.reading.loads) == 0 {
		return 0
	}
	return max(0, c.clock.since(c.reading.loads[0].at)-5*c.timing.failAfter())
}

// commitWait is for how long the leader's oldest uncommitted root entry has been out.
func (c *Core) commitWait() time.Duration {
	if len(c.tail.checkpoints) == 0 {
		return 0
	}
	return c.clock.since(max(c.tail.checkpoints[0].at, c.leading.beganAt))
}

// storageLags tells whether this node's storage would hold up a commit just now.
func (c *Core) storageLags() bool {
	return c.slowWithin(c.timing.SlowSync) || c.log.Congested() || max(c.batchWait(), c.loadWait()) > c.timing.SlowSync
}

// storageHangs tells whether a sync or a read has taken so long that clients had better go elsewhere.
func (c *Core) storageHangs() bool {
	return max(c.disk.waits(c.clock.now), c.batchWait()) > c.timing.failAfter()
}

// stalled tells whether writes wait at this leader, and have got nowhere for longer than they should take in all.
func (c *Core) stalled() bool {
	limit := 2 * c.timing.failAfter()
	return max(c.batchWait(), c.commitWait(), c.clock.since(c.leading.relievedAt)) > limit || c.unsyncedFull() && c.disk.waits(c.clock.now) > limit
}
