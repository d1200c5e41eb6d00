package state

import (
	"sync"

	"tidewater.example/tidewater/rules"
)

// keptConcerns is a few seconds of entries at the top rate, and takes 8 MB.
const keptConcerns = 1 << 20

// concerns remembers in whose feeds the latest entries belong. The rules have that at hand, where the feeds' index
// would have to read and parse each entry again.
type concerns struct {
	pending []rules.MemberSet // from the commit on; those that it lacks at the end are empty

	mutex      sync.Mutex
	start, end uint64            // the size at which the machine was opened, and the commit
	ring       []rules.MemberSet // by the distance from start, modulo kept
	kept       uint64
}

// cut makes pending end at a size.
func (c *concerns) cut(size uint64) {
	for uint64(len(c.pending)) < size-c.end {
		c.pending = append(c.pending, 0)
	}
	c.pending = c.pending[:size-c.end]
}

func (c *concerns) note(position uint64, members rules.MemberSet) {
	c.cut(position)
	c.pending = append(c.pending, members)
}

func (c *concerns) commit(size uint64) {
	c.cut(max(size, c.end+uint64(len(c.pending))))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := size - c.end
	for rest := c.pending[:count]; len(rest) > 0; {
		at := (c.end - c.start) % c.kept
		some := rest[:min(uint64(len(rest)), c.kept-at)]
		if copy(c.ring[at:], some) == 0 { // It grows during its first round.
			c.ring = append(c.ring, some...)
		}
		c.end, rest = c.end+uint64(len(some)), rest[len(some):]
	}
	c.pending = c.pending[:copy(c.pending, c.pending[count:])]
}

// Concerned fills a slice with the members in whose feeds the entries from a position on belong. It reports false unless
// this machine has applied and committed them all of late. Any goroutine may call it, and a commit waits meanwhile.
func (m *Machine) Concerned(first uint64, into []rules.MemberSet) bool {
	c := &m.concerns
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first < c.end-uint64(len(c.ring)) || first+uint64(len(into)) > c.end {
		return false
	}
	copy(into[copy(into, c.ring[(first-c.start)%c.kept:]):], c.ring)
	return true
}
