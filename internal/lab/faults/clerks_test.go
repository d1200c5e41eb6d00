package faults

import (
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestSalesUnderDualControl(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	localnettest.TakeTurn(t)
	config := Config{
		Config: load.Config{Seed: 1, Rate: 40, Batch: 1, Sessions: 2}, Dir: t.TempDir(), Progress: t.Output(), Office: localnettest.Binary(t),
		Scenario: "sales", Duration: max(8*time.Second, *duration), Voters: 5, NodeCommand: []string{self, "node"},
	}
	report, err := Run(t.Context(), config)
	t.Log(report)
	if err != nil || len(report.Violations) > 0 {
		t.Errorf("the run failed (error: %v)", err)
		showLogs(t, config.Dir)
	} else if s := report.Sales; min(s.Approved, s.Cancelled, s.Taken, s.Untaken, s.Claims, report.Faults["kill-gateway"]) == 0 {
		t.Error("the sales left a case out")
	}
}
