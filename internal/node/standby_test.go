package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/pipeline"
)

// n3 is held at the last step of putting its parts together, which stands for a long replay.
func TestANodeThatRebuildsItsStateCarriesDetours(t *testing.T) {
	w := newWard(t)
	w.write(10, 0)
	w.checkWhole()
	localnettest.StopStored(t, w.Network, "n3")
	w.must(os.RemoveAll(filepath.Join(w.DataDir("n3"), "state", "store")))
	replaying, replayed := context.WithCancel(t.Context())
	hold := func(mesh pipeline.Mesh) pipeline.Mesh {
		<-replaying.Done()
		return mesh
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := node.Run(t.Context(), w.NodeDir("n3"), node.Options{Links: hold, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Errorf("n3 stopped: %v", err)
		}
	})
	onlyN3 := func(ctx context.Context, name, address string) (net.Conn, error) {
		if name != "n3" {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	c, err := client.Open(filepath.Join(w.Dir, "members", "bank1"), client.Options{Ephemeral: true, Dial: onlyN3})
	w.must(err)
	defer c.Close()
	_, err = c.Write(patient(t), w.nextWrite(0))
	w.must(err)
	replayed()
	w.checkWhole()
}
