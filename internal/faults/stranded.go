package faults

import (
	"context"
	"fmt"
	"net"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/faults/check"
	"tidewater.example/tidewater/internal/faults/record"
	"tidewater.example/tidewater/trade"
)

// clients is the clients' end of the links that they use, if the scenario gives them any.
const clients = "clients"

// linkClients returns a dialer that reaches the founding nodes through links that can fail.
func (m *machines) linkClients() (func(context.Context, string, string) (net.Conn, error), error) {
	proxies := map[string]string{}
	for _, name := range m.Nodes() {
		address, err := m.links.Link(clients, name)
		if err != nil {
			return nil, err
		}
		proxies[m.Address(name)] = address
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", proxies[address])
	}, nil
}

// stranded cuts the clients off from the leader or from all but the leader, in one direction or both,
// while the nodes stay connected. Without the leader they cannot write, but they can still read, and
// are told the truth. One such leader in three then dies, which must free them at once.
func stranded(l *local, round int) {
	order := l.lineUp(true)
	victims, directions := order[:1], 1+l.draw.IntN(3)
	if round%4 == 3 {
		victims = order[1:]
	}
	end := l.begin(record.Fault{Kind: "strand", Nodes: victims, Unreached: victims})
	var lifts []func()
	for _, name := range victims {
		if directions&1 != 0 {
			lifts = append(lifts, l.links.Impose(clients, name, cut))
		}
		if directions&2 != 0 {
			lifts = append(lifts, l.links.Impose(name, clients, cut))
		}
	}
	l.tryStranded(round)
	if round%4 == 2 {
		end() // the links stay cut, but to a node that no longer leads
		end = func() {}
		l.strike("kill", outlast, victims...)
	}
	for _, lift := range lifts {
		lift()
	}
	end()
}

// tryStranded takes longer than the bound. It writes and reads before and after the SDK has noticed the cut.
func (l *local) tryStranded(round int) {
	c := l.load.Client(l.Genesis.Charter.Members[0].Name)
	var steps []func()
	for i, delay := range []time.Duration{0, time.Second, outlast - time.Second/2} {
		key := fmt.Sprint("stranded/", round, "/", i)
		steps = append(steps, after(delay, func() { l.TryOnce(c, trade.AppendRecord(key, key, nil, false), time.Second/2) }), after(delay, func() {
			ctx, cancel := context.WithTimeout(context.Background(), check.Bound)
			defer cancel()
			if _, err := c.Get(ctx, client.Read{}, trade.RecordKey(key)); err != nil {
				l.Incident("a client that reaches a connected voter got no linearizable read in %v: %v", check.Bound, err)
			}
		}))
	}
	together(append(steps, func() { time.Sleep(outlast) })...)
}
