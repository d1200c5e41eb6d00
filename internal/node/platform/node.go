package platform

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/nodedir"
)

const namePoll = 200 * time.Millisecond

// OpenNodeCounter reads a real node's counter in a ledger, and keeps every other process from it until Close.
// It leaves the counter as it is until Claim.
func OpenNodeCounter(fs vfs.FS, g *governance.Genesis, n *nodedir.Node) (*Counter, error) {
	dir, owner := n.Settings.Platform, Owner{Ledger: g.ID(), Node: n.Settings.Name}
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, owner.folderName()+".lock"))
	if err != nil {
		return nil, fmt.Errorf("locking the platform counter in %s (is node %s running already, perhaps from a copy of its folder?): %w", dir, owner.Node, err)
	}
	c, err := openCounter(fs, dir, owner, firstCounter(g, n))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	stopWatch := c.watchName()
	c.release = func() error { return errors.Join(stopWatch(), lock.Close()) }
	return c, nil
}

// firstCounter returns where release 0.1.0 kept the node's counter. It is empty if that release cannot have run the
// ledger, since a counter under that name is then a namesake's.
func firstCounter(g *governance.Genesis, n *nodedir.Node) string {
	if g.Charter.ApplyVersion > 1 {
		return ""
	}
	return filepath.Join(n.Settings.Platform, n.Settings.Name+".counter")
}

// HasCounter tells whether any release has written a counter for the node in a ledger. The node may be running.
func HasCounter(g *governance.Genesis, n *nodedir.Node) bool {
	c, err := openCounter(vfs.Default, n.Settings.Platform, Owner{Ledger: g.ID(), Node: n.Settings.Name}, firstCounter(g, n))
	return err == nil && c.Begun()
}

// watchName looks after the file's name while the node is idle, and once more when it is stopped.
func (c *Counter) watchName() (stop func() error) {
	check := func() error {
		c.saving.Lock()
		defer c.saving.Unlock()
		return c.keepName()
	}
	stopping, last := make(chan struct{}), make(chan error)
	go func() {
		for {
			select {
			case <-time.After(namePoll):
				_ = check() // The next advance reports the failure.
			case <-stopping:
				last <- check()
				return
			}
		}
	}()
	return func() error {
		close(stopping)
		return <-last
	}
}
