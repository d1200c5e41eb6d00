package server

import (
	"fmt"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

func (c *session) entries(call protocol.Entries) (protocol.Body, error) {
	reply, err := c.page(protocol.Events{Entries: call, MaxBytes: protocol.MaxEntriesBytes})
	return &reply.EntriesReply, err
}

func (c *session) events(call protocol.Events) (protocol.Body, error) {
	reply, err := c.page(call)
	return &reply, err
}

// page reads the committed entries that a call selects.
func (c *session) page(call protocol.Events) (reply protocol.EventsReply, err error) {
	c.Pipeline.AwaitCommit(call.From+1, call.Wait)
	committed, err := c.catchUp(0)
	if err != nil {
		return reply, err
	}
	if reply.Next, reply.Certificate = call.From, committed.Certificate; call.From >= committed.Size {
		return reply, nil
	}
	release, err := c.takeBulkSlot()
	if err != nil {
		return reply, err
	}
	defer release()
	span, bytes := uint64(call.Limit), call.MaxBytes
	if call.Member != "" {
		span, bytes = protocol.MaxEntries, protocol.MaxEntriesBytes
	}
	end := min(committed.Size, call.From+span)
	entries, err := c.Pipeline.Ledger.Read(call.From, end, bytes)
	if err != nil {
		return reply, err
	}
	err = c.fill(&reply, entries[:min(uint64(len(entries)), end-call.From)], call) // the ledger reads whole units
	if err == nil && call.Member == "" {
		reply.Proof, err = merkle.ProveRange(c.Pipeline.Ledger, call.From, reply.Next, committed.Size)
	}
	return reply, err
}

// fill moves the reply past entries until it is full, and adds those that the call selects.
func (s *Server) fill(reply *protocol.EventsReply, entries [][]byte, call protocol.Events) (err error) {
	view := s.Pipeline.State.View()
	defer view.Release()
	names := namesOf(view.Roster(), call.Member)
	var key uint32
	for room := call.MaxBytes; len(entries) > 0 && len(reply.Entries) < call.Limit && room > 0; entries = entries[1:] {
		stored, position := entries[0], reply.Next
		if position == call.From || entry.UnitLength(stored) > 0 {
			if key, err = s.keyOf(position, stored); err != nil {
				return err
			}
		}
		if reply.Next++; call.Member != "" {
			if selected, err := concerns(view, names, stored); err != nil {
				return err
			} else if !selected {
				continue
			}
			reply.Positions = append(reply.Positions, position)
		}
		reply.Entries, reply.Keys, room = append(reply.Entries, stored), append(reply.Keys, key), room-len(stored)
	}
	return nil
}

// namesOf returns the names in which a member acts: its own, and those of the members that it has succeeded.
func namesOf(roster *governance.Roster, member string) []string {
	if roster == nil || member == "" {
		return nil
	}
	return append(roster.Predecessors(member), member)
}

// concerns tells whether an entry belongs in the feed of the member that has these names.
func concerns(view state.View, names []string, stored []byte) (bool, error) {
	if entry.KindOf(stored) != entry.KindWrite {
		return false, nil
	}
	header, body, err := entry.ParseHeader(stored)
	if err != nil || slices.Contains(names, header.Member) {
		return err == nil, err
	}
	w, err := entry.ParseWrite(body)
	if err != nil || w.Op >= entry.FirstGovernanceOp {
		return false, err
	}
	for _, name := range names {
		if concerned, err := trade.Concerns(name, w, view.Get); concerned || err != nil {
			return concerned, err
		}
	}
	return false, nil
}

// keyOf returns the number of the key that signed the entry at a position, or 0 if it is no write.
// Only the first entry of a request names the key, so it looks back for that.
func (s *Server) keyOf(position uint64, stored []byte) (uint32, error) {
	if entry.KindOf(stored) != entry.KindWrite {
		return 0, nil
	}
	const step = 32
	for entries, end := [][]byte{stored}, position; len(entries) > 0; {
		for _, e := range slices.Backward(entries) {
			if header, _, err := entry.ParseHeader(e); err != nil || header.Sealed {
				return header.Seal.Key, err
			}
		}
		from := end - min(end, step)
		read, err := s.Pipeline.Ledger.Read(from, end, math.MaxInt)
		if err != nil || uint64(len(read)) < end-from {
			// A hole ends where a request begins, so a shorter step may still find it.
			from = end - 1
			if read, err = s.Pipeline.Ledger.Read(from, end, math.MaxInt); err != nil {
				return 0, err
			}
		}
		entries, end = read[:end-from], from
	}
	return 0, fmt.Errorf("the write at position %d belongs to no request", position)
}
