package server

import (
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
)

// exactSize is the size of the one state that may answer a read, or 0 if the newest does.
type exactSize uint64

// unwrap takes a read out of an At call, so that it meets the same rights and limits as any other.
func unwrap(frame protocol.Frame) (protocol.Frame, exactSize, error) {
	if frame.Kind != protocol.KindAt {
		return frame, 0, nil
	}
	at, err := protocol.ParseAt(frame.Body)
	return protocol.Frame{Kind: at.Kind, Call: frame.Call, Body: at.Call}, exactSize(at.Size), err
}

// over returns what a read must wait for, given what its call asks.
func (e exactSize) over(asked protocol.Freshness) protocol.Freshness {
	if e == 0 {
		return asked
	}
	return protocol.Freshness{MinSize: uint64(e)}
}

// viewOf needs a node that has caught up with the size.
func (s *Server) viewOf(exact exactSize) (state.View, error) {
	if exact == 0 {
		return s.Pipeline.State.View(), nil
	}
	view, recent := s.Pipeline.State.ViewAt(uint64(exact))
	if !recent {
		return view, protocol.Failf(protocol.CodeUnavailable, "node %s keeps no state of exactly %d entries", s.Name, exact)
	}
	return view, nil
}
