package consensus

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/node/placement"
)

// Timing sets the pace. No safety rule depends on it. A zero field takes its default.
type Timing struct {
	// Heartbeat is the longest that a leader stays silent: 50 ms.
	Heartbeat time.Duration
	// Silence is how long a follower hears nothing before it gives its leader up: 300 ms. That outlasts
	// a stall of 150 ms on top of a heartbeat and a link's jitter.
	Silence time.Duration
	// ElectionTimeout is how long a leader goes on without a quorum, and the unit of other long waits: 500 ms.
	ElectionTimeout time.Duration
	// Stagger separates the campaigns of voters that lost their leader at the same moment: 10 ms.
	Stagger time.Duration
	// RootInterval is the least time between root entries, or rounds of reads, while one is in flight: 1 ms.
	RootInterval time.Duration
	// OwnDiskWait is how long a start waits for the others before it trusts its disk: 600 ms.
	OwnDiskWait time.Duration
	// SlowSync is how long a sync may take before its node counts as a poor leader: 250 ms.
	SlowSync time.Duration
	// Ping separates the measurements of each link's round trip: 1 s.
	Ping time.Duration
	// Tenure is how long a node leads before it is the turn of another that is as near to a majority: 1 day.
	Tenure time.Duration
	// MaxAhead is how far past a follower's clock, and the median one, an uncommitted entry may be dated: 10 minutes.
	MaxAhead time.Duration
	// JumpWait is how long a jump ahead of the wall clock must last to be believed: 1 hour.
	JumpWait time.Duration
}

func (t Timing) withDefaults() Timing {
	return Timing{
		Heartbeat:       cmp.Or(t.Heartbeat, budget.Heartbeat),
		Silence:         cmp.Or(t.Silence, budget.LeaderSilence),
		ElectionTimeout: cmp.Or(t.ElectionTimeout, budget.ElectionTimeout),
		Stagger:         cmp.Or(t.Stagger, budget.Stagger),
		RootInterval:    cmp.Or(t.RootInterval, time.Millisecond),
		OwnDiskWait:     cmp.Or(t.OwnDiskWait, 600*time.Millisecond),
		SlowSync:        cmp.Or(t.SlowSync, 250*time.Millisecond),
		Ping:            cmp.Or(t.Ping, time.Second),
		Tenure:          cmp.Or(t.Tenure, 24*time.Hour),
		MaxAhead:        cmp.Or(t.MaxAhead, 10*time.Minute),
		JumpWait:        cmp.Or(t.JumpWait, time.Hour),
	}
}

func (t Timing) ofPlacement() placement.Timing {
	return placement.Timing{Heartbeat: t.Heartbeat, ElectionTimeout: t.ElectionTimeout, SlowSync: t.SlowSync, Ping: t.Ping, Tenure: t.Tenure}
}

// failAfter is how long a leader may keep writes waiting.
func (t Timing) failAfter() time.Duration { return t.ofPlacement().FailAfter() }

// suddenDelay is how much longer than usual a message must take to show that its link has turned slow.
func (t Timing) suddenDelay() time.Duration { return t.ofPlacement().SuddenDelay() }

// doubtAfter is the silence that raises doubt, and then the time between pings.
func (t Timing) doubtAfter() time.Duration { return 2 * t.Heartbeat }

// shakyTime is for how long a link's failure is held against a node. The others can elect one of their
// own meanwhile, and there is time left for an election should they fail.
func (t Timing) shakyTime() time.Duration { return 2 * t.ElectionTimeout }

// farTrip stands in for a round trip that this node does not know.
func (t Timing) farTrip() time.Duration { return t.ElectionTimeout * 2 / 5 }

// catchUpTime is for how long an heir that was told to stand waits for the last of the log.
func (t Timing) catchUpTime() time.Duration { return paceSlack * t.Heartbeat }

// resultTime is how soon after its vote a voter should hear from the winner.
func (t Timing) resultTime(trip time.Duration) time.Duration { return t.ElectionTimeout/4 + trip }
