package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// These scenarios hit the followers that writes pass through: on their way to the leader, and on their way
// from it to a distant region.

// clientEnds names the clients' end of the links from each region.
func (m *machines) clientEnds() (ends []string) {
	for region := 1; region <= m.regions; region++ {
		ends = append(ends, clientsIn(region))
	}
	return ends
}

// strandFrom cuts some nodes off from some clients, both ways. That excuses no wait.
func (l *local) strandFrom(ends, nodes []string) (lift func()) {
	lifts := []func(){l.begin(record.Fault{Kind: "strand", Nodes: nodes})}
	for _, end := range ends {
		for _, name := range nodes {
			lifts = append(lifts, l.links.Impose(end, name, cut), l.links.Impose(name, end, cut))
		}
	}
	return func() {
		for _, lift := range slices.Backward(lifts) {
			lift()
		}
	}
}

// goBetweens hits each follower of another region than the leader's, one after another. Nobody outside knows
// which of them relays, or which one a client uses, but each role is sure to be hit.
func goBetweens(l *local, round int) {
	region := 1 + (l.regionOf(l.leader)+l.draw.IntN(l.regions-1))%l.regions
	followers := l.lineUp(true)[1:]
	lag := proxy.Condition{Delay: between(l.draw, 300*time.Millisecond, 1500*time.Millisecond)}
	for _, name := range followers {
		if l.regionOf(name) != region {
			continue
		}
		victim := []string{name}
		impair := func(kind string, peers []string, out, in proxy.Condition) {
			defer l.impose(kind, victim, peers, out, in)()
			time.Sleep(outlast)
		}
		switch round % 7 {
		case 0:
			l.strike("kill", outlast, name)
		case 1: // as if its cable were pulled
			lift := l.strandFrom(l.clientEnds(), victim)
			l.strike("isolate", outlast, name)
			lift()
		case 2:
			impair("delay", l.voters, lag, lag)
		case 3: // it takes what clients send, and can pass none of it on
			l.strike("isolate", outlast, name)
		case 4: // it answers the leader, and passes nothing on to the others
			impair("mute", followers, cut, clean)
		case 5:
			l.strike("pause", outlast, name)
		case 6:
			l.aim(slowDiskBy(outlast), outlast, victim)()
		}
	}
}

// ownNode lets each region's clients reach one follower and no other node. They must still write, read and
// vote while the leader fails, and so must a client that starts meanwhile.
func ownNode(l *local, round int) { fewNodes(l, round, 1) }

// twoNodes is ownNode for profiles that trust neither node, so that each read and refusal needs both.
func twoNodes(l *local, round int) { fewNodes(l, round, 2) }

// confine lets each region's clients reach so many followers, and no other node.
func (l *local) confine(reached int) (kept []string, lift func()) {
	var lifts []func()
	followers := l.lineUp(true)[1:]
	for region := 1; region <= l.regions; region++ {
		first := max(0, slices.IndexFunc(followers, func(name string) bool { return l.regionOf(name) == region }))
		own := slices.Concat(followers, followers)[first : first+reached]
		others := slices.DeleteFunc(slices.Clone(l.voters), func(name string) bool { return slices.Contains(own, name) })
		kept, lifts = append(kept, own...), append(lifts, l.strandFrom([]string{clientsIn(region)}, others))
	}
	return kept, func() {
		for _, lift := range slices.Backward(lifts) {
			lift()
		}
	}
}

// detours cuts the one node that each region's clients reach off from the leader, in both directions or in one. In every
// fourth round that node is restarted too, and cannot be confirmed. The clients must be served all the same.
func detours(l *local, round int) {
	own, lift := l.confine(1)
	defer lift()
	ways := [][2]proxy.Condition{{cut, cut}, {cut, clean}, {clean, cut}, {cut, cut}}[round%4]
	defer l.impose("partial-partition", own, []string{l.leader}, ways[0], ways[1])()
	if round%4 == 3 {
		l.aim(kindNamed("kill"), 0, own)()
	}
	together(after(outlast, func() {}), func() { l.tryNewClient(fmt.Sprint("detours/", round)) })
}

// forgetful plays a firewall that restarts between all the machines. New connections work at once, so no wait is excused.
func forgetful(l *local, _ int) {
	proxies, ok := l.links.(*proxy.Network)
	if !ok {
		l.must(errors.New("the scenario forgetful needs proxies, and cannot run over real packets"))
		return
	}
	time.Sleep(outlast) // for long links to settle on their strands
	defer l.begin(record.Fault{Kind: "forget", Nodes: l.voters})()
	proxies.Forget()
	time.Sleep(outlast)
}

func fewNodes(l *local, round, reached int) {
	_, lift := l.confine(reached)
	defer lift()
	l.tryNewClient(fmt.Sprint("own-node/", round, "/before"))
	hit := l.aim(kindNamed([]string{"kill", "pause", "isolate", "power-loss"}[round%4]), outlast, []string{l.leader})
	together(after(between(l.draw, 0, time.Second), hit), l.changeRules)
	l.tryNewClient(fmt.Sprint("own-node/", round, "/after"))
}

// tryNewClient writes and reads through a client that has no connection yet.
func (l *local) tryNewClient(key string) {
	c, err := l.Open(l.Genesis.Charter.Members[0].Name, 1)
	if l.must(err); err != nil {
		return
	}
	defer c.Close()
	l.Write(c, trade.AppendRecord(key, key, nil, false), record.Write{})
	l.tryRead(c, key)
}

func (l *local) tryRead(c *client.Client, key string) {
	ctx, cancel := context.WithTimeout(context.Background(), check.Bound)
	defer cancel()
	if _, err := c.Get(ctx, client.Read{}, trade.RecordKey(key)); err != nil && ctx.Err() != nil {
		l.Late("a client that reaches a connected voter got no linearizable read in %v: %v", check.Bound, err)
	} else if err != nil {
		l.Incident("a client that reaches a connected voter is denied a linearizable read: %v", err)
	}
}
