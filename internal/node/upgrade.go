package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
)

// acceptancePoll is how often a node that waits for its release to be accepted asks the others.
const acceptancePoll = 500 * time.Millisecond

// checkWayBack returns why the node must leave its folders alone, or nil.
//
// Opening a folder of release 0.1.0 takes that release's state away, and the first stamp its counter. If the
// members have not accepted this release, a majority that did so could commit on neither. Release 0.2.0 needs
// no such care: it reads all that this one writes, and shares its counter.
func (n *node) checkWayBack() error {
	if (n.counter.Claimed() || !n.counter.Begun()) && !state.HasReleased(n.folder().ReleasedState()) {
		return nil
	}
	return n.register.Directory().CheckReport(n.platform.Report(n.home, 0))
}

// awaitAcceptance returns once checkWayBack has no objection, or ctx ends. The vote may have passed
// while this node was down, so it asks the others for the directory, which every release gives.
func (n *node) awaitAcceptance(ctx context.Context) {
	defer n.unaccepted.Store(nil)
	for mesh := n.newMesh(0); ctx.Err() == nil; {
		err := n.checkWayBack()
		if err == nil {
			return
		}
		if n.unaccepted.Swap(&err) == nil {
			n.Log.Warn("leaving the folders of release 0.1.0 as they are; have this release accepted, or run that one again", "cause", err)
		}
		known := n.register.Directory()
		if mesh.AskEveryone(ctx); n.register.Directory() == known {
			select {
			case <-time.After(acceptancePoll):
			case <-ctx.Done():
			}
		}
	}
}

// openFolder opens the data folder, once no earlier release can start with the counter.
func (n *node) openFolder() (*datadir.Data, error) {
	if err := n.counter.Claim(); err != nil {
		return nil, err
	}
	return datadir.Open(n.folder())
}

// openStopped opens the data folder for a command, with the same care for the way back as a start takes.
func (n *node) openStopped() (data *datadir.Data, err error) {
	if n.register, err = peer.OpenRegister(n.home.Genesis, n.home.DirectoryPath(), slog.New(slog.DiscardHandler)); err != nil {
		return nil, err
	}
	if n.platform, err = platform.Open(n.home.Settings.Platform); err != nil {
		return nil, err
	}
	if n.counter, err = platform.OpenNodeCounter(n.FS, n.home.Genesis, n.home); err != nil {
		return nil, err
	}
	defer n.counter.Close()
	if err := n.checkWayBack(); err != nil {
		return nil, fmt.Errorf("release 0.1.0 still needs the folder of node %s, which this one would migrate: %w", n.home.Settings.Name, err)
	}
	return n.openFolder()
}
