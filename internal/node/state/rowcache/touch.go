package rowcache

import "runtime"

// A miss of the processor's caches takes some 300 ns, and 12 if the processor waits for many together. It does that only in
// a loop with no branch that it may guess wrong. So each step on the way to some rows has a loop of its own.

// touchRows is how many rows touch takes.
const touchRows = 64

const lineBytes = 64

// touch brings the rows with some hashes from memory, or the room that they would go into if that is wanted. It returns a bit for each that the
// cache seems to have. It takes no lock, so that may be wrong either way.
//
//go:norace
func (c *Cache) touch(hashes []hash, room bool) (present uint64) {
	for _, h := range hashes {
		c.shards[c.shardOf(h)].claim = 0
	}
	var pages [touchRows]page
	for i, h := range hashes {
		pages[i] = c.pageOf(&c.shards[c.shardOf(h)], h)
	}
	var sum byte
	for _, p := range pages[:len(hashes)] {
		sum += p.count + byte(p.marks[0]) // Few pages have so many records that they reach the third line.
	}
	var starts [touchRows][]byte
	wanted := starts[:0]
	for i, h := range hashes {
		p := pages[i]
		at := p.candidate(h, 0)
		if at >= 0 {
			present |= 1 << i
		} else if at = min(int(p.count), maxRecords); !room {
			continue
		}
		wanted = append(wanted, p.data[min(p.start(at), dataBytes-2*lineBytes):])
	}
	for _, b := range wanted {
		sum += b[0] + b[lineBytes] + b[2*lineBytes-1]
	}
	runtime.KeepAlive(sum)
	runtime.KeepAlive(c)
	return present
}
