package consensus

import (
	"slices"
	"time"
)

// A leader is judged by its results. The goroutine that sends its heartbeats does that at each of them, and needs no disk
// for it. So a leader either judges itself, or falls silent and is judged by its followers.

// reading is the work that the owner does away from the core, and that hangs if the disk does.
type reading struct {
	batch   uint64        // see Preparing
	batchAt time.Duration // since when that has been the oldest
	loads   []load        // each Fetch that has had no answer, the oldest first
	issued  uint64
}

type load struct {
	number uint64
	at     time.Duration
}

// Preparing names the oldest batch of writes for which the owner is reading rows, by a number that no other has. It is 0 if there is none.
func (c *Core) Preparing(batch uint64) {
	if r := &c.reading; batch != r.batch {
		r.batch, r.batchAt = batch, c.clock.now
	}
}

func (r *reading) beginLoad(now time.Duration) (number uint64) {
	r.issued++
	r.loads = append(r.loads, load{r.issued, now})
	return r.issued
}

func (r *reading) endLoad(number uint64) {
	r.loads = slices.DeleteFunc(r.loads, func(l load) bool { return l.number == number })
}

// failAfter is how long a leader may keep writes waiting. It leaves as long again for the change of leader.
func (c *Core) failAfter() time.Duration { return 2 * c.timing.ElectionTimeout }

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
	return max(0, c.clock.since(c.reading.loads[0].at)-5*c.failAfter())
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
	return max(c.disk.waits(c.clock.now), c.batchWait()) > c.failAfter()
}

// stalled tells whether writes wait at this leader, and have got nowhere for longer than they should take in all.
func (c *Core) stalled() bool {
	limit := 2 * c.failAfter()
	return max(c.batchWait(), c.commitWait(), c.congestedFor()) > limit || c.unsyncedFull() && c.disk.waits(c.clock.now) > limit
}

func (c *Core) congestedFor() time.Duration { return c.clock.since(c.leading.placement.relievedAt) }

// storageFailure says how this leader's own storage fails the writes, or "".
func (c *Core) storageFailure() string {
	limit := c.failAfter()
	idle := func(name string) bool { return name != c.name && c.leading.byName[name].traits.has(Idle) }
	switch {
	// Where all are short of time, a batch may take long while others commit.
	case c.batchWait() > limit && (c.clock.since(c.committedAt) > limit || quorum(c.leading.roster, idle)):
		return "writes wait for its reads"
	case c.disk.trails(c.clock.now) > limit:
		return "its syncs are overdue"
	case c.congestedFor() > limit:
		return "its state store does not keep up"
	}
	return ""
}

// able tells whether a follower could help to commit under another leader.
func (c *Core) able(p *progress) bool {
	return c.up(p) && p.confirmed && p.refusal == NotRefused && !p.traits.has(SlowDisk)
}

// failsEverywhere tells whether two voters that are well again have lately lost the lead to their storage. The work is
// then too slow anywhere, and passing the lead on would only begin it anew.
func (c *Core) failsEverywhere() bool {
	return c.leading.count(func(p *progress) bool { return c.able(p) && p.traits.has(Failed) }) >= 2
}

func (l *leadership) count(passes func(*progress) bool) (count int) {
	for _, p := range l.followers {
		if passes(p) {
			count++
		}
	}
	return count
}

// judgeStorage ends the lead of a node whose storage fails the writes, if the others could commit without it. Any voter that
// can lead will do, willing or not. A leader that only cannot read old entries still votes and signs, so it needs just an heir.
func (c *Core) judgeStorage() {
	l, why := c.leading, c.storageFailure()
	other := func(name string) bool { return name != c.name && c.able(l.byName[name]) }
	switch {
	case c.failsEverywhere():
		return
	case why != "" && c.mayPass(toRecover) && quorum(l.roster, other):
		c.beginPassing(toRecover, c.able, why)
	case c.loadWait() > 0 && c.mayPass(toEscape) && slices.ContainsFunc(c.heirs(true), c.able):
		c.beginPassing(toEscape, c.able, "a follower waits for its reads")
	default:
		return
	}
	c.election.failedUntil = c.clock.now + slowMemory*c.timing.SlowSync
}
