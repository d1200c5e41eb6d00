package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/platform"
)

func TestEveryPartThatMayBeAVolumeIsWatched(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	network, err := localnet.Create(filepath.Join(t.TempDir(), "net"), localnet.Options{Nodes: 3, Members: 3})
	check(err)
	defer network.Close()
	n := &node{}
	n.home, err = nodedir.Load(network.NodeDir("n1"))
	check(err)
	n.platform, err = platform.Open(n.home.Settings.Platform)
	check(err)
	n.register, err = peer.OpenRegister(n.home.Genesis, n.home.DirectoryPath(), slog.Default())
	check(err)
	check(os.MkdirAll(filepath.Join(n.home.DataDir, "ledger", "archive"), 0o700))
	check(os.Symlink(t.TempDir(), filepath.Join(n.home.DataDir, "state")))
	families, err := newMetrics(n).registry.Gather()
	check(err)
	var parts []string
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if family.GetName() == "tidewater_disk_free_bytes" && metric.GetGauge().GetValue() > 0 {
					parts = append(parts, label.GetValue())
				}
			}
		}
	}
	if want := []string{"data", "data/ledger", "data/ledger/archive", "data/state", "platform"}; !slices.Equal(parts, want) {
		t.Errorf("it reports the space of %v, want %v", parts, want)
	}
}
