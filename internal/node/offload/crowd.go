package offload

import "time"

const (
	// A job gets on well if it takes at most briskTime, and a second more for each briskBytes of its pack.
	briskTime  = 5 * time.Second
	briskBytes = 512 << 10
)

// crowd decides how many jobs of one kind run at once. Many hide a far bucket's round trips, but on a narrow line they would
// all be too slow together. So one runs at first, each that gets on well admits another, and any other halves their number.
type crowd struct{ running, extra int }

func (c *crowd) admit() bool {
	if c.running > c.extra {
		return false
	}
	c.running++
	return true
}

func (c *crowd) end(packBytes int64, took time.Duration, succeeded bool) {
	if c.running--; succeeded && took <= briskTime+time.Duration(packBytes/briskBytes)*time.Second {
		c.extra = min(c.extra+1, workers-1)
	} else {
		c.extra /= 2
	}
}
