package bench_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

func TestEveryKindOfLoadIsAnsweredRightly(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	base := bench.Config{
		Rate: 1000, Warmup: 100 * time.Millisecond, Duration: 500 * time.Millisecond, Timeout: time.Minute,
		Batch: 1, Connections: 20, Seed: 1, Progress: t.Logf,
	}
	base.Profiles, base.DataDir = bench.Folders(network.Dir)
	// The runs share a ledger and a seed, so each also shows that it writes new data.
	for _, run := range []struct {
		name string
		edit func(*bench.Config)
	}{
		{"single", func(*bench.Config) {}},
		{"batched, over earlier bills", func(c *bench.Config) { c.Batch, c.Bills = 10, 8000 }},
		{"shared", func(c *bench.Config) { c.Shared = true }},
		{"reads", func(c *bench.Config) { c.Reads = true }},
		{"side loads", func(c *bench.Config) { c.LargeShare, c.Flood, c.Departures = 0.01, 1000, 500*time.Millisecond }},
	} {
		config := base
		run.edit(&config)
		report, err := bench.Run(t.Context(), config)
		if err != nil {
			t.Fatalf("%s: %v", run.name, err)
		}
		if report.Saved+report.Refused != 500 || report.Refused > 5 || report.Wrong > 0 || report.P50 <= 0 || report.ClientBytes == 0 {
			t.Errorf("%s: %+v, %+v, %q", run.name, report.Result, report.Cost, report.Complaints)
		}
		if config.Flood > 0 && (report.Flood.Saved != 500 || report.Departures.Saved < 2000) {
			t.Errorf("flood %+v, departures %+v", report.Flood, report.Departures)
		}
	}

	// A ledger that differs from the model must be reported. Setting the count of used stock back
	// makes the next run take bills that have moved on for new ones.
	c := localnettest.Client(t, network, "bank1")
	page, err := c.Scan(t.Context(), client.Read{}, trade.RecordKey("bench/stock-used/"), nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range page.Rows {
		key := string(row.Key[1:])
		if _, err := c.Write(t.Context(), trade.AppendRecord(key, key, []byte("0"), false)); err != nil {
			t.Fatal(err)
		}
	}
	if report, err := bench.Run(t.Context(), base); err != nil || report.Wrong == 0 || len(report.Complaints) == 0 {
		t.Errorf("a ledger that differs from the model passed: %+v, %v", report, err)
	}
}

func TestCallsAreAnsweredRightlyClearAndSealed(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	config := bench.Config{Rate: 400, Duration: 500 * time.Millisecond, Timeout: time.Minute, Batch: 1, Connections: 3, Live: 50, Handovers: 0.5, Progress: t.Logf}
	members := []string{"shipper1", "bank1", "bank2"}
	for _, member := range members {
		config.Profiles = append(config.Profiles, network.Profile(member))
	}
	run := func(fitting, other string) {
		config.Calls = fitting
		if report, err := bench.Run(t.Context(), config); err != nil || report.Saved != 200 || report.Wrong > 0 {
			t.Errorf("%s calls: %+v, %v", fitting, report, err)
		}
		config.Calls = other
		if _, err := bench.Run(t.Context(), config); err == nil {
			t.Errorf("%s calls were timed on a network of %s bills", other, fitting)
		}
	}
	run(bench.ClearCalls, bench.SealedCalls)
	for _, member := range members {
		if _, _, err := localnettest.Client(t, network, member).Seal(t.Context(), client.SealingChange{}); err != nil {
			t.Fatal(err)
		}
	}
	run(bench.SealedCalls, bench.ClearCalls)
}
