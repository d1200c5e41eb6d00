package peer

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport/braid"
)

func votes(directory *governance.Directory, name string) bool {
	node, _ := directory.Node(name)
	return node.Role == governance.Voter
}

// setManners has the long links to joiners and observers give way to those to voters. It needs the mesh's lock.
func (m *Mesh) setManners(directory *governance.Directory) {
	var pressed, others []*link
	for name, r := range m.remotes {
		for _, l := range r.links {
			if l.yields = !votes(directory, name); l.yields {
				others = append(others, l)
			} else if l.braid.SetManners(braid.Equal); l.braided() && l.full() {
				pressed = append(pressed, l)
			}
		}
	}
	for _, l := range others {
		manners := braid.Yielding
		for _, voter := range pressed {
			if l.sharesPath(voter) {
				manners = braid.Waiting
			}
		}
		l.braid.SetManners(manners)
	}
}
