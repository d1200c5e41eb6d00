package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// Found makes a test network for other machines to run, with a node at each address. Those past the
// first voters are spares, which a Change can vote in. Each machine needs its node's folder and its
// own copy of the platform's, at the same relative paths.
func Found(dir string, voters int, addresses []string) error {
	if len(addresses) < voters {
		return fmt.Errorf("%d voters need as many addresses, not %d", voters, len(addresses))
	}
	byName := map[string]string{}
	for i, address := range addresses {
		byName[nodeName(i+1)] = address
	}
	network, err := localnet.Create(dir, localnet.Options{
		Nodes: voters, Address: func(name string) string { return byName[name] },
		Settings: func(s *nodedir.Settings) {
			_, port, _ := net.SplitHostPort(byName[s.Name]) // the genesis refuses a malformed address
			s.Listen, s.Threads, s.Seeds = ":"+port, 0, addresses
		},
	})
	for i := voters; i < len(addresses) && err == nil; i++ {
		founders := network.Genesis.Charter.Members
		_, err = network.AddNode(nodeName(i+1), founders[i%len(founders)].Name, addresses[i])
	}
	return err
}

// Change is a vote on the nodes, at a time after the load begins.
type Change struct {
	At          time.Duration
	Add, Retire []string
}

// Watch loads a network that runs elsewhere, while somebody else makes it fail, and judges the record.
// networkDir holds its genesis, members and nodes' cards. A node counts as down while several tries in a row
// fail to reach its port from here.
func Watch(ctx context.Context, config Config, networkDir string, changes []Change) (*check.Report, error) {
	network, err := localnet.Open(networkDir, localnet.Options{})
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	err = conduct(ctx, config, network, func(ctx context.Context, t *exercise) {
		var steps []func()
		for _, name := range network.Nodes() {
			steps = append(steps, func() { t.probe(ctx, name) })
		}
		for _, change := range changes {
			steps = append(steps, after(change.At, func() { t.change(change) }))
		}
		together(steps...)
	})
	if err != nil {
		return nil, err
	}
	return Judge(config.Dir)
}

func (t *exercise) change(change Change) {
	nodes := governance.NodeChange{Retire: change.Retire}
	for _, name := range change.Add {
		card, err := founding.ReadCard(t.network.NodeDir(name))
		if t.must(err); err != nil {
			return
		}
		nodes.Add = append(nodes.Add, *card.Node)
	}
	t.pass(governance.Action{Nodes: nodes})
}

// probe tries a node's port until ctx ends, and then records when the node was down.
func (t *exercise) probe(ctx context.Context, name string) {
	address := t.network.Address(name)
	for _, fault := range downtimes(name, probe(ctx, func() outcome { return knock(address) })) {
		t.Say("%v", fault)
		t.Add(func(r *record.Record) { r.Faults = append(r.Faults, fault) })
	}
}
