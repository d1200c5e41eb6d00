package network

import (
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/version"
)

// A node from before version.OldestPeer neither stops stray copies nor keeps to dual control as this client expects, so it is sent no write.

// releasePatience keeps a node that is slow to give its status from seeming to be down.
const releasePatience = time.Second

// checkRelease finds out whether a node is too old. It asks nothing unless the ledger still accepts such a release.
func (n *Node) checkRelease(l *Link) {
	isOld := func(supports int) bool { return supports < version.OldestPeerSupports }
	if !slices.ContainsFunc(n.network.Listed().Codes, func(code governance.Code) bool { return isOld(code.Apply) }) {
		n.tooOld.Store(false)
		return
	}
	ctx, cancel := context.WithTimeout(n.life, releasePatience)
	defer cancel()
	if account, err := l.account(ctx); err == nil {
		n.tooOld.Store(isOld(account.Supports))
	}
}

// CheckReleases returns why no write may leave on the link, or nil.
func (l *Link) CheckReleases() error {
	for _, n := range [...]*Node{l.Node, l.Node.network.leader.Load()} {
		if n != nil && n.tooOld.Load() {
			return protocol.Failf(protocol.CodeUnavailable, "this program writes only to nodes of release %s or later, and %s is older: upgrade the nodes first, with their own release's commands", version.OldestPeer, n.Name)
		}
	}
	return nil
}
