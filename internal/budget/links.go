package budget

import "time"

// The timers of a link between nodes.
const (
	// LinkTick is how often a node looks at its links, so each of these timers can run that much over.
	LinkTick = 100 * time.Millisecond
	// QuietLink is the silence after which a link that sends no datagrams has another dialled beside it.
	QuietLink = 500 * time.Millisecond
	// Datagrams are taken to pass for up to this long after one was last reported.
	Datagrams = 700 * time.Millisecond
	// LateBlock is how long after its round trip a block may go unreported before its lane is stuck.
	LateBlock = 250 * time.Millisecond
	// CrowdedResend is how much longer a missing block is left to TCP on a crowded path, before it goes on other strands.
	CrowdedResend = 500 * time.Millisecond
	// NodeDial is how long a node's dial or greeting may hang before another starts beside it.
	NodeDial = 300 * time.Millisecond
)

// StuckLane is for how long a stuck lane may make no progress before another link is dialled beside its own. A new link loses
// what was on its way, so the lane's own repairs get all the time that the rest of the chain leaves.
func StuckLane(trip time.Duration) time.Duration { return 1220*time.Millisecond - 4*min(trip, Trip) }
