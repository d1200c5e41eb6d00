package sim

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/replica"
)

const (
	maxMachines = 13
	members     = 10 // each may own a node; only a network that is founded with more has more
	ms          = time.Millisecond
)

// Each plan is the founders, and then the targets that the members vote for in turn. 0 is a random one.
var plans = [][]set{
	{nodes(1, 2, 3)},
	{nodes(1, 2, 3, 4, 5)},
	{nodes(1, 2, 3), nodes(4, 5, 6)},
	{nodes(1, 2, 3), nodes(1, 2, 3, 4)},
	{nodes(1, 2, 3, 4, 5), nodes(1, 2, 3)},
	{nodes(1, 2, 3, 4, 5), nodes(5, 6, 7)},
	{nodes(1, 2, 3, 4, 5, 6, 7), nodes(4, 5, 6, 7)},
	{nodes(1, 2, 3), nodes(4, 5, 6), nodes(7, 8, 9)},
	{nodes(1, 2, 3), nodes(1, 2, 3, 4), nodes(2, 3, 4), nodes(3, 4, 5), nodes(3, 4, 5, 6, 7)},
	{nodes(1, 2, 3), 0, 0, 0, 0, 0},
}

// weather is drawn anew for each seed, so that runs differ in kind and not only in detail.
type weather struct {
	plan        []set
	machines    int
	wrongClocks bool          // any clock may be set to any time
	version3    bool          // the ledger begins with that version of the rules
	version5    bool          // or with that one, which keeps the voters' clocks out of the log
	length      time.Duration // of the faults
	limits      replica.Limits

	// The longest that a message or a sync usually takes, and how often they take far longer.
	delay, syncDelay time.Duration
	late, stall      float64
	loss, duplicate  float64
	inOrder          bool

	// Mean times between events.
	writeGap, voteGap, faultGap time.Duration

	outage   time.Duration      // the usual length of a crash or partition
	spoil    float64            // how often a crash also wipes the disk or restores an old copy
	rot      float64            // how often a crash also damages the log
	reckless bool               // that may happen to a majority
	aim      map[moment]float64 // how often a fault strikes at each delicate moment
	timing   replica.Timing
}

func drawWeather(seed uint64, r *rand.Rand) weather {
	w := weather{
		plan:   plans[seed%uint64(len(plans))],
		length: oneOf(r, 2000*ms, 3000*ms, 5000*ms, 10000*ms) + time.Duration(r.Int64N(int64(time.Second))),
		limits: replica.Limits{
			MessageBytes: oneOf(r, 1, 400, 0), WindowBytes: oneOf(r, 1000, 0),
			UncommittedBytes: oneOf[uint64](r, 2000, 0), SnapshotLag: oneOf[uint64](r, 12, 0, 0),
		},
		delay: oneOf(r, ms, 10*ms, 50*ms), syncDelay: oneOf(r, ms, 10*ms, 50*ms),
		late: oneOf(r, 0, 0.01, 0.1), stall: oneOf(r, 0, 0, 0.03),
		loss: oneOf(r, 0, 0, 0.02, 0.1, 0.3), duplicate: oneOf(r, 0, 0.05), inOrder: r.IntN(2) == 0,
		writeGap: oneOf(r, 40*ms, 200*ms, 800*ms), voteGap: oneOf(r, 50*ms, 300*ms, 1500*ms),
		faultGap: oneOf(r, 150*ms, 400*ms, 1200*ms, 5000*ms),
		outage:   oneOf(r, 30*ms, 300*ms, 1500*ms), spoil: oneOf(r, 0, 0.3, 0.8), reckless: r.IntN(10) < 3,
		aim: map[moment]float64{proposed: oneOf(r, 0, 0.05, 0.2), certified: oneOf(r, 0, 0, 0.1)},
		// A short wait makes the way back through a node's own disk common.
		timing: replica.Timing{OwnDiskWait: oneOf(r, ms, 100*ms, 0)},
	}
	if seed/uint64(len(plans))%2 == 0 {
		w.timing.JumpWait = time.Nanosecond // so that wrong clocks count from the moment that they are set
	}
	if seed/uint64(len(plans))%3 == 0 {
		w.limits.SurgeRate = 2000 // so that surges come and go with a few writes
	}
	w.wrongClocks = seed/uint64(len(plans))%5 < 2
	w.limits.ShowWork = 11 // so that a few writes leave ahead of their root entry
	for _, m := range []moment{voted, elected, confirmed, transition, handover} {
		w.aim[m] = oneOf(r, 0, 0, 0.15, 0.6)
	}
	for _, target := range w.plan {
		w.machines = max(w.machines, bits.Len16(uint16(target)))
		if target == 0 {
			w.machines = 8
		}
	}
	return w
}

// founding is what sets one consortium apart from another.
type founding struct {
	founders int
	version  int // of apply, or 0 for the newest
}

func (w *weather) founding() founding {
	f := founding{founders: w.plan[0].size()}
	if w.version3 {
		f.version = 3
	} else if w.version5 {
		f.version = 5
	}
	return f
}

var consortia sync.Map

// consortium returns the keys and the genesis. Runs share them, and only read them.
func (f founding) consortium() *governancetest.Consortium {
	if c, ok := consortia.Load(f); ok {
		return c.(*governancetest.Consortium)
	}
	owners := members
	if f.founders > members {
		owners = maxMachines
	}
	c := governancetest.NewWith(1, owners, f.founders, func(charter *governance.Charter) {
		charter.ApplyVersion = cmp.Or(f.version, charter.ApplyVersion)
	})
	for id := f.founders; id < owners; id++ {
		c.NewNode(nameOf(id), c.Members[id].Name)
	}
	consortia.Store(f, c)
	return c
}
