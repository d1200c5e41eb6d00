package platform

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/nodedir"
)

const namePoll = 200 * time.Millisecond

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
	stopWatch := c.watchName()
	c.release = func() error { return errors.Join(stopWatch(), lock.Close()) }
	if n.Genesis == nil || releaseRuns(n.Genesis) {
		if err := c.findReleased(owner.Node, n.DataDir); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// releaseRuns tells whether release 0.1.0 can have run a ledger. Beside any other, its counter is a namesake's.
func releaseRuns(g *governance.Genesis) bool { return g.Charter.ApplyVersion <= 1 }

// HasCounter tells whether any release has written a counter for the node in a ledger. The node may be running.
func HasCounter(g *governance.Genesis, n *nodedir.Node) bool {
	written := func(name string) bool {
		info, err := os.Stat(filepath.Join(n.Settings.Platform, name))
		return err == nil && info.Size() > 0
	}
	return written(Owner{Ledger: g.ID(), Node: n.Settings.Name}.fileName()) || releaseRuns(g) && written(releasedName(n.Settings.Name))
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
