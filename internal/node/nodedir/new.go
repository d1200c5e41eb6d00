package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/tidewater/internal/files"
)

// A founder's disk may be founded only before the node has run, or a wiped one would pass for whole. That
// genesis.json is there does not show that it has been, since anybody may have saved that file there. So a node's
// folder is marked from its creation until the install, or else until its first start.
const (
	newFile = "new"
	newText = "This node has never run. 'tidewater found install' removes this file; never put it back.\n"
)

// New tells whether the node is known to have been neither installed nor started.
func (n *Node) New() bool {
	_, err := os.Stat(n.path(newFile))
	return err == nil
}

// EndNew durably removes the mark.
func (n *Node) EndNew() error {
	if err := os.Remove(n.path(newFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.SyncDir(n.Dir)
}

// BeforeStart takes whether the node's platform counter has begun. It refuses to start a founder whose disk is
// yet to be founded, which could not be done afterwards.
func (n *Node) BeforeStart(counted bool) error {
	if listed, ok := n.Genesis.Roster().Directory().Node(n.Settings.Name); ok && listed.Key == n.Settings.Key && n.New() && !counted {
		return fmt.Errorf("node %s has a genesis that has not been installed: run 'tidewater found install %s --node %s'", listed.Name, n.path(GenesisFile), n.Dir)
	}
	return n.EndNew()
}

// HasRun tells whether the folder shows that the node has been started with a genesis.
func (n *Node) HasRun() bool {
	_, err := os.Lstat(n.path(LockFile))
	return err == nil && !n.New()
}
