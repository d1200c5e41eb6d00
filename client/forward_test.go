package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

func TestMemberThatReachesOnlyItsOwnNodeWritesVotesAndReadsAcrossFailovers(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	first := must(network.Leader(t.Context()))
	own := slices.DeleteFunc(network.Nodes(), func(name string) bool { return name == first })[1]
	peer, _ := network.Genesis.Roster().Directory().Node(own)
	c := must(client.Open(network.Profile(peer.Owner), client.Options{NoDetours: true, Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != own {
			return nil, errors.New("the firewall forbids it")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}))
	defer c.Close()

	for round := range 3 {
		leader := must(network.Leader(t.Context()))
		if named, err := c.AwaitLeader(t.Context()); err != nil || !c.CanWrite(t.Context()) {
			t.Fatalf("round %d: the client takes %q for the leader, and cannot write: %v", round, named, err)
		}
		// The leader dies amid a stream of writes. If it is the member's own node, nothing can go on without it.
		var writers sync.WaitGroup
		begun := make(chan struct{})
		writers.Go(func() {
			for i := range 60 {
				if i == 10 {
					close(begun)
				}
				if _, err := c.Write(t.Context(), record(100*round+i)); err != nil {
					t.Errorf("round %d, write %d: %v", round, i, err)
				}
			}
		})
		<-begun
		err := network.Kill(leader)
		if leader == own {
			err = errors.Join(err, network.Up(t.Context()))
		}
		if writers.Wait(); err != nil {
			t.Fatal(err)
		}
		if rows := must(c.Get(t.Context(), client.Read{}, trade.RecordKey(record(100*round+59).Document))); rows.Values[0] == nil {
			t.Errorf("round %d: a saved record cannot be read", round)
		}
		motion := governance.Motion{Action: governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: fmt.Sprint("9.9.", round), Apply: 9}}}}}
		id, _, err := c.Propose(t.Context(), fmt.Sprint("proposal", round), motion)
		if err == nil {
			_, err = c.Vote(t.Context(), id, true)
		}
		if err = errors.Join(err, network.Up(t.Context())); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
