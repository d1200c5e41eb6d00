package state

import "time"

// A client compares two nodes' answers at one size, so a node must be able to answer from a state that it has just
// left behind. That costs no work, since the log of versions holds the value that each change has replaced.

// recentFor is how long a committed state stays within reach once the next has come, in ledger time. That time
// can stand still while writes commit, so logShape.recentBytes bounds the memory.
const recentFor = 2 * time.Second

// isRecent needs a batch that is not the newest.
func (m *Machine) isRecent(b *batch) bool {
	newest := m.committed.Load()
	return newest.time < b.next.Load().time.Add(recentFor) && newest.bytes-b.bytes <= m.log.recentBytes
}

// ViewAt is View for the state after exactly size entries. It reports false if that state is not committed yet, is no
// longer recent, or does not end with a root entry.
func (m *Machine) ViewAt(size uint64) (View, bool) {
	m.trailer.dropping.RLock()
	defer m.trailer.dropping.RUnlock()
	b := m.committed.Load()
	for b != nil && b.size > size {
		b = b.previous
	}
	if b == nil || b.size != size {
		return View{}, false
	}
	b.views.Add(1)
	return View{m, b}, true
}
