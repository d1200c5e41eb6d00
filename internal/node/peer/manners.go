package peer

import (
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport/braid"
)

func votes(directory *governance.Directory, name string) bool {
	node, _ := directory.Node(name)
	return node.Role == governance.Voter
}

// giveWay is for a new link to a joiner or an observer, whose backlog would leave at the full rate before the next tick.
func (l *link) giveWay() {
	l.braid.SetManners(braid.Yielding)
	l.early = earlyBytes * 7 / 8 // the first connection knows no limit, so it gets little
}

// pressed is called at each tick, and tells whether others should wait for a link to a voter. If that has not given it room
// within a second, they were not in its way: its line may be narrow at the far end, or its reader slow.
func (l *link) pressed() bool {
	return l.press.note(l.braided() && l.full())
}

// pressure counts the ticks at which a link was full, less those since at which it was not.
type pressure int

func (p *pressure) note(full bool) (fresh bool) {
	const second = pressure(time.Second / tick)
	if full {
		*p = min(*p+1, 2*second)
	} else {
		*p = max(*p-1, 0)
	}
	return full && *p <= second
}

// setManners has the long links to joiners and observers give way to those to voters. It needs the mesh's lock.
func (m *Mesh) setManners(directory *governance.Directory) {
	var pressed, others []*link
	for name, r := range m.remotes {
		for _, l := range r.links {
			if l.yields = !votes(directory, name); l.yields {
				others = append(others, l)
			} else if l.braid.SetManners(braid.Equal); l.pressed() {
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
