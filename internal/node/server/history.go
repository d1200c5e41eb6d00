package server

import (
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

func (s *Server) confirmed() error {
	if !s.Pipeline.Standing().Confirmed {
		return protocol.Failf(protocol.CodeUnavailable, "node %s has just started, and has not yet confirmed that its disk is current", s.Name)
	}
	return nil
}

// catchUp returns a commit point that may answer a session which has seen minSize entries.
func (s *Server) catchUp(minSize uint64) (*pipeline.Committed, error) {
	if err := s.confirmed(); err != nil {
		return nil, err
	}
	if s.Pipeline.Committed().Size < minSize {
		s.Pipeline.Hurry()
	}
	if committed := s.Pipeline.AwaitCommit(minSize, sessionWait); committed != nil {
		return committed, nil
	}
	return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has a certificate for fewer than %d entries, which this session has seen", s.Name, max(2, minSize))
}

// reach is catchUp for a call that cites the first size entries. "Not found" is an answer about the
// present, so a commit point that lacks them is returned only as a linearizable read.
func (s *Server) reach(size, minSize uint64) (*pipeline.Committed, error) {
	committed, err := s.catchUp(minSize)
	if err != nil || committed.Size >= size {
		return committed, err
	}
	if err := s.barrier(); err != nil {
		return nil, err
	}
	return s.catchUp(minSize)
}

func (c *session) receipt(call *protocol.Receipt) (protocol.Body, error) {
	inclusion, err := c.include(call)
	if err == nil {
		err = c.confineReceipt(call, inclusion.Entry)
	}
	return protocol.JSON(inclusion), err
}

func (s *Server) include(call *protocol.Receipt) (protocol.Inclusion, error) {
	committed, err := s.reach(max(call.Position, call.Position+1), call.MinSize) // the sum may overflow
	if err != nil {
		return protocol.Inclusion{}, err
	}
	if call.Position >= committed.Size {
		return protocol.Inclusion{}, protocol.Failf(protocol.CodeNotFound, "position %d is not committed; the last is %d", call.Position, committed.Size-1)
	}
	inclusion, err := s.Pipeline.Prove(committed, call.Position)
	if err == nil && call.Key {
		inclusion.Key, err = s.keyOf(call.Position, inclusion.Entry)
	}
	return inclusion, err
}

func (s *Server) consistency(call *protocol.Consistency) (protocol.Body, error) {
	committed, err := s.reach(max(call.OldSize, call.NewSize), call.MinSize)
	if err != nil {
		return nil, err
	}
	newSize := call.NewSize
	if newSize == 0 {
		newSize = committed.Size
	}
	switch {
	case max(call.OldSize, newSize) > committed.Size:
		return nil, protocol.Failf(protocol.CodeNotFound, "node %s has committed only %d entries", s.Name, committed.Size)
	case call.OldSize > newSize:
		return nil, protocol.Failf(protocol.CodeInvalid, "the old size must be at most the new size, %d", newSize)
	}
	proof, err := merkle.ProveConsistency(s.Pipeline.Ledger, call.OldSize, newSize)
	return protocol.JSON(protocol.ConsistencyReply{Proof: proof, Certificate: committed.Certificate}), err
}
