package consensus

import "time"

// maxPendingSyncs bounds the owner's queue. Past it, changes gather into one later sync.
const maxPendingSyncs = 32

// disk is what the core knows of its own storage.
type disk struct {
	size    uint64 // this much of the log is synced
	stamped uint64 // this much is also covered by a stamp of this start, so it may be signed
	term    uint64 // as of that stamp
	bytes   uint64 // tail.appended as of the last sync

	pending []pendingSync
	dirty   bool       // a sync should start at the next Ready
	held    []Envelope // messages that must wait for that sync

	// A certificate alone is worth no sync at once: it can ride with the next entries.
	certificateWaits bool
	certificateDueAt time.Duration

	syncTook time.Duration // the last one
	syncedAt time.Duration // when it ended
	slowAt   time.Duration // when its last slow sync ended; 0 if none has
}

type pendingSync struct {
	sequence, term, size, bytes uint64
	stamped                     bool
	retired                     bool // it stores the proof that this node is retired
	held                        []Envelope
	startedAt                   time.Duration
	overtakenAt                 time.Duration // when commit passed it; 0 if it has not
}

// sendAfterSync queues a message that may leave only once the present term and vote are durable.
func (c *Core) sendAfterSync(to string, m *Message) {
	m.Term = c.term
	c.disk.held = append(c.disk.held, Envelope{to, m})
	c.disk.dirty = true
}

func (c *Core) flush() {
	d := &c.disk
	wanted := d.dirty || d.certificateWaits && c.clock.due(d.certificateDueAt)
	if wanted && len(d.pending) < maxPendingSyncs {
		c.startSync()
	}
}

// SyncRest starts the sync of all that still waits for one. It is for an owner that is stopping, and calls Ready no more.
func (c *Core) SyncRest() {
	if c.disk.dirty || c.disk.certificateWaits {
		c.startSync()
	}
}

func (c *Core) startSync() {
	d := &c.disk
	// Only a confirmed node stamps. Otherwise a wiped node that has half caught up would pass for
	// whole at its next start.
	stamped := c.standing.confirmed
	d.pending = append(d.pending, pendingSync{
		sequence: c.log.Flush(stamped, len(d.held) > 0, c.ownExtent()), term: c.term, size: c.log.Size(), bytes: c.tail.appended,
		stamped: stamped, retired: c.standing.key == nil, held: d.held, startedAt: c.clock.now,
	})
	d.dirty, d.certificateWaits, d.held = false, false, nil
}

// Synced reports that every sync through sequence is on disk, and that the platform counter has
// durably advanced to its stamp.
func (c *Core) Synced(now Now, sequence uint64) {
	c.clock.advance(now)
	d := &c.disk
	for len(d.pending) > 0 && d.pending[0].sequence <= sequence {
		done := d.pending[0]
		d.pending = d.pending[1:]
		d.size, d.bytes, d.syncedAt = done.size, done.bytes, c.clock.now
		if done.stamped {
			d.stamped, d.term = done.size, done.term
		}
		if done.stamped && !c.standing.stamped {
			c.firstStampSynced()
		}
		if d.syncTook = c.clock.since(done.startedAt); d.syncTook > c.timing.SlowSync {
			d.slowAt = c.clock.now
		}
		if done.retired {
			c.eraseKey()
		}
		if len(done.held) > 0 {
			c.effects.Send = append(c.effects.Send, done.held...)
			c.ballotsLeft()
		}
	}
}

// TryDisk starts a sync if there has been none of late, since a disk that hangs shows in nothing else.
func (c *Core) TryDisk(now Now) {
	c.clock.advance(now)
	if d := &c.disk; c.counts() && len(d.pending) == 0 && c.clock.since(d.syncedAt) >= 2*c.timing.Ping {
		d.dirty = true
	}
}

func (d *disk) truncated(size uint64) {
	d.size, d.stamped = min(d.size, size), min(d.stamped, size)
	for i := range d.pending {
		d.pending[i].size = min(d.pending[i].size, size)
	}
	d.dirty = true
}

// holdsMessages tells whether a vote, or a request for one, still waits for the disk.
func (d *disk) holdsMessages() bool {
	for i := range d.pending {
		if len(d.pending[i].held) > 0 {
			return true
		}
	}
	return len(d.held) > 0
}

// committed takes note of a new certificate, which the next sync will store.
func (d *disk) committed(size uint64, now, patience time.Duration) {
	if !d.certificateWaits {
		d.certificateWaits, d.certificateDueAt = true, now+patience
	}
	for i := range d.pending {
		if p := &d.pending[i]; p.size <= size && p.overtakenAt == 0 {
			p.overtakenAt = now
		}
	}
}

// trails returns for how long the others have been committing what this disk has yet to sync. When
// all disks stall together it is zero, and a change of leader would gain nothing.
func (d *disk) trails(now time.Duration) time.Duration {
	if len(d.pending) == 0 || d.pending[0].overtakenAt == 0 {
		return 0
	}
	return now - d.pending[0].overtakenAt
}

// waits returns the age of the oldest sync under way.
func (d *disk) waits(now time.Duration) time.Duration {
	if len(d.pending) == 0 {
		return 0
	}
	return now - d.pending[0].startedAt
}

// unfit tells whether this node would make a poor leader: its storage has lagged of late, or it lacks
// old entries, without which it cannot answer a resend.
func (c *Core) unfit() bool {
	return c.slowWithin(c.timing.ofPlacement().SlowMemory()) || c.storageLags() || c.record.Failed(c.clock.now) || !c.log.Whole()
}

// slowWithin tells whether a sync is overdue, or one has been within the given time.
func (c *Core) slowWithin(memory time.Duration) bool {
	d := &c.disk
	return d.waits(c.clock.now) > c.timing.SlowSync || d.slowAt > 0 && c.clock.since(d.slowAt) < memory
}
