package budget

import "time"

// The timers of a write's way from its entry node to the leader.
const (
	// Line is the longest that an entry node expects a batch to wait for its turn. It turns away one that would wait longer.
	Line = 300 * time.Millisecond
	// FullLeader is how long an entry node keeps a batch for which the leader, or the link to it, has no room.
	FullLeader = 600 * time.Millisecond
	// Queue is how long a batch may wait at the leader, and NarrowQueue takes its place while the leader's links are narrow.
	Queue       = time.Second
	NarrowQueue = 400 * time.Millisecond
	// OldQueue takes its place for a backlog, which is all at the leader as its drain begins. It is what an election leaves of
	// the bound: a batch that is sent back any sooner would have been in time, and now comes round too late.
	OldQueue = 1500 * time.Millisecond
)

// Verdict is how long an entry node waits for the verdict of a leader that is a round trip away. A later one has been lost.
func Verdict(trip time.Duration) time.Duration {
	const judging = 200 * time.Millisecond
	return Queue + judging + 2*trip
}

// OldVerdict is Verdict for the writes of a backlog.
func OldVerdict(trip time.Duration) time.Duration { return Verdict(trip) + OldQueue - Queue }
