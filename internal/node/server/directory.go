package server

import "tidewater.example/tidewater/internal/protocol"

func (c *session) directory(frame protocol.Frame) error {
	var call protocol.DirectoryCall
	paged := len(frame.Body) > 0
	if paged {
		var err error
		if call, err = protocol.ParseDirectoryCall(frame.Body); err != nil {
			return err
		}
	}
	return c.answer(frame.Call, func() (protocol.Body, error) {
		turn, err := c.takeNoticeTurn()
		if err != nil {
			return nil, err
		}
		defer turn.end()
		proof, err := c.proveDirectory()
		if err != nil {
			return nil, err
		}
		if paged {
			proof, _ = proof.Page(call.Held)
		}
		return protocol.JSON(proof), nil
	})
}

// proveDirectory needs no confirmed node: the reply proves itself, and a client keeps the newest.
func (s *Server) proveDirectory() (*protocol.DirectoryReply, error) {
	proof := s.Directory()
	if committed := s.Pipeline.Committed(); committed.Certificate != nil && (proof == nil || proof.Root.Position < committed.Size) {
		if own, err := s.Pipeline.ProveDirectory(committed); err == nil {
			proof = own
		}
	}
	if proof == nil {
		return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has no certificate yet", s.Name)
	}
	return proof, nil
}
