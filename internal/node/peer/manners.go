package peer

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport/braid"
)

func votes(directory *governance.Directory, name string) bool {
	node, _ := directory.Node(name)
	return node.Role == governance.Voter
}

// sharesPath guesses that from the links' lengths.
func (l *link) sharesPath(other *link) bool {
	trip := l.distance.roundTrip()
	return (other.distance.roundTrip() - trip).Abs() < trip/4
}

// shareLimits gives each quiet long link the limit of a busy one on its path, since it may have to take that one's place.
// Its own traffic is too little to show the path's width: it would keep its first guess on a narrow path, and be cut to
// next to nothing by others' overflow on a wide one. It needs the mesh's lock.
func (m *Mesh) shareLimits() {
	const muchBusier = 4
	var long []*link
	for _, r := range m.remotes {
		for _, l := range r.links {
			sent := l.braid.SentBytes()
			if l.load, l.sentBytes = l.load/2+sent-l.sentBytes, sent; l.braided() {
				long = append(long, l)
			}
		}
	}
	for _, l := range long {
		busiest := l
		for _, other := range long {
			if other.load > busiest.load && l.sharesPath(other) {
				busiest = other
			}
		}
		if busiest.load > muchBusier*l.load && !l.full() {
			l.braid.Adopt(busiest.braid.Limit())
		}
	}
}

// setManners has the long links to joiners and observers give way to those to voters. It needs the mesh's lock.
func (m *Mesh) setManners(directory *governance.Directory) {
	var pressed, others []*link
	for name, r := range m.remotes {
		for _, l := range r.links {
			if !votes(directory, name) {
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
