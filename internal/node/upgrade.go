package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/version"
)

// acceptancePoll is how often a node that waits for its release to be accepted asks the others.
const acceptancePoll = 500 * time.Millisecond

// checkAccepted returns why the node must leave its data folder and its counter alone, or nil.
//
// An earlier release may be unable to use them once this one has opened them. If a majority did that before the members had
// accepted this release, the network could commit on neither release, and so could never hold the vote.
func (n *node) checkAccepted() error {
	isThis := func(c governance.Code) bool { return c.Version == version.Code }
	if n.counter.OpenedByThisRelease() || slices.ContainsFunc(n.register.Directory().Codes, isThis) {
		return nil
	}
	return fmt.Errorf("as far as it knows, the members have not accepted release %[1]s. It has changed nothing, so the release that it ran before can go on. "+
		"While that runs, vote on 'tidewater propose code --add %[1]s --supports %[2]d'", version.Code, governance.MaxApplyVersion)
}

// lookUpAcceptance is checkAccepted for a node that has just started. A recovery order does not list the accepted releases, so
// a voter that has only that to go by first reads its ledger, without opening it.
func (n *node) lookUpAcceptance(ctx context.Context) error {
	objection := n.checkAccepted()
	if objection == nil || n.register.Installed().Order() == nil || n.register.Proof() != nil || !n.counter.Claimed() {
		return objection
	}
	roster, err := recovery.RosterOn(ctx, n.home.Genesis, n.register.Installed(), n.home.DataDir, entry.TimeOf(time.Now()))
	if err != nil {
		return fmt.Errorf("%w. Its own ledger might show that they have, but could not be read (%w): start another new voter on this release, or mend that and start it again", objection, err)
	}
	n.register.AdmitCodes(roster)
	return n.checkAccepted()
}

// awaitAcceptance returns once checkAccepted has no objection, or ctx ends. The vote may have passed
// while this node was down, so it asks the others for the directory.
func (n *node) awaitAcceptance(ctx context.Context) error {
	objection := n.lookUpAcceptance(ctx)
	if objection == nil {
		return nil
	}
	n.unaccepted.Store(&objection)
	defer n.unaccepted.Store(nil)
	n.Log.Warn("waiting for this release to be accepted", "cause", objection)
	mesh, stop, err := n.standBy(objection.Error)
	if err != nil {
		return err
	}
	defer stop()

	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	asking.Go(func() { keepAsking(ctx, mesh) })
	for replaced := n.register.Replaced(); n.checkAccepted() != nil && ctx.Err() == nil; replaced = n.register.Replaced() {
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
	return nil
}

func keepAsking(ctx context.Context, mesh *peer.Mesh) {
	for ctx.Err() == nil {
		mesh.AskEveryone(ctx)
		select {
		case <-time.After(acceptancePoll):
		case <-ctx.Done():
		}
	}
}
