package node

import (
	"errors"
	"strings"

	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/protocol"
)

// checkTwins warns of copies that this node has turned away.
func (s *session) checkTwins(causes *protocol.Causes) {
	if twins := s.mesh.Twins(); len(twins) > 0 {
		causes.Add(protocol.CauseTwin, "a copy of %s has run beside it, and was turned away. "+
			"Its owner should find the copy and destroy it, since it holds the node's keys", strings.Join(twins, " and of "))
	}
}

// disownIfCopy takes the reason why a session has ended. A copy's disk lacks what the original has signed,
// so at later starts only the other nodes may confirm it.
func (n *node) disownIfCopy(cause error) error {
	if errors.Is(cause, peer.ErrCopy) {
		return errors.Join(cause, n.counter.Disown())
	}
	return cause
}
