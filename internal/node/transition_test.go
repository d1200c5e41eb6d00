package node_test

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/replica"
)

// uninvited is a node that hears no invitation to lead, and no candidate but one, until it is let. Nor does it get the first
// entries, so with an empty disk it takes a snapshot.
type uninvited struct {
	peer.Handler
	leader string // On a starved machine it may have to be elected again.
	let    *atomic.Bool
}

func (u uninvited) Receive(from string, lane peer.Lane, frame []byte) error {
	if lane != peer.Forward && !u.let.Load() {
		if m, err := replica.Decode(frame); err == nil && (m.Kind == consensus.KindInvite || m.Kind == consensus.KindAppend && m.Size == 1 ||
			m.Kind == consensus.KindAskPreVote && from != u.leader) {
			return nil
		}
	}
	return u.Handler.Receive(from, lane, frame)
}

// The leader retires and finds no heir, so the transition lasts. Only a node that can prove the transition entry can end it.
func TestANodeThatTookItsSnapshotInATransitionFillsItsHistory(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	w := &ward{Network: network, t: t, writer: localnettest.Client(t, network, network.Members()[0]), saved: map[uint64][]byte{}}
	leader, err := w.Leader(patient(t))
	w.must(err)
	var let atomic.Bool
	run := func(name string) (stop func()) {
		log, err := os.Create(w.LogPath(name))
		w.must(err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			defer log.Close()
			if err := node.Run(ctx, w.NodeDir(name), node.Options{
				Log: slog.New(slog.NewTextHandler(log, nil)), Limits: replica.Limits{SnapshotLag: 500},
				Listener: func(h peer.Handler) peer.Handler { return uninvited{h, leader, &let} },
			}); err != nil {
				t.Errorf("%s stopped: %v", name, err)
			}
		})
		t.Cleanup(running.Wait)
		return func() { cancel(); running.Wait() }
	}
	followers, stops := slices.DeleteFunc(w.Nodes(), func(name string) bool { return name == leader }), map[string]func(){}
	for _, name := range followers {
		w.must(w.Stop(name))
		stops[name] = run(name)
		w.must(w.AwaitConfirmed(patient(t), name))
	}
	retire(t, network, leader)
	w.awaitLog(leader, "beginning the transition")
	w.write(3000, 0)

	wiped := followers[0]
	stops[wiped]()
	w.must(os.RemoveAll(w.DataDir(wiped)))
	run(wiped)
	w.awaitLog(wiped, "installing a verified snapshot")
	w.awaitLog(wiped, "the history is whole")
	let.Store(true)
	awaitNode(t, network, safeToStop)
}
