package server

import "tidewater.example/tidewater/internal/protocol"

// directory needs no confirmed node: the reply proves itself, and a client keeps the newest.
func (s *Server) directory() (protocol.Body, error) {
	proof := s.Directory()
	if committed := s.Pipeline.Committed(); committed.Certificate != nil && (proof == nil || proof.Root.Position < committed.Size) {
		if own, err := s.Pipeline.ProveDirectory(committed); err == nil {
			proof = own
		}
	}
	if proof == nil {
		return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has no certificate yet", s.Name)
	}
	return protocol.JSON(proof), nil
}
