package node

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// checkRelease tells an operator to go on with an upgrade, where waiting for readiness would last for ever.
// It stays silent while any voter is down, since stopping the next could then leave neither release a majority,
// and if the members have not accepted this release, which could then never commit.
func (s *session) checkRelease(causes *protocol.Causes) {
	directory := s.register.Directory()
	if s.pipeline.Standing().Leader != "" || directory.CheckReport(s.mesh.Report) != nil {
		return
	}
	var others []string
	linked, own := s.mesh.Linked(), 0
	for _, peer := range directory.Nodes {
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
	switch {
	case len(others) >= own:
		causes.Add(protocol.CauseOtherRelease, "it waits for a majority of the voters to run its release, which cannot link to that of %s", strings.Join(others, ", "))
	case len(others) > 0: // They are too few to commit, and a voter whose disk is in doubt may be waiting to hear them.
		causes.Add(protocol.CauseOtherRelease, "a majority of the voters runs its release but has no leader yet, and may need %s to run it too", strings.Join(others, ", "))
	}
}
