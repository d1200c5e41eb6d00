package state

import (
	"strings"
	"sync"
)

const (
	// recollectionBytes is about 60,000 bills. A recollection holds up to twice this.
	recollectionBytes = 8 << 20
	recalledOverhead  = 100
)

// recollection keeps what was read of late about bills. It is all of committed entries, so it never goes out of date.
type recollection struct {
	mu           sync.Mutex
	newer, older map[string]recalled
	bytes        int // put into newer
}

func (c *recollection) get(bill string) recalled {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found, ok := c.newer[bill]; ok {
		return found
	}
	return c.older[bill]
}

// put forgets an error, which may not last.
func (c *recollection) put(bill string, found recalled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || c.bytes > recollectionBytes {
		c.newer, c.older, c.bytes = map[string]recalled{}, c.newer, 0
	}
	c.newer[strings.Clone(bill)] = recalled{end: found.end, credits: found.credits, lock: found.lock}
	c.bytes += recalledOverhead + len(bill) + len(found.lock.credit) + len(found.lock.drawing)
	for _, credit := range found.credits {
		c.bytes += recalledOverhead + len(credit)
	}
}
