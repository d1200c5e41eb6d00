// Package office is the members' back offices in a fault run: desks that race over letters of credit,
// readers of feeds and lists, callers of two gateways, and an auditor. They run beside package load's clients,
// with connections and random choices of their own, and add to the same record.
package office

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet"
)

// Config describes the offices of a run.
type Config struct {
	load.Config
	Binary string // the tidewater whose gateway, export and audit are checked
	Dir    string // takes the gateways' log, and for a while the export
	From   uint64 // the size of the ledger when the run began
}

// Office is all the back offices.
type Office struct {
	Config
	*load.Witness
	network *localnet.Network
	prefix  string // keeps the documents of runs on one network apart
	classes map[governance.Class][]string
	clients map[string]*client.Client
}

// New opens a client for each founder.
func New(config Config, witness *load.Witness, network *localnet.Network) (*Office, error) {
	o := &Office{
		Config: config, Witness: witness, network: network, prefix: fmt.Sprintf("O%X", time.Now().Unix()),
		classes: map[governance.Class][]string{}, clients: map[string]*client.Client{},
	}
	for _, member := range network.Genesis.Charter.Members {
		// One write to a request, so that a denial names exactly the state that it judged.
		c, err := witness.OpenTrusting(member.Name, 1)
		if err != nil {
			o.Close()
			return nil, err
		}
		o.clients[member.Name], o.classes[member.Class] = c, append(o.classes[member.Class], member.Name)
	}
	return o, nil
}

// Close closes the clients.
func (o *Office) Close() {
	for _, c := range o.clients {
		c.Close()
	}
}

// The streams of random choices, apart from the load's. A caller's is also its session.
const (
	gatewayStream = 1 << 20
	deskStreams   = 2 << 20
	callerStreams = 3 << 20
	browserStream = 4 << 20
)

func (o *Office) random(stream int) *rand.Rand { return rand.New(rand.NewPCG(o.Seed, uint64(stream))) }

// Run works until ctx ends, and then lets the feeds catch up. An error means that the driver failed.
func (o *Office) Run(ctx context.Context) error {
	o.Add(func(r *record.Record) { r.Office = true })
	bank, shipper := o.classes[governance.Bank][0], o.classes[governance.Shipper][0]
	browser, err := o.Open(bank, 1)
	if err != nil {
		return err
	}
	defer browser.Close()
	pair, err := o.startGateways(bank, o.network.Profile(bank))
	if err != nil {
		return errors.Join(err, pair.close())
	}
	var writers, readers sync.WaitGroup
	var failure error
	writers.Go(func() { failure = pair.killInTurn(ctx, o.random(gatewayStream)) })
	// A desk and a caller together send about 250 writes a second.
	for i := range min(1+o.Rate/1000, 8) {
		writers.Go(func() { o.runDesk(ctx, deskStreams+i) })
		writers.Go(func() { pair.runCaller(ctx, callerStreams+i) })
	}
	writers.Go(func() { o.runBrowser(ctx, browser) })
	end := newFinish()
	for _, member := range []string{bank, shipper, ""} {
		readers.Go(func() { o.followFeed(end, member) })
	}
	readers.Go(func() { pair.followStream(end) })
	writers.Wait()
	// A feed of events shows no progress over other members' writes, so it needs a last one of its own.
	end.set(pair.send(context.Background(), pair.newPut("last", "last"), 0, 0).Position + 1)
	readers.Wait()
	return errors.Join(failure, pair.close(), o.succeed(ctx))
}

// pause waits for a random time of up to most, or until ctx ends.
func pause(ctx context.Context, random *rand.Rand, most time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(random.Int64N(int64(most)))):
	}
}
