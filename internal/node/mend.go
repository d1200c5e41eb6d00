package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/join"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

const (
	// longReplay is the number of entries above which a snapshot is quicker than replaying them.
	longReplay = 2 << 20
	// offerWait is how long a node with no state waits for a snapshot to be offered, before it replays.
	offerWait = 5 * time.Second
	mendPoll  = 20 * time.Millisecond
	seedPause = 2 * time.Second
)

// seeksState tells whether the state is so far behind the ledger that it should come from peers.
func (s *session) seeksState() bool {
	return !s.soughtState && s.data.State.Size() == 0 && s.data.Ledger.Committed() > cmp.Or(s.Limits.SnapshotLag, longReplay)
}

// mend is a session with no replica, for stores from which none can start. It gets from peers the
// entries that the replay lacks, or a snapshot in place of a long replay.
//
// It discards nothing, and meanwhile serves its own history and what it can read of its state. So even if every
// node is damaged, each in another place, they all come back with all that they had vouched for.
func (s *session) mend(stop context.Context) error {
	start, err := s.counter.Begin()
	if err != nil {
		return fmt.Errorf("counting this start: %w", err)
	}
	listener, err := net.Listen("tcp", s.home.Settings.Listen)
	if err != nil {
		return err
	}
	s.Log.Warn("mending the stores from peers; the node takes no other part until that is done",
		"state", s.data.State.Size(), "commit", s.data.Ledger.Committed(), "holes", len(s.data.Ledger.Missing()))
	s.mesh = s.newMesh(start)
	s.transfers = s.withBucket(&join.Node{
		Name: s.home.Settings.Name, Ledger: s.data.Ledger, State: s.data.State, Folder: s.data.Folder, Lineage: s.provedLineage,
		OpenExport: s.openExport, Installed: s.register.Installed(), Peers: listedPeers{bulkPeers{s}}, Log: s.Log,
	})
	if !s.data.Replayable() {
		if s.transfers.OldState = s.data.Salvage(); s.transfers.OldState != nil {
			defer s.transfers.OldState.Close()
		}
	}
	s.mending.Store(s.transfers)
	defer s.mending.Store(nil)
	ctx, cancel := context.WithCancel(stop)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer cancel()
	parts.Go(func() { s.accept(ctx, listener) })
	parts.Go(func() { s.transfers.Keep(ctx) })
	parts.Go(func() { s.seekDirectory(ctx) })

	if _, rift := s.data.Ledger.Rift(); rift {
		return s.patchLog(ctx)
	}
	err = context.Canceled
	if s.seeksState() {
		s.soughtState = true
		err = s.fetchIfOffered(ctx)
	}
	if errors.Is(err, context.Canceled) && !s.data.Replayable() {
		s.transfers.Survey(ctx, s.data.State.Size())
		err = s.fetchUntilReplayable(ctx)
	}
	switch {
	case err == nil:
		return s.install()
	case !errors.Is(err, context.Canceled):
		return fmt.Errorf("fetching a snapshot: %w", err)
	}
	// A retired node is given nothing. It goes on serving what it holds, and only an export can still mend it.
	for ctx.Err() == nil && s.retired() && !s.data.Replayable() {
		time.Sleep(folderPoll)
	}
	if ctx.Err() != nil {
		return nil
	}
	return reopen{reason: "the ledger can be replayed"}
}

// mendingRefusal is all that a mending session tells a client.
func (s *session) mendingRefusal() *protocol.Failure {
	if s.retired() {
		return protocol.MendingRetiree(s.stillNeeded())
	}
	return protocol.Mending(s.unmendable())
}

// unmendable says why a mending node can get its state neither from the others nor by a replay, or is empty. It goes on trying,
// since a copy may turn up.
func (n *node) unmendable() string {
	transfers := n.mending.Load()
	if transfers == nil || transfers.NoState() == "" {
		return ""
	} else if count := transfers.Copies(); len(count.Lost)+len(count.Accepted) > 0 {
		return fmt.Sprintf("it cannot make its state again, since no node in reach holds entries %s, and none gives a whole state (%s). Remove no node's data. "+
			"Start a node that has those entries or a sound state, or give this one an export or a bucket that has them. With neither, only a recovery can go on",
			copies.Describe(copies.Union(count.Lost, count.Accepted)), transfers.NoState())
	}
	return ""
}

// fetchUntilReplayable waits for the holes to be filled. If that takes long it fetches a snapshot meanwhile,
// since the entries that the replay lacks may be lost for good. It returns nil only once it has one.
func (s *session) fetchUntilReplayable(ctx context.Context) error {
	replayable := func(context.Context) bool {
		time.Sleep(mendPoll)
		return s.data.Replayable() || s.retired()
	}
	for began := time.Now(); time.Since(began) < offerWait; {
		if replayable(ctx) || ctx.Err() != nil {
			return context.Canceled
		}
	}
	return s.fetchUntil(ctx, s.transfers.Fetch, replayable)
}

// seekDirectory asks the seeds who the nodes are until ctx ends, since all those that this node knew may
// have been replaced. It may learn that it has been replaced itself.
func (s *session) seekDirectory(ctx context.Context) {
	for ctx.Err() == nil {
		s.mesh.AskSeeds(ctx)
		select {
		case <-time.After(seedPause):
		case <-ctx.Done():
		}
	}
}

// fetchIfOffered gives up if no snapshot is on its way for a while: the others may be waiting for this node.
func (s *session) fetchIfOffered(ctx context.Context) error {
	busyAt := time.Now()
	return s.fetchUntil(ctx, s.transfers.FetchIfSound, func(context.Context) bool {
		time.Sleep(mendPoll)
		if p := s.transfers.Progress(); p != nil && (p.Phase == join.PhaseSnapshot || p.Phase == join.PhaseBuilding) {
			busyAt = time.Now()
		}
		return time.Since(busyAt) > offerWait
	})
}

// provedLineage is what a node knows of the node sets without its state: what came with the directory.
func (s *session) provedLineage() (receipt.Lineage, *entry.Certificate, error) {
	lineage := receipt.Lineage{Genesis: s.home.Genesis.Hash(), First: s.home.Genesis.FirstSet()}
	if proof := s.register.Proof(); proof != nil {
		lineage.Links = proof.Links
	}
	return lineage, s.data.Ledger.Certificate(), nil
}

// listedPeers is the nodes of the last directory known, for a session that keeps no links.
type listedPeers struct{ bulkPeers }

func (p listedPeers) Sources() (followers []string, leader string) {
	for _, listed := range p.register.Directory().Nodes {
		if listed.Name != p.home.Settings.Name && !p.register.Retired(listed.Name) {
			followers = append(followers, listed.Name)
		}
	}
	return followers, ""
}
