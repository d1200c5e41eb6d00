package founding

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

// foundDisk stamps a founding node's disk, which lets it take part before any other node can confirm it.
// It leaves alone a node that has run.
func foundDisk(g *governance.Genesis, n *nodedir.Node) error {
	if n.HasRun() {
		return nil
	}
	counter, err := platform.OpenNodeCounter(vfs.Default, g, n)
	if err != nil {
		return err
	}
	if err = datadir.Found(datadir.Config{FS: vfs.Default, Dir: n.DataDir, Genesis: g, Node: n.Settings.Name}, counter); errors.Is(err, platform.ErrHasRun) && !n.New() {
		err = nil // its folder has been put together anew
	}
	return errors.Join(err, counter.Close())
}
