package state

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
)

// batch is a committed root entry, and stands for the log's versions since the one before. Batches form
// a list, whose old end the trailer drops once the store has it and no view needs it.
type batch struct {
	point
	next     atomic.Pointer[batch]
	previous *batch // nil at the old end; guarded by trailer.dropping once the batch is committed
	views    atomic.Int32
}

// finishUnit records the tip as a place to which the machine can roll back.
func (m *Machine) finishUnit() {
	m.tip.end = m.log.end
	m.points = append(m.points, m.tip)
	if m.tipRoster.Load() != m.tip.roster {
		m.tipRoster.Store(m.tip.roster)
	}
}

// pointsThrough returns how many uncommitted units lie within size, which must end one or be the commit.
func (m *Machine) pointsThrough(size uint64) int {
	i, found := slices.BinarySearchFunc(m.points, size, func(p point, size uint64) int { return cmp.Compare(p.size, size) })
	if found {
		return i + 1
	}
	if commit := m.committed.Load().size; size != commit {
		panic(fmt.Sprintf("size %d is no unit boundary between the commit, %d, and the tip, %d", size, commit, m.tip.size))
	}
	return 0
}

// Rollback undoes all entries from position size on. That must be a unit boundary at or above the commit.
func (m *Machine) Rollback(size uint64) {
	m.points = m.points[:m.pointsThrough(size)]
	m.tip = m.committed.Load().point
	if len(m.points) > 0 {
		m.tip = m.points[len(m.points)-1]
	}
	m.concerns.cut(size)
	m.digest.rewind(m.tip.end)
	m.log.rewind(m.tip.end)
	m.tipRoster.Store(m.tip.roster)
}

// Commit shows the first size entries to views. They must end with a root entry or a recovery order, or be
// the genesis alone. A size that is committed already is ignored.
func (m *Machine) Commit(size uint64) {
	last := m.committed.Load()
	if size <= last.size {
		return
	}
	through := m.pointsThrough(size)
	if m.points[through-1].sum == nil {
		panic(fmt.Sprintf("commit at size %d, which does not end with a root entry", size))
	}
	for i := range through {
		p := &m.points[i]
		if p.sum == nil {
			continue
		}
		b := &batch{point: *p, previous: last}
		last.next.Store(b)
		last = b
	}
	m.points = slices.Delete(m.points, 0, through)
	m.concerns.commit(size)
	m.committed.Store(last)
}

// Durable lets the store advance to size, which must be committed, and synced in the ledger.
func (m *Machine) Durable(size uint64) {
	if commit := m.committed.Load().size; size > commit {
		panic(fmt.Sprintf("durable size %d is above the commit, %d", size, commit))
	}
	m.trailer.allow(size)
	m.log.trim(m.trailer.oldest.Load().end, m.trailer.stored.Load().end)
}

// Advance commits the tip, which must be a root entry, and takes it for durable. It waits while the
// store lags, so that whoever replays a whole ledger does it in bounded memory.
func (m *Machine) Advance() error {
	m.Commit(m.tip.size)
	m.Durable(m.tip.size)
	return m.Throttle()
}

// Throttle waits while much that is durable is not yet in the store. It is for replay, which has
// no client to keep waiting.
func (m *Machine) Throttle() error {
	t := &m.trailer
	for !m.inline && t.waitingBytes() > maxReplayBacklog && m.failure.err() == nil {
		select {
		case <-t.advanced:
		case <-m.failure.done:
		}
	}
	return m.failure.err()
}
