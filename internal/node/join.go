package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/join"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/receipt"
)

// settleTime is how long a node watches its commit before it takes the log to be stuck, or moving again.
const settleTime = 2 * time.Second

func (n *node) folder() datadir.Config {
	options := n.Ledger
	options.CanFetch = true
	return datadir.Config{
		FS: n.FS, Dir: n.home.DataDir, Genesis: n.home.Genesis, CacheBytes: n.home.Settings.CacheBytes, Log: n.Log,
		Node: n.home.Settings.Name, Counter: n.counter, Ledger: options,
	}
}

func (s *session) newTransfers() *join.Node {
	return s.withBucket(&join.Node{
		Name: s.home.Settings.Name, Ledger: s.data.Ledger, State: s.data.State, Folder: s.data.Folder, Lineage: s.lineage,
		AskSnapshot: s.pipeline.AskSnapshot, Following: func() bool { return s.pipeline.Standing().Confirmed },
		OpenExport: s.openExport, Installed: s.register.Installed(), Peers: bulkPeers{s}, Log: s.Log,
	})
}

func (s *session) lineage() (receipt.Lineage, *entry.Certificate, error) {
	committed := s.pipeline.Committed()
	certificate := committed.Certificate
	links, err := s.pipeline.Links(committed)
	// After a snapshot from within a transition, the last link's path lies in the history that has yet to be filled in.
	// The earlier links are enough for that, though they do not reach the newest certificate.
	if errors.Is(err, ledger.ErrMissing) && len(links) > 0 {
		links, certificate, err = links[:len(links)-1], nil, nil
	}
	return receipt.Lineage{Genesis: s.home.Genesis.Hash(), First: s.home.Genesis.FirstSet(), Links: links}, certificate, err
}

// bulkPeers is the session as a join.Peers.
type bulkPeers struct{ *session }

func (p bulkPeers) Sources() (followers []string, leader string) {
	followers = slices.DeleteFunc(p.mesh.Linked(), p.register.Retired)
	if i := slices.Index(followers, p.pipeline.Standing().Leader); i >= 0 {
		leader = followers[i]
		followers = slices.Delete(followers, i, i+1)
	}
	return followers, leader
}

func (p bulkPeers) Listed() []governance.Peer { return p.register.Directory().Nodes }

func (p bulkPeers) Dial(ctx context.Context, name string) (net.Conn, error) {
	return p.mesh.DialBulk(ctx, name)
}

// serveBulk answers another node's bulk connection. A failure is that node's to notice and work around.
func (s *session) serveBulk(ctx context.Context, conn net.Conn, peer string) {
	if err := s.transfers.Serve(ctx, conn, peer); err != nil {
		s.Log.Debug("a bulk connection ended", "cause", err)
	}
}

// join keeps the history whole for as long as the session runs, and ends the session once a snapshot is
// ready to be installed.
func (s *session) join(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() { s.transfers.Keep(ctx) })
	keeping.Go(func() { s.dropAside(ctx) })
	for s.awaitNeed(ctx) {
		if err := s.fetchUntil(ctx, s.transfers.Fetch, s.logServes); err == nil {
			return s.install()
		} else if !errors.Is(err, context.Canceled) {
			return fmt.Errorf("fetching a snapshot: %w", err)
		}
	}
	return nil
}

// awaitNeed tells whether the node should fetch a snapshot, or else waits until ctx ends.
func (s *session) awaitNeed(ctx context.Context) bool {
	for {
		select {
		case <-s.pipeline.NeedSnapshot:
			return true
		case <-time.After(settleTime):
			if s.awaitsRetiree() {
				s.Log.Warn("the ledger on this disk ends before a change of voters, and there is no leader; fetching a snapshot to learn the present voters")
				return true
			}
			s.transfers.DropOutdated(s.data.Folder)
		case <-ctx.Done():
			return false
		}
	}
}

// awaitsRetiree tells whether the node waits to compare its log with that of a voter who has provably retired since.
// No answer will come, and with no leader only a snapshot can bring it past that change.
func (s *session) awaitsRetiree() bool {
	return s.pipeline.Standing().Leader == "" && !s.register.Retired(s.home.Settings.Name) &&
		slices.ContainsFunc(s.lastVitals().Unheard, s.register.Retired)
}

// logServes waits a while, and tells whether the log has turned out to serve after all. The replica hears whether the
// snapshot got on in that time.
func (s *session) logServes(ctx context.Context) bool {
	before := s.transfers.Progress()
	select {
	case <-time.After(settleTime):
	case <-ctx.Done():
		return false
	}
	if after := s.transfers.Progress(); before != nil && after != nil && (after.Done > before.Done || after.Phase == join.PhaseBuilding) {
		s.pipeline.Do(s.pipeline.Replica.SnapshotArrives)
	}
	select {
	case <-s.pipeline.NeedSnapshot:
		return false
	default:
		return s.pipeline.Standing().Leader != ""
	}
}

// fetchUntil fetches a snapshot. It calls needless over and over, and gives up once that is true.
func (s *session) fetchUntil(ctx context.Context, fetch func(context.Context, datadir.Config) error, needless func(context.Context) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		for ctx.Err() == nil {
			if needless(ctx) {
				cancel()
			}
		}
	})
	return fetch(ctx, s.data.Folder)
}

// install ends the session after a fetch, so that the next one finds the snapshot in place.
func (s *session) install() error {
	s.installed = true
	return reopen{reason: "installing a verified snapshot"}
}
