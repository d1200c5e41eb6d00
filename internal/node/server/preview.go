package server

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// Previewed sends what a distant client needs to finish a certificate with its own neighbours. It
// reads the uncommitted tree, which only the ordered goroutine may.
func (f *flight) Previewed(partial *entry.Certificate) {
	prover := f.server.prover(partial.Size)
	for i, t := range f.tickets {
		call, verdict := &t.Request, &f.Verdicts[i]
		c := call.session
		if verdict.Unit == nil || !c.previews.Load() {
			continue
		}
		reply, err := f.proveSaved(call, verdict, prover)
		if err != nil {
			continue // the answer will say so
		}
		if c.partial != partial {
			c.partial = partial
			c.send(protocol.KindPartial, 0, partial)
		}
		c.sendProofs(protocol.KindPreview, call.number, reply)
	}
}

func (s *Server) signature(size protocol.AskSignature) (protocol.Body, error) {
	if signature := s.Pipeline.AwaitSignature(uint64(size)); signature != nil {
		return protocol.Raw(signature[:]), nil
	}
	return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has signed no uncommitted checkpoint of size %d", s.Name, size)
}
