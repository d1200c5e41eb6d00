package consensus

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/placement"
	"tidewater.example/tidewater/sig"
)

// Now is a reading of both of a node's clocks.
type Now struct {
	Elapsed time.Duration // monotonic, from any origin; drives the timers
	Wall    entry.Time    // only dates entries
	Members entry.Time    // the median of the members' clocks, or 0 if too few have told theirs
}

// Config describes one start of one node.
type Config struct {
	Name    string
	Key     *sig.PrivateKey // nil once erased
	Ledger  entry.ID
	Nonce   entry.Nonce // never used before
	Seed    uint64      // for the jitter of timers
	Trusted bool        // the disk is undamaged, and its stamp is not behind the platform counter
	// Unproven says that the disk would be trusted, if it were known to be this node's own.
	Unproven bool
	// Lost is how far the node had got, if its disk has lost its last frames.
	Lost Reach
	// ByMark says that Lost alone may be gone by, since nothing suggests that the platform counter has been restored.
	ByMark bool
	// VotedIn is the term of a vote that the platform counter knows of, and this disk may not.
	VotedIn uint64
	// FromSnapshot says that this start follows the installing of a snapshot.
	FromSnapshot bool
	Release      governance.Release // what this node runs
	Timing       Timing
	Limits       Limits
}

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
	// SlowSync is how far a leader's storage may trail commit before it passes the lead: 250 ms.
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
		Heartbeat:       cmp.Or(t.Heartbeat, 50*time.Millisecond),
		Silence:         cmp.Or(t.Silence, 300*time.Millisecond),
		ElectionTimeout: cmp.Or(t.ElectionTimeout, 500*time.Millisecond),
		Stagger:         cmp.Or(t.Stagger, 10*time.Millisecond),
		RootInterval:    cmp.Or(t.RootInterval, time.Millisecond),
		OwnDiskWait:     cmp.Or(t.OwnDiskWait, 600*time.Millisecond),
		SlowSync:        cmp.Or(t.SlowSync, 250*time.Millisecond),
		Ping:            cmp.Or(t.Ping, time.Second),
		Tenure:          cmp.Or(t.Tenure, 24*time.Hour),
		MaxAhead:        cmp.Or(t.MaxAhead, 10*time.Minute),
		JumpWait:        cmp.Or(t.JumpWait, time.Hour),
	}
}

func (t *Timing) ofPlacement() placement.Timing {
	return placement.Timing{Heartbeat: t.Heartbeat, ElectionTimeout: t.ElectionTimeout, SlowSync: t.SlowSync, Ping: t.Ping, Tenure: t.Tenure}
}

// Limits bounds messages and queues. A zero field takes its default.
type Limits struct {
	// MessageBytes bounds the entries in one message, which still holds at least one unit: 512 KiB.
	MessageBytes int
	// WindowBytes bounds what a follower has been sent and has not yet synced: 8 MiB.
	WindowBytes int
	// UncommittedBytes bounds the leader's log past the commit point: 16 MiB.
	UncommittedBytes uint64
	// SnapshotGap is how many entries a node must lack to prefer a snapshot: about a million. They
	// must also be an eighth of the ledger.
	SnapshotGap uint64
	// SurgeRate is the growth of the log, in bytes a second, from which a node is in a surge: 5 MiB. The peak load is about half of that.
	SurgeRate int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MessageBytes:     cmp.Or(l.MessageBytes, 512<<10),
		WindowBytes:      cmp.Or(l.WindowBytes, 8<<20),
		UncommittedBytes: cmp.Or(l.UncommittedBytes, 16<<20),
		SnapshotGap:      cmp.Or(l.SnapshotGap, 1<<20),
		SurgeRate:        cmp.Or(l.SurgeRate, 5<<20),
	}
}
