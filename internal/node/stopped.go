package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/platform"
)

// holdStopped readies the node whose folder is dir for a command that opens its data folder, and keeps it from
// starting until release is called. As a start does, it changes nothing unless the members have accepted this release.
func holdStopped(dir string) (_ *node, release func() error, err error) {
	home, err := nodedir.Load(dir)
	if err != nil {
		return nil, nil, err
	}
	lock, err := home.Lock()
	if err != nil {
		return nil, nil, err
	}
	n := &node{Options: Options{FS: vfs.Default}, home: home}
	if n.counter, err = platform.OpenNodeCounter(n.FS, home.Genesis, home); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	release = func() error { return errors.Join(n.counter.Close(), lock.Close()) }
	if err := n.checkStopped(); err != nil {
		return nil, nil, errors.Join(err, release())
	}
	return n, release, nil
}

func (n *node) checkStopped() (err error) {
	if n.platform, err = platform.Open(n.home.Settings.Platform); err != nil { // Its volume may be late too.
		return err
	}
	if n.register, err = peer.OpenRegister(n.home.Genesis, n.home.DirectoryPath(), slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	if err := n.lookUpAcceptance(context.Background()); err != nil {
		return fmt.Errorf("the folder of node %s stays closed: %w", n.home.Settings.Name, err)
	}
	return nil
}
