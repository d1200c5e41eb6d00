package placement

import "time"

// Blame is why a node should not lead again soon.
type Blame int

// The kinds of blame.
const (
	NoBlame     Blame = iota
	ItsStorage        // has failed the writes
	ItsLinks          // lose its entries
	ItsLine           // is too narrow, and another voter's is not
	ItsSite           // is behind the line that has cost its leader the lead
	ItsOperator       // has asked it to give way
)

const (
	// retreatTime is for how long a node that was asked to give way would rather not lead. Otherwise
	// the lead would come straight back, if that node is clearly the nearest to a majority.
	retreatTime = time.Hour
	// lineRetreatTime is the same for a node behind a narrow line, and narrowMemory is for how long it says why.
	lineRetreatTime, narrowMemory = 10 * time.Minute, time.Minute
)

// Record is what a node holds against itself as a leader, across terms. Each field is the time until which it does.
type Record struct {
	impaired, failed, narrow, retreats time.Duration
}

// Note adds to the record.
func (r *Record) Note(blame Blame, now time.Duration, timing Timing) {
	switch blame {
	case ItsStorage:
		r.failed = now + timing.SlowMemory()
	case ItsLinks:
		r.impaired = now + 6*timing.ElectionTimeout
	case ItsLine:
		r.narrow = now + narrowMemory
		r.Note(ItsLinks, now, timing)
		r.Note(ItsSite, now, timing)
	case ItsSite:
		r.retreats = max(r.retreats, now+lineRetreatTime)
	case ItsOperator:
		r.retreats = now + retreatTime
	}
}

// Impaired tells whether the node's links have just cost it the lead, so that its clients do better elsewhere.
func (r *Record) Impaired(now time.Duration) bool { return now < r.impaired }

// Failed tells whether the node's storage has lately cost it the lead.
func (r *Record) Failed(now time.Duration) bool { return now < r.failed }

// Narrow tells whether the node's line has lately cost it the lead.
func (r *Record) Narrow(now time.Duration) bool { return now < r.narrow }

// Retreats tells whether the node would rather not lead, though it could.
func (r *Record) Retreats(now time.Duration) bool { return now < r.retreats }

// HidesSpan keeps a node that has left the lead for its links from getting it back for being nearer to the farthest voter.
func (r *Record) HidesSpan(now time.Duration, timing Timing) bool {
	return r.impaired > 0 && now-r.impaired < youngPings*timing.Ping
}
