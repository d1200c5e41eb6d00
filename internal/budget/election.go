package budget

import "time"

// The timers by which a leader is replaced. consensus.Timing describes them, and derives its other waits from them.
const (
	Heartbeat       = 50 * time.Millisecond
	LeaderSilence   = 300 * time.Millisecond
	ElectionTimeout = 500 * time.Millisecond
	Stagger         = 10 * time.Millisecond
)
