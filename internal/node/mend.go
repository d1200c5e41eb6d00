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
	"tidewater.example/tidewater/internal/join"
	"tidewater.example/tidewater/internal/ledger"
	"tidewater.example/tidewater/internal/state"
	"tidewater.example/tidewater/receipt"
)

const (
	// maxRebuilds bounds how often one process reopens its stores after damage. A disk that keeps
	// failing needs a person.
	maxRebuilds = 3
	// longReplay is the number of entries above which a snapshot is quicker than replaying them.
	longReplay = 2 << 20
	// offerWait is how long a node with no state waits for a snapshot to be offered, before it replays.
	offerWait = 5 * time.Second
	mendPoll  = 20 * time.Millisecond
)

// recover turns a failure that a rebuild can mend into a reopen. Both stores remember the damage that
// they have met, so the next session does the rest.
func (s *session) recover(err error) error {
	if !errors.Is(err, state.ErrDamaged) && !errors.Is(err, ledger.ErrMissing) {
		return err
	}
	if s.rebuilds++; s.rebuilds > maxRebuilds {
		return fmt.Errorf("the data folder keeps turning out damaged; replace the disk and start the node with an empty folder: %w", err)
	}
	s.soughtState = false
	return reopen{reason: fmt.Sprint("rebuilding after damage: ", err)}
}

// seeksState tells whether the state is so far behind the ledger that it should come from peers.
func (s *session) seeksState() bool {
	return !s.soughtState && s.data.State.Size() == 0 && s.data.Ledger.Committed() > cmp.Or(s.Limits.SnapshotGap, longReplay)
}

// mend is a session with no replica, for stores from which none can start. It gets from peers the
// entries that the replay lacks, or a snapshot in place of a long replay.
//
// It discards nothing, and serves its own history meanwhile. So even if every node is damaged, each in
// another place, they all come back with all that they had vouched for.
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
	s.transfers = &join.Node{Ledger: s.data.Ledger, State: s.data.State, Lineage: s.firstLineage, Peers: listedPeers{bulkPeers{s}}, Log: s.Log}
	ctx, cancel := context.WithCancel(stop)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer cancel()
	parts.Go(func() { s.accept(ctx, listener) })
	parts.Go(func() { s.transfers.Keep(ctx) })

	if s.seeksState() {
		s.soughtState = true
		if err := s.fetchIfOffered(ctx); err == nil {
			return s.install()
		} else if !errors.Is(err, context.Canceled) {
			return fmt.Errorf("fetching a snapshot: %w", err)
		}
	}
	if !s.data.Replayable() {
		s.transfers.Survey(ctx, s.data.State.Size())
	}
	for !s.data.Replayable() && ctx.Err() == nil {
		time.Sleep(mendPoll)
	}
	if ctx.Err() != nil {
		return nil
	}
	return reopen{reason: "the ledger can be replayed"}
}

// fetchIfOffered gives up if no snapshot is on its way for a while: the others may be waiting for this node.
func (s *session) fetchIfOffered(ctx context.Context) error {
	busyAt := time.Now()
	return s.fetchUntil(ctx, func(context.Context) bool {
		time.Sleep(mendPoll)
		if p := s.transfers.Progress(); p != nil && (p.Phase == join.PhaseSnapshot || p.Phase == join.PhaseBuilding) {
			busyAt = time.Now()
		}
		return time.Since(busyAt) > offerWait
	})
}

// firstLineage is what a node knows of the node sets without its state.
func (n *node) firstLineage() (receipt.Lineage, *entry.Certificate, error) {
	return receipt.Lineage{Genesis: n.home.Genesis.Hash(), First: n.home.Genesis.FirstSet()}, nil, nil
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
