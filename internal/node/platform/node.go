package platform

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// OpenNodeCounter opens a real node's counter, and keeps every other process from it until Close. Call it
// before anything changes the node's data folder.
func OpenNodeCounter(fs vfs.FS, ledger entry.ID, n *nodedir.Node) (*Counter, error) {
	dir, owner := n.Settings.Platform, Owner{Ledger: ledger, Node: n.Settings.Name}
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, owner.fileName()+".lock"))
	if err != nil {
		return nil, fmt.Errorf("locking the platform counter in %s (is node %s running already, perhaps from a copy of its folder?): %w", dir, owner.Node, err)
	}
	c, err := OpenCounter(fs, dir, owner)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if c.lock = lock; c.last.Sync == 0 {
		if c.released, err = findReleased(fs, dir, owner.Node, n.DataDir); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}
