package server

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

func (c *session) status() (protocol.Body, error) {
	turn, err := c.takeNoticeTurn()
	if err != nil {
		return nil, err
	}
	// The status waits for the replica. If that is stuck the turn ends without it, so that later calls can say so.
	end := sync.OnceFunc(turn.end)
	defer time.AfterFunc(turnWait/2, end).Stop()
	defer end()
	return protocol.JSON(c.Status()), nil
}
