package node_test

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/trade"
)

// hungPacks is hungReads for the history.
type hungPacks struct{ hungReads }

func (fs *hungPacks) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".pack") {
		return file, err
	}
	return hungFile{slowFile{File: file}, &fs.hungReads}, nil
}

func TestANewWritesReceiptDoesNotWaitForTheReviewOfARepeat(t *testing.T) {
	effort.Long(t)
	w, old := newWard(t), trade.AppendRecord("old", "old", nil, false)
	_, err := w.writer.Write(patient(t), old)
	w.must(err)
	for i := range 40 { // so that it is not among the last entries, which a node keeps in memory
		w.updateCold(strings.Repeat("r", i+1))
	}
	w.checkWhole()
	localnettest.StopStored(t, w.Network, "n3")
	fs := &hungPacks{hungReads{FS: vfs.Default, released: make(chan struct{})}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	defer close(fs.released)
	running.Go(func() {
		if err := node.Run(t.Context(), w.NodeDir("n3"), node.Options{FS: fs, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Errorf("n3 stopped: %v", err)
		}
	})
	w.checkWhole()
	profile := *w.writer.Profile()
	profile.Trust, profile.Addresses = []string{"n3"}, map[string]string{"n1": "no address", "n2": "no address"}
	c, err := client.New(&profile, w.Genesis, client.Options{Ephemeral: true, NoDetours: true})
	w.must(err)
	defer c.Close()
	_, err = c.AwaitLeader(patient(t))
	w.must(err)

	fs.hangs.Store(true)
	answered := make(chan error, 1)
	c.Submit(patient(t), []entry.Write{trade.AppendRecord("new", "new", nil, false), old}, func(index int, _ *client.Saved, err error) {
		if index == 0 {
			answered <- err
		}
	})
	eventually(t, func() error {
		_, err := w.writer.Record(patient(t), client.Read{Node: "n1"}, "new")
		return err
	})
	select {
	case err := <-answered:
		w.must(err)
	case <-time.After(2 * time.Second):
		t.Error("a write has been committed for 2 s, and has no receipt")
	}
}
