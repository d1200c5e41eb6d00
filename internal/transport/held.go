package transport

// growthStep is the least that OnGrowth's function is told of, so that small frames seldom call it.
const growthStep = 4 << 10

// OnGrowth has note called with the bytes of the frames that the connection queues, and of the large ones
// that it begins to read. Call it before any other use. note must not wait.
func (c *Conn) OnGrowth(note func(bytes int)) { c.noteGrowth = note }

// Held returns the bytes that wait to be written, and those of a large frame that has partly arrived.
func (c *Conn) Held() int { return c.Unsent() + int(c.arriving.Load()) }

func (c *Conn) beginFrame(size int64) {
	c.frame, c.have = make([]byte, size), 0
	if size >= growthStep && c.noteGrowth != nil {
		c.arriving.Store(size)
		c.noteGrowth(int(size))
	}
}

// queued counts a frame that waits to be written. The caller holds the lock.
func (c *Conn) queued(bytes int) {
	c.unsent += bytes
	if c.unnoted += bytes; c.unnoted >= growthStep && c.noteGrowth != nil {
		c.noteGrowth(c.unnoted)
		c.unnoted = 0
	}
}
