package offload

import (
	"math"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
)

func TestJobsShareALineOnlyWhileEachGetsOnWell(t *testing.T) {
	const packBytes = 19 << 20
	for mbits, most := range map[int]int{1: 1, 10: 4, 1000: workers} {
		line, widest := crowd{}, 0
		for range 50 {
			for line.admit() {
			}
			widest = max(widest, line.running)
			line.end(packBytes, time.Duration(line.running*packBytes*8/mbits)*time.Microsecond, true)
		}
		if widest > most || most == workers && widest < most {
			t.Errorf("at %d Mbit/s, %d jobs run at once", mbits, widest)
		}
	}
}

func TestANodeKeepsItsRemotePacksWhileItReplacesTheOneWhoseBucketItShares(t *testing.T) {
	effort.Medium(t)
	r := newRig(t, badbucket.Condition{})
	r.othersHold.Store(math.MaxUint64)
	r.settleAt(fullPacks)
	r.stop()
	set := func(names string) (s entry.NodeSet) {
		for _, p := range nodes(names) {
			s.Voters = append(s.Voters, entry.Voter{Name: p.Name})
		}
		return s
	}
	roster := &governance.Roster{Current: set("a0 b1 c1"), Next: new(set("a1 b1 c1"))}
	r.Listed, r.Roster = func() []governance.Peer { return nodes("a0 a1 b1 c1") }, func() *governance.Roster { return roster }
	r.probed.Store(&probe{users: []string{"a0", "a1"}})
	if r.plan(); r.Status().Remote != fullPacks {
		t.Errorf("in the transition it has %d remote packs", r.Status().Remote)
	}
	roster.Next = new(set("a0 a1 b1 c1"))
	if r.plan(); r.Status().Remote != 0 {
		t.Error("two voters of one set rely on one bucket")
	}
}
