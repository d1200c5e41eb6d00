package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// Config says how hard to push.
type Config struct {
	Seed     uint64
	Rate     int // new entries a second
	Batch    int // the most writes under one signature
	Sessions int
	Regions  time.Duration // the round trip between regions, if the nodes and clients are spread over some
}

// Load is the clients of one run.
type Load struct {
	Config
	*Witness
	prefix  string // keeps the documents of runs on one network apart
	members []governance.Card
	clients map[string][]*client.Client
	bills   billPool
	all     []*client.Client
}

// New opens two clients for each founder, and one for each session. A founder's second client has its answers checked as
// its profile says, and so has one session more than the config asks for. The others take each node's word.
func New(config Config, witness *Witness, genesis *governance.Genesis) (*Load, error) {
	l := &Load{
		Config: config, Witness: witness, members: genesis.Charter.Members,
		prefix: fmt.Sprintf("F%X", time.Now().Unix()), clients: map[string][]*client.Client{},
	}
	trusting := 2*len(l.members) + config.Sessions
	for i := range trusting + min(1, config.Sessions) {
		member, open := l.members[i%len(l.members)].Name, witness.OpenTrusting
		if i/len(l.members) == 1 || i == trusting {
			open = witness.Open
		}
		c, err := open(member, config.Batch)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.clients[member], l.all = append(l.clients[member], c), append(l.all, c)
	}
	return l, nil
}

// Close closes the clients.
func (l *Load) Close() {
	for _, c := range l.all {
		c.Close()
	}
}

// Client returns a client of a founder.
func (l *Load) Client(member string) *client.Client { return l.clients[member][1] }

// Connect waits until every client has found the leader.
func (l *Load) Connect(ctx context.Context) error {
	for _, c := range l.all {
		if _, err := c.AwaitLeader(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Run sends until ctx ends, and then waits for every answer.
func (l *Load) Run(ctx context.Context) {
	var all sync.WaitGroup
	for i, c := range l.all[2*len(l.members):] {
		all.Go(func() { l.runSession(ctx, i+1, c) })
	}
	all.Go(func() { l.sendPremature(ctx) })
	l.sendTraffic(ctx)
	all.Wait()
}
