package generate_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/generate"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestNetworkCarriesOnFromAGeneratedLedger(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	config := generate.Config{Bills: 10_000, Events: 50_000, Batch: 64}
	if _, err := generate.Run(t.Context(), network, config); err == nil {
		t.Fatal("it ran beside running nodes")
	}
	if err := network.Down(); err != nil {
		t.Fatal(err)
	}

	interrupted := config
	ctx, cancel := context.WithCancel(t.Context())
	interrupted.Progress = func(_, _ uint64) { cancel() }
	if _, err := generate.Run(ctx, network, interrupted); !errors.Is(err, context.Canceled) {
		t.Fatalf("an interrupted run gives %v", err)
	}
	first, err := generate.Run(t.Context(), network, config)
	if err != nil || first.Added < 59_000 || first.Size-first.Added > 1000 {
		t.Fatalf("the first whole run gives %+v, %v", first, err)
	}
	second, err := generate.Run(t.Context(), network, generate.Config{Bills: 10_500, Batch: 1})
	if err != nil || second.Added != 502 {
		t.Fatalf("500 more bills, between two root entries, give %+v, %v", second, err)
	}

	if err := network.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	load := bench.Config{Rate: 1000, Duration: 500 * time.Millisecond, Timeout: time.Minute, Batch: 1, Connections: 12, Bills: 10_500}
	load.Progress = func(format string, args ...any) { t.Errorf("the benchmark lacks bills: "+format, args...) }
	load.Profiles, load.DataDir = bench.Folders(network.Dir)
	if report, err := bench.Run(t.Context(), load); err != nil || report.Wrong > 0 || report.Saved+report.Refused != 500 {
		t.Fatalf("updating the generated bills gives %+v, %v", report, err)
	}
}
