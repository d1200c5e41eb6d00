package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

var (
	seeds   = flag.Uint64("seeds", 150, "how many seeds to play")
	from    = flag.Uint64("from", 1, "the first seed")
	trace   = flag.Bool("story", false, "play one seed, and print its story")
	failMax = flag.Int("failures", 20, "stop after this many seeds have failed")
)

// A simulator that no longer reaches the hard cases would pass for the wrong reason.
var hardCases = []string{
	"elections", "truncations", "commits", "reads", "handovers", "keys erased", "unsigned tails adopted",
	"disks wiped", "disks restored", "snapshots installed", "progress demanded",
	"answers: saved", "answers: used earlier", "answers: not now", "answers: not taken", "answers: unknown",
}

func TestSeeds(t *testing.T) { playSeeds(t, Run, append(hardCases, "appends foraged")...) }

func TestInRegions(t *testing.T) {
	playSeeds(t, RunInRegions, append(hardCases, "commits that a follower made first", "messages relayed", "answers from an excerpt")...)
}

// Each of these has broken the 2 s bound. A change to elections may send it down another path, so its cause has a script too.
func TestHardSeedsInRegions(t *testing.T) {
	for _, seed := range []uint64{902556, 1025514, 1064195, 5009529, 22000444, 30207551} {
		result := RunInRegions(seed, nil)
		if t.Logf("seed %d: first write after %v", seed, result.Recovery); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// In this seed n1 gives up the lead for its narrow line, and n3 dies 30 ms later. The log of n2 is too short for n1's vote.
func TestAnOustedLeaderStandsIfNoOtherVoterCanWin(t *testing.T) {
	var story strings.Builder
	if violation := Run(10008672, &story).Violation; violation != nil {
		t.Fatal(violation)
	} else if !strings.Contains(story.String(), "n1: no longer leading: its links are too narrow") {
		t.Error("the seed no longer ousts its leader")
	}
}

func playSeeds(t *testing.T, run func(uint64, io.Writer) Result, reached ...string) {
	effort.Medium(t)
	if *trace {
		if v := run(*from, os.Stdout).Violation; v != nil {
			t.Fatal(v)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the live heap is tiny
	var (
		mutex      sync.Mutex
		workers    sync.WaitGroup
		next       atomic.Uint64
		failures   atomic.Int64
		counts     = map[string]int{}
		recoveries []time.Duration
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < effort.Seeds(*seeds) && failures.Load() < int64(*failMax); i = next.Add(1) - 1 {
				result := run(*from+i, nil)
				if result.Violation != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v", *from+i, result.Violation)
				}
				mutex.Lock()
				for what, n := range result.Counts {
					counts[what] += n
				}
				if result.Recovery > 0 {
					recoveries = append(recoveries, result.Recovery)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	if slices.Sort(recoveries); len(recoveries) > 0 {
		at := func(share float64) time.Duration { return recoveries[int(share*float64(len(recoveries)-1))].Round(ms) }
		t.Logf("first write after the faults, in %d runs: median %v, p90 %v, p99 %v, p99.9 %v, worst %v",
			len(recoveries), at(0.5), at(0.9), at(0.99), at(0.999), at(1))
	}
	if t.Failed() {
		t.Fatalf("replay a seed with: go test ./internal/lab/sim -run %s -story -v -from SEED", t.Name())
	}
	for _, what := range reached {
		if counts[what] == 0 && effort.Seeds(*seeds) >= 100 {
			t.Errorf("no seed reached: %s", what)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	effort.Medium(t)
	for seed := range uint64(len(plans)) {
		first, second := Run(seed, nil), Run(seed, nil)
		if first.Fingerprint != second.Fingerprint || !maps.Equal(first.Counts, second.Counts) {
			t.Errorf("seed %d ran in two ways: %+v and %+v", seed, first, second)
		}
	}
}
