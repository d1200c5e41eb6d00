package server

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// pickTime ends a Pick on a cold disk, so that other bulk calls get their turn.
const pickTime = 20 * time.Millisecond

// pick leaves out the entries that are in the bucket, or cannot be read. A Receipt gets those, or says why not.
func (c *session) pick(call protocol.Pick) (protocol.Body, error) {
	committed, err := c.catchUp(0)
	if err != nil {
		return nil, err
	}
	turn, err := c.takeBulkTurn()
	if err != nil {
		return nil, err
	}
	defer turn.end()
	l, room, began := c.Pipeline.Ledger.WaitingBy(turn.aside), protocol.MaxEntriesBytes, time.Now()
	reply := &protocol.PickReply{Picked: make([]protocol.Picked, len(call.Positions)), Certificate: committed.Certificate}
	for i, position := range call.Positions {
		if room <= 0 || time.Since(began) > pickTime {
			break
		} else if position >= committed.Size || l.IsRemote(position) {
			continue
		}
		if stored, path, err := l.Prove(position, committed.Size); err == nil {
			reply.Picked[i], room = protocol.Picked{Entry: stored, Path: path}, room-len(stored)
		}
	}
	return reply, nil
}
