package faults

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/regions"
)

var idleCores = flag.Bool("faults.idle", false, "the cores are idle and the race detector is off, so play the scenarios that need a real load")

// These failed in 0.3.0 with just these seeds and loads. They run side by side, for about 45 s.
func TestFullLinks(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	if err := regions.Available(); err != nil || !*idleCores {
		t.Skipf("it needs -faults.idle, and real packets (error: %v)", err)
	}
	for name, config := range map[string]Config{
		"far too narrow":   {Config: load.Config{Seed: 400003, Rate: 1000}, Scenario: "narrow", Voters: 5, Duration: 25 * time.Second},
		"behind a backlog": {Config: load.Config{Seed: 420015, Rate: 2000}, Scenario: "narrow", Voters: 7, Duration: 25 * time.Second},
		"a policer":        {Config: load.Config{Seed: 1, Rate: 1000}, Scenario: "policed", Voters: 5, Duration: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.Batch, config.Sessions, config.Map = 1, 8, threeRegions()
			config.Dir, config.Progress, config.NodeCommand = t.TempDir(), t.Output(), []string{self, "node"}
			report, err := Run(t.Context(), config)
			if t.Log(report); err != nil || len(report.Violations) > 0 || report.Faults["too-narrow"] == 0 {
				t.Fatalf("the run failed, or did nothing (error: %v)", err)
			}
			logs, err := filepath.Glob(filepath.Join(config.Dir, "net", "nodes", "*", "log"))
			if len(logs) < config.Voters {
				t.Fatalf("there are only %d logs (error: %v)", len(logs), err)
			}
			for _, path := range logs {
				name := filepath.Base(filepath.Dir(path))
				switch log, err := os.ReadFile(path); {
				case err != nil:
					t.Error(err)
				case !bytes.Contains(log, []byte("an entry has waited")):
				case slices.Contains(report.Leaders, name):
					t.Errorf("a write that %s had taken waited for seconds", name)
				default:
					known.Bug(t, "too-narrow-stall", func() error { return known.Symptom("an entry has waited for seconds at %s", name) })
				}
			}
		})
	}
}

func threeRegions() *regions.Map {
	return &regions.Map{RoundTrips: []time.Duration{80 * time.Millisecond, 160 * time.Millisecond, 180 * time.Millisecond}, TCP: "reno"}
}
