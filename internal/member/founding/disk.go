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
func foundDisk(g *governance.Genesis, n *nodedir.Node) error {
	counter, err := platform.OpenNodeCounter(vfs.Default, g.ID(), n)
	if err != nil {
		return err
	}
	return errors.Join(datadir.Found(vfs.Default, n.DataDir, g, counter), counter.Close())
}
