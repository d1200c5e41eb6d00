package server

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/hub"
	"tidewater.example/tidewater/internal/pipeline"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// A page of entries is read in about a millisecond at this size, so other bulk calls soon get their turn.
const entriesPageBytes = 1 << 20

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
	if committed := s.Pipeline.AwaitCommit(minSize, sessionWait); committed != nil {
		return committed, nil
	}
	return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has a certificate for fewer than %d entries, which this session has seen", s.Name, max(2, minSize))
}

// takeBulkTurn waits until the client has read its earlier replies, and for a turn, which the result ends.
func (c *session) takeBulkTurn() (end func()) {
	c.conn.AwaitRoom(hub.MaxUnreadBytes)
	c.bulk <- struct{}{}
	return func() { <-c.bulk }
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

func (s *Server) receipt(call *protocol.Receipt) (protocol.Body, error) {
	inclusion, err := s.include(call)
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
	return s.Pipeline.Prove(committed, call.Position)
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
	case call.OldSize == 0 || call.OldSize > newSize:
		return nil, protocol.Failf(protocol.CodeInvalid, "the old size must be from 1 to the new size, %d", newSize)
	}
	proof, err := merkle.ProveConsistency(s.Pipeline.Ledger, call.OldSize, newSize)
	return protocol.JSON(protocol.ConsistencyReply{Proof: proof, Certificate: committed.Certificate}), err
}

func (c *session) entries(call protocol.Entries) (protocol.Body, error) {
	c.Pipeline.AwaitCommit(call.From+1, call.Wait)
	committed, err := c.catchUp(0)
	if err != nil {
		return nil, err
	}
	reply := &protocol.EntriesReply{Next: call.From, Certificate: committed.Certificate}
	if call.From >= committed.Size {
		return reply, nil
	}
	defer c.takeBulkTurn()()
	span := uint64(call.Limit)
	if call.Member != "" {
		span = protocol.MaxEntries
	}
	end := min(committed.Size, call.From+span)
	entries, err := c.Pipeline.Ledger.Read(call.From, end, entriesPageBytes)
	if err != nil {
		return nil, err
	}
	entries = entries[:min(uint64(len(entries)), end-call.From)] // the ledger reads whole units
	if call.Member != "" {
		return reply, c.filter(reply, entries, call)
	}
	reply.Entries, reply.Next = entries, call.From+uint64(len(entries))
	reply.Proof, err = merkle.ProveRange(c.Pipeline.Ledger, call.From, reply.Next, committed.Size)
	return reply, err
}

// filter moves the reply past entries, and adds those that concern the call's member.
func (s *Server) filter(reply *protocol.EntriesReply, entries [][]byte, call protocol.Entries) error {
	view := s.Pipeline.State.View()
	defer view.Release()
	for _, stored := range entries {
		if len(reply.Entries) == call.Limit {
			break
		}
		position := reply.Next
		reply.Next++
		if entry.KindOf(stored) != entry.KindWrite {
			continue
		}
		header, body, err := entry.ParseHeader(stored)
		if err != nil {
			return err
		}
		w, err := entry.ParseWrite(body)
		concerns := header.Member == call.Member
		if err == nil && !concerns && w.Op < entry.FirstGovernanceOp {
			concerns, err = trade.Concerns(call.Member, w, view.Get)
		}
		if err != nil {
			return err
		}
		if concerns {
			reply.Entries, reply.Positions = append(reply.Entries, stored), append(reply.Positions, position)
		}
	}
	return nil
}
