package server

import (
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/hub"
)

// lanes has the turns for each kind of work that a call can ask for. They are apart so that a party's own bulk
// reads hold up neither its small reads nor its writes.
type lanes struct {
	rows    *turns         // small gets, which mostly take microseconds but may each wait for the disk
	bulk    *turns         // pages, large gets, and proofs, which may read and hash a bundle of old entries
	reviews [depths]*turns // refusals, and the earlier entries that writes have met
	notices *turns         // the directory and the status
}

func newLanes(threads int) lanes {
	quarter := max(1, threads/4)
	return lanes{
		rows: newTurns(2*threads, 3*threads), bulk: newTurns(quarter, quarter+1),
		reviews: [depths]*turns{newTurns(1, quarter+1), newTurns(1, quarter+1)}, notices: newTurns(1, 2),
	}
}

// bulkLine holds a connection's bulk calls behind the first. So a little room on the connection does not wake
// thousands, and a party's connections take turns.
type bulkLine struct {
	sync.Mutex
	roomAt time.Time // when the client last made room that a call had waited for
}

// takeBulkTurn waits until the client has read its earlier replies, and for a turn. Only the wait for the turn
// can end in "busy", since on a narrow link the other is the client's own pace.
func (c *session) takeBulkTurn() (turn, error) {
	since := time.Now()
	c.bulkLine.Lock()
	defer c.bulkLine.Unlock()
	for {
		if c.conn.Unsent() > hub.MaxUnreadBytes {
			if !c.conn.AwaitRoom(hub.MaxUnreadBytes) {
				return turn{}, net.ErrClosed
			}
			c.bulkLine.roomAt = time.Now()
		}
		if c.bulkLine.roomAt.After(since) {
			since = c.bulkLine.roomAt
		}
		if time.Since(since) > turnWait {
			return turn{}, errNoTurn
		}
		taken, err := c.lanes.bulk.take(c.ctx, c.party.Load().name, since.Add(turnWait))
		if err != nil || c.conn.Unsent() <= hub.MaxUnreadBytes {
			return taken, err
		}
		taken.end() // The calls ahead of it have used the room.
	}
}

func (c *session) takeNoticeTurn() (turn, error) {
	return c.lanes.notices.take(c.ctx, c.party.Load().name, time.Now().Add(turnWait))
}
