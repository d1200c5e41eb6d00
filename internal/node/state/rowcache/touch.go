package rowcache

import "runtime"

// A miss of the processor's caches takes some 300 ns, and 12 if the processor waits for many together. It does that only in
// a loop with no branch that it may guess wrong. So each step on the way to some rows has a loop of its own.

// touchRows is how many rows touch takes.
const touchRows = 64

// touch brings the rows with some hashes from memory and, if it is given their changes, the room that those will take. It returns a
// bit for each row that the cache seems to have. It takes no lock, so that may be wrong either way.
//
//go:norace
func (c *Cache) touch(hashes []hash, changes []Change) (present uint64) {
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
	var spans [2 * touchRows][]byte
	wanted := spans[:0]
	for i, h := range hashes {
		p, size := pages[i], 0
		if at := p.candidate(h, 0); at >= 0 {
			start := p.start(at)
			present, size = present|1<<i, p.start(at+1)-start
			wanted = append(wanted, p.span(start, size))
		}
		if changes != nil && changes[i].Value != nil {
			if needed := recordBytes(changes[i].Key, changes[i].Value); needed-growthBytes > size {
				wanted = append(wanted, p.span(p.start(min(int(p.count), maxRecords)), needed))
			}
		}
	}
	for _, b := range wanted { // These four are all the lines of up to 190 bytes.
		sum += b[0] + b[len(b)/3] + b[2*len(b)/3] + b[len(b)-1]
	}
	runtime.KeepAlive(sum)
	runtime.KeepAlive(c)
	return present
}

// span returns some bytes of the page, and at least one, whatever the numbers are.
func (p page) span(start, size int) []byte {
	start = min(start, dataBytes-1)
	return p.data[start:min(start+max(size, 1), dataBytes)]
}
