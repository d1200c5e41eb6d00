package server

import (
	"net"
	"sync"

	"tidewater.example/tidewater/internal/node/hub"
)

// bulkSlots bounds how many calls scan or read old entries at once, so that they cannot starve commits.
// A party's calls first wait in a line of their own, so however many it sends, few are ahead of another's.
type bulkSlots struct {
	all     chan struct{}
	parties sync.Map // of name to a channel like all
}

// takeBulkSlot waits until the client has read its earlier replies, and for a slot. Until it releases
// that, the caller may wait for nothing but the disk. It fails if the client goes meanwhile.
func (c *session) takeBulkSlot() (release func(), err error) {
	line, _ := c.bulk.parties.LoadOrStore(c.party, make(chan struct{}, cap(c.bulk.all)))
	own := line.(chan struct{})
	for {
		if !c.conn.AwaitRoom(hub.MaxUnreadBytes) {
			return nil, net.ErrClosed
		}
		select {
		case own <- struct{}{}:
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
		if c.conn.Unsent() <= hub.MaxUnreadBytes {
			break
		}
		<-own // The calls ahead of it in the line have used the room.
	}
	c.bulk.all <- struct{}{}
	return func() {
		<-c.bulk.all
		<-own
	}, nil
}
