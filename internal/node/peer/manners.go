package peer

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport/braid"
)

// setManners has the long links to joiners and observers give way to those to voters. It needs the mesh's lock.
// Links of about the same length are taken to share a path.
func (m *Mesh) setManners(directory *governance.Directory) {
	var pressed, others []*link
	for name, r := range m.remotes {
		node, _ := directory.Node(name)
		for _, l := range r.links {
			if node.Role != governance.Voter {
				others = append(others, l)
			} else if l.braid.SetManners(braid.Equal); l.braided() && l.full() {
				pressed = append(pressed, l)
			}
		}
	}
	for _, l := range others {
		manners, trip := braid.Yielding, l.distance.roundTrip()
		for _, voter := range pressed {
			if (voter.distance.roundTrip() - trip).Abs() < trip/4 {
				manners = braid.Waiting
			}
		}
		l.braid.SetManners(manners)
	}
}
