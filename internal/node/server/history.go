package server

import (
	"time"

	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// sessionWait is how long a node that is behind a session waits to catch up.
const sessionWait = 250 * time.Millisecond

func (s *Server) confirmed() error {
	if !s.Pipeline.Standing().Confirmed {
		return protocol.Failf(protocol.CodeUnavailable, "node %s has just started, and has not yet confirmed that its disk is current", s.Name)
	}
	return nil
}

// catchUp returns a commit point that may answer a session which has seen minSize entries.
func (c *session) catchUp(minSize uint64) (*pipeline.Committed, error) {
	return c.catchUpBy(minSize, time.Now().Add(sessionWait))
}

func (c *session) catchUpBy(minSize uint64, deadline time.Time) (*pipeline.Committed, error) {
	if err := c.confirmed(); err != nil {
		return nil, err
	}
	if c.Pipeline.Committed().Size < minSize {
		c.Pipeline.Hurry()
	}
	if committed := c.commits.await(c.ctx, minSize, deadline); committed != nil {
		return committed, nil
	}
	return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has a certificate for fewer than %d entries, which this session has seen", c.Name, max(2, minSize))
}

// reach is catchUp for a call that cites the first size entries. "Not found" is an answer about the
// present, so a commit point that lacks them is returned only as a linearizable read.
func (c *session) reach(size, minSize uint64) (*pipeline.Committed, error) {
	committed, err := c.catchUp(minSize)
	if err != nil || committed.Size >= size {
		return committed, err
	}
	if err := c.barrier(); err != nil {
		return nil, err
	}
	return c.catchUp(minSize)
}

func (c *session) receipt(call *protocol.Receipt) (protocol.Body, error) {
	committed, err := c.reach(max(call.Position, call.Position+1), call.MinSize) // the sum may overflow
	if err != nil {
		return nil, err
	}
	if call.Position >= committed.Size {
		return nil, protocol.Failf(protocol.CodeNotFound, "position %d is not committed; the last is %d", call.Position, committed.Size-1)
	}
	turn, err := c.takeBulkTurn()
	if err != nil {
		return nil, err
	}
	defer turn.end()
	l := c.Pipeline.Ledger.WaitingBy(turn.aside)
	inclusion, err := committed.Prove(l, call.Position)
	if lost, found := c.lossAfter(call.Position); err != nil && found && lost.First <= call.Position {
		return nil, protocol.AcceptedLoss(lost, lost.End)
	}
	if err == nil && call.Key {
		inclusion.Key, err = c.keyOf(l, call.Position, inclusion.Entry)
	}
	if err == nil {
		err = c.confineReceipt(l, call, inclusion.Entry)
	}
	return protocol.JSON(inclusion), err
}

func (c *session) consistency(call *protocol.Consistency) (protocol.Body, error) {
	committed, err := c.reach(max(call.OldSize, call.NewSize), call.MinSize)
	if err != nil {
		return nil, err
	}
	newSize := call.NewSize
	if newSize == 0 {
		newSize = committed.Size
	}
	switch {
	case max(call.OldSize, newSize) > committed.Size:
		return nil, protocol.Failf(protocol.CodeNotFound, "node %s has committed only %d entries", c.Name, committed.Size)
	case call.OldSize > newSize:
		return nil, protocol.Failf(protocol.CodeInvalid, "the old size must be at most the new size, %d", newSize)
	}
	turn, err := c.takeBulkTurn()
	if err != nil {
		return nil, err
	}
	defer turn.end()
	proof, err := merkle.ProveConsistency(c.Pipeline.Ledger.WaitingBy(turn.aside), call.OldSize, newSize)
	return protocol.JSON(protocol.ConsistencyReply{Proof: proof, Certificate: committed.Certificate}), err
}
