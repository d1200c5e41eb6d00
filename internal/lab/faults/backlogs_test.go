package faults

import (
	"cmp"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/regions"
)

var crowdedCores = flag.Bool("faults.crowded", false, "play the backlogs below the peak, and excuse late writes")

// These failed in 0.3.0. They take about 6 minutes, one after another. Those at the peak need 32 idle threads, and the others 16.
func TestBacklogsAndDetours(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	if !*idleCores && !*crowdedCores {
		t.Skip("it needs -faults.idle or -faults.crowded")
	} else if err := regions.Available(); err != nil {
		t.Fatalf("it needs real packets: %v", err)
	}
	peak := load.Config{Seed: 1, Rate: 25_000, Batch: client.DefaultBatch}
	for name, config := range map[string]Config{
		"a region is cut off": {Config: load.Config{Seed: 410004, Rate: 1000}, Scenario: "cut-off", Voters: 13, ClientsIn: 3, Map: threeRegions()},
		"every write is signed alone": {
			Config: load.Config{Seed: 420033, Rate: 5000, Regions: 80 * time.Millisecond}, Scenario: "timed-outage", Voters: 7,
		},
		"detours": {
			Config: load.Config{Seed: 2, Rate: 300, Regions: 160 * time.Millisecond}, Scenario: "detours", Voters: 12, Duration: 20 * time.Second,
		},
		"at the peak": {Config: peak, Scenario: "long-outage", Timed: true, Voters: 12, Map: threeRegions()},
		"at the peak on 100 Mbit": {Config: peak, Scenario: "long-outage", Timed: true, Voters: 12, Map: &regions.Map{
			RoundTrips: threeRegions().RoundTrips, TCP: "reno", Quality: regions.Quality{Mbit: 100},
		}},
	} {
		if *crowdedCores && config.Rate == peak.Rate {
			continue
		}
		t.Run(name, func(t *testing.T) {
			config.Batch, config.Sessions, config.Duration = cmp.Or(config.Batch, 1), 8, cmp.Or(config.Duration, time.Second)
			config.Dir, config.Progress, config.NodeCommand = t.TempDir(), t.Output(), []string{self, "node"}
			report, err := Run(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			broken := report.Broken()
			if *crowdedCores {
				broken = slices.DeleteFunc(broken, func(promise check.Promise) bool { return promise == check.TwoSeconds })
			}
			if t.Log(report); len(broken) > 0 || len(report.Faults) == 0 {
				t.Errorf("the run broke %v, or did nothing", broken)
			}
		})
	}
}
