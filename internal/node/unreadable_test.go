package node_test

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// n3 runs in the test's own process, on a disk whose pages the test can lose.
func TestANodeMendsWhatItsDiskCannotRead(t *testing.T) {
	w := newWard(t)
	w.archive()
	localnettest.StopStored(t, w.Network, "n3")
	for _, pattern := range []string{"state/store/*.table", "state/store/manifest", "ledger/1.base", "ledger/*.base", "ledger/*.log", "ledger/archive/*.pack", "ledger-id"} {
		t.Log("losing the first page of", pattern)
		fs := &disktest.BadPages{FS: vfs.Default}
		for _, path := range w.files("n3", pattern) {
			fs.Lose(path, 0, 1)
		}
		log, err := os.OpenFile(w.LogPath("n3"), os.O_WRONLY|os.O_APPEND, 0)
		w.must(err)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			if err := node.Run(ctx, w.NodeDir("n3"), node.Options{FS: fs, Log: slog.New(slog.NewTextHandler(log, nil))}); err != nil {
				t.Errorf("n3 stopped: %v", err)
			}
		})
		if pattern == "ledger/archive/*.pack" { // It takes a reader to find that.
			w.checkWhole()
		}
		w.await("the pages to be written again", func() bool { return fs.Lost() == 0 || t.Failed() })
		w.checkWhole()
		stop()
		running.Wait()
		w.must(log.Close())
	}
}
