package faults

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/lab/regions"
)

var duration = flag.Duration("faults.duration", 0, "how long to play each scenario, if not the short form")

// TestMain makes the test binary a node too, so that the race detector watches the nodes.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "node" {
		os.Exit(RunNode(os.Args[2]))
	}
	m.Run()
}

func TestShortForm(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for _, short := range []struct {
		scenario string
		duration time.Duration // 0 is one round
		rate     int           // 0 is 40
		voters   int           // 0 is 5
		office   bool
		regions  time.Duration
		packets  bool
		strands  bool // no datagrams pass
	}{
		{scenario: "tail"}, {scenario: "retire"}, {scenario: "amnesia"}, {scenario: "blackout"},
		{scenario: "mixed", duration: 20 * time.Second}, {scenario: "mixed-paths", duration: 20 * time.Second},
		{scenario: "newborn"}, {scenario: "stranded"}, {scenario: "starve"}, {scenario: "rot"}, {scenario: "each", office: true},
		{scenario: "new-disks"}, {scenario: "new-nodes"}, {scenario: "decay"}, {scenario: "shared-damage"}, {scenario: "bad-buckets"},
		{scenario: "ahead", duration: 5 * time.Second, regions: 80 * time.Millisecond},
		{scenario: "go-betweens", regions: 80 * time.Millisecond}, {scenario: "own-node"}, {scenario: "two-nodes"}, {scenario: "flood"}, {scenario: "peers-disk"},
		{scenario: "pass-lead"}, {scenario: "clock-jump"}, {scenario: "wrong-start", office: true}, {scenario: "impatient", regions: 80 * time.Millisecond}, {scenario: "go-back"}, {scenario: "rise", office: true},
		{scenario: "detours"}, {scenario: "detours", voters: 7}, {scenario: "forgetful", regions: 80 * time.Millisecond},
		{scenario: "dishonest", duration: 8 * time.Second, voters: 4}, {scenario: "turncoat", voters: 4},
		{scenario: "failed-syncs", duration: 15 * time.Second}, {scenario: "return", regions: 80 * time.Millisecond},
		{scenario: "reroute", rate: 400}, {scenario: "long-outage"}, {scenario: "lossy", packets: true}, {scenario: "narrow", packets: true},
		{scenario: "lossy", packets: true, strands: true},
	} {
		t.Run(short.scenario, func(t *testing.T) {
			if short.scenario != "retire" {
				effort.Long(t)
			}
			localnettest.TakeTurnByDefault(t)
			config := Config{
				Config: load.Config{Seed: 1, Rate: cmp.Or(short.rate, 40), Batch: 1, Sessions: 2, Regions: short.regions}, Dir: t.TempDir(), Progress: t.Output(),
				Scenario: short.scenario, Duration: max(time.Millisecond, short.duration, *duration), Voters: cmp.Or(short.voters, 5), NodeCommand: []string{self, "node"},
				Outage: outlast,
			}
			if short.packets {
				if err := regions.Available(); err != nil {
					effort.Lack(t, "real packets: "+err.Error())
				}
				config.Map = threeRegions()
				config.Map.NoDatagrams = short.strands
			}
			if short.office {
				config.Office = localnettest.Binary(t)
			}
			report, err := Run(t.Context(), config)
			t.Log(report)
			if err != nil || len(report.Violations) > 0 || len(report.Faults) == 0 || report.Results["saved"] == 0 || report.Linearized == 0 {
				t.Errorf("the run failed, or did nothing (error: %v)", err)
				showLogs(t, config.Dir)
			} else if short.office && min(report.CreditEvents, report.Denials, report.FeedEvents, report.Audited, report.Faults["kill-gateway"]) == 0 {
				t.Error("a part of the back office did nothing")
			} else if short.scenario == "rot" && report.Faults["flipped-bit"] == 0 {
				t.Error("no bit was flipped")
			} else if short.regions > 0 && report.Distant == 0 {
				t.Error("no client was far from the leader")
			} else if short.packets && (len(report.Regions) != 3 || report.Regions[2].Echo.P50 < 160*time.Millisecond || report.Regions[2].Writes.P50 < 160*time.Millisecond) {
				t.Error("the farthest region was not measured, or beat the distance")
			}
		})
	}
}

func showLogs(t *testing.T, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "net", "nodes", "*", "log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		t.Logf("%s ends:\n%s", path, text[max(0, len(text)-4000):])
	}
}
