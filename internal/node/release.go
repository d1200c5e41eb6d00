package node

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// checkRelease tells an operator to go on with an upgrade, where waiting for readiness would last for ever.
// It stays silent while any voter is down, since stopping the next could then leave neither release a majority.
func (s *session) checkRelease(causes *protocol.Causes) {
	if s.pipeline.Standing().Leader != "" {
		return
	}
	var others []string
	linked, own := s.mesh.Linked(), 0
	for _, peer := range s.register.Directory().Nodes {
		switch {
		case peer.Role != governance.Voter:
		case peer.Name == s.home.Settings.Name || slices.Contains(linked, peer.Name):
			own++
		case s.mesh.RunsOtherRelease(peer.Name):
			others = append(others, peer.Name)
		default:
			return
		}
	}
	if len(others) >= own {
		causes.Add(protocol.CauseOtherRelease, "it waits for a majority of the voters to run its release, which cannot link to that of %s", strings.Join(others, ", "))
	}
}
