package join

import (
	"context"
	"slices"
	"sync"
	"time"
)

// farBy is how much longer than twice the nearest a source must take to answer a dial, which is three round
// trips, to count as being in another region.
const farBy = 60 * time.Millisecond

func isFarther(dial, than time.Duration) bool { return dial > 2*than+farBy }

// A source that sends a byte now and then is never silent, and could keep a job for ever. So a job has firstPatience at first. A source
// that overruns it loses the job, and counts as further than all that have not. It gets twice the time from then on, since its link may be narrow.
const firstPatience = 2 * time.Minute

// distances is the least time that a dial to each node has taken, and which nodes have overrun a job. A node that mends its
// stores keeps no links, so that is all it knows of the map.
type distances struct {
	mutex    sync.Mutex
	least    map[string]time.Duration
	overruns map[string]int
}

func (d *distances) overrunsOf(name string) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.overruns[name]
}

// limit hangs up on a source once its time for a job is over, unless stop has been called.
func (d *distances) limit(l *link) (stop func() bool) {
	before := d.overrunsOf(l.name)
	return time.AfterFunc(firstPatience<<before, func() {
		defer l.hangUp()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.overruns == nil {
			d.overruns = map[string]int{}
		}
		d.overruns[l.name] = max(d.overruns[l.name], before+1) // once for all of its connections
	}).Stop
}

func (d *distances) note(name string, dial time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.least == nil {
		d.least = map[string]time.Duration{}
	}
	if least, known := d.least[name]; !known || dial < least {
		d.least[name] = dial
	}
}

// anyNearer tells whether one of some nodes is known to be much nearer than another.
func (d *distances) anyNearer(names []string, than string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(names, func(name string) bool {
		if d.overruns[name] != d.overruns[than] {
			return d.overruns[name] < d.overruns[than]
		}
		dial, known := d.least[name]
		return known && isFarther(d.least[than], dial)
	})
}

// nearFirst moves those that are known to be far to the end, and otherwise keeps the order.
func (d *distances) nearFirst(names []string) []string {
	var near, far []string
	for _, name := range names {
		if d.anyNearer(names, name) {
			far = append(far, name)
		} else {
			near = append(near, name)
		}
	}
	return append(near, far...)
}

// dial opens a link, which lasts until ctx ends. The dial itself also ends with dialling.
func (n *Node) dial(ctx, dialling context.Context, name string) (*link, error) {
	if name == ownDisk {
		return n.dialOwnDisk(ctx), nil
	}
	began := time.Now()
	conn, err := n.Peers.Dial(dialling, name)
	if err != nil {
		return nil, err
	}
	n.distances.note(name, time.Since(began))
	return newLink(ctx, name, conn), nil
}

// crew is the sources that are at work in one pass, once for each of their connections.
type crew struct {
	*distances
	mutex   sync.Mutex
	working []string
}

func (c *crew) enter(name string) (leave func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.working = append(c.working, name)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		i := slices.Index(c.working, name)
		c.working = slices.Delete(c.working, i, i+1)
	}
}

// spares tells whether a source should stand by, since a much nearer one is at work.
func (c *crew) spares(name string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.anyNearer(c.working, name)
}
