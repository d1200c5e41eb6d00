package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/platform"
)

// A node may wait for ever for the entries with which to mend its stores.
func TestANodeWithClosedStoresStillRaisesAlerts(t *testing.T) {
	network, err := localnet.Create(filepath.Join(t.TempDir(), "net"), localnet.Options{Nodes: 3, Members: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	n := &node{}
	if n.home, err = nodedir.Load(network.NodeDir("n1")); err != nil {
		t.Fatal(err)
	}
	if n.platform, err = platform.Open(n.home.Settings.Platform); err != nil {
		t.Fatal(err)
	}
	if n.register, err = peer.OpenRegister(n.home.Genesis, n.home.DirectoryPath(), slog.Default()); err != nil {
		t.Fatal(err)
	}
	families, err := newMetrics(n).registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]float64{"tidewater_info": 1, "tidewater_confirmed": 0, "tidewater_has_leader": 0, "tidewater_history_whole": 0}
	for _, family := range families {
		if family.GetMetric()[0].GetGauge().GetValue() == want[family.GetName()] {
			delete(want, family.GetName())
		}
	}
	if len(want) > 0 {
		t.Errorf("it does not report %v", want)
	}
}
