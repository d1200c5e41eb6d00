package generate_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/generate"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/merkle"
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
	second, err := generate.Run(t.Context(), network, generate.Config{Bills: 10_500, Batch: 1, Link: true})
	if err != nil || second.Added != 503 {
		t.Fatalf("500 more bills, after an election entry and between two root entries, give %+v, %v", second, err)
	}
	shared := 0
	tables, _ := filepath.Glob(filepath.Join(network.DataDir("n1"), "state", "store", "*.table"))
	for _, table := range tables {
		own, _ := os.Stat(table)
		if other, err := os.Stat(filepath.Join(network.DataDir("n2"), "state", "store", filepath.Base(table))); err == nil && os.SameFile(own, other) {
			shared++
		}
	}
	if shared == 0 {
		t.Errorf("n2 shares none of the %d tables of n1", len(tables))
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

func TestNodesThatAreGeneratedApartHoldOneLedger(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	if err := network.AwaitConfirmed(t.Context(), network.Nodes()...); err != nil {
		t.Fatal(err)
	}
	if err := network.Down(); err != nil {
		t.Fatal(err)
	}
	if _, err := generate.Run(t.Context(), network, generate.Config{Bills: 1, Batch: 1}); err != nil { // so that all begin alike
		t.Fatal(err)
	}
	var roots []merkle.Hash
	// No entry may be dated an hour past the voters' clocks in the log, so this needs a clock entry too.
	config := generate.Config{Bills: 5000, Events: 20_000, Batch: 64, Time: time.Now().Add(time.Hour)}
	for _, config.Node = range network.Nodes()[:2] {
		result, err := generate.Run(t.Context(), network, config)
		if err != nil || !slices.Equal(result.Nodes, []string{config.Node}) {
			t.Fatalf("generating for %s gives %+v, %v", config.Node, result, err)
		}
		made, err := ledger.Open(vfs.Default, filepath.Join(network.DataDir(config.Node), "ledger"), ledger.Options{})
		if err != nil {
			t.Fatal(err)
		}
		roots = append(roots, made.Root())
		if err := made.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if roots[0] != roots[1] {
		t.Fatal("their entries differ")
	}
}

func TestALedgerIsGeneratedIntoASharedBucket(t *testing.T) {
	shared := &nodedir.Bucket{Settings: buckettest.Real(t).NewBucket(), KeepBytes: 1, SharedForTests: true}
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	if err := network.Down(); err != nil {
		t.Fatal(err)
	}
	config := generate.Config{Bills: 265_000, Bytes: 10 << 20, Batch: 64, Upload: true}
	if _, err := generate.Run(t.Context(), network, config); err == nil {
		t.Fatal("it uploaded for nodes that have no bucket")
	}
	for _, name := range network.Nodes() {
		if err := nodedir.EditSettings(network.NodeDir(name), func(s *nodedir.Settings) { s.Bucket = shared }); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := generate.Run(t.Context(), network, config); err != nil {
		t.Fatal(err)
	} else if err := network.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	// Without the setting, the bucket would count as the copy of n1 alone, and n3 would fetch the pack.
	for _, args := range [][]string{{"audit", shared.URL}, {"receipt", "1000", "--node", "n3"}, {"receipt", "264000", "--node", "n3"}} {
		if output, err := exec.CommandContext(t.Context(), localnettest.Binary(t), append(args, "--as", network.Profile("bank1"))...).CombinedOutput(); err != nil {
			t.Errorf("%v gives %v: %s", args, err, output)
		}
	}
	if reach := packtest.PackedUntil(network.DataDir("n3"), 0); reach != 0 {
		t.Errorf("the disk has the first %d entries", reach)
	}
}
