package budget

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

const (
	// newConnection is a round trip each for TCP, TLS and the Hello.
	newConnection = 3 * Trip
	// farProbe goes to a far node, which asks the leader.
	farProbe = 2 * Trip
	// leaderLost is how long a node takes to give up a silent leader, counted from the last write that reached it.
	leaderLost = Stall + Trip/2
	// newDetour is TCP, TLS and the request from a guide to a far node, and then the client's own TLS and Watch.
	newDetour = 5 * Trip
)

func TestOneFaultAtAClientFitsTheBound(t *testing.T) {
	for fault, steps := range map[string][]time.Duration{
		"its only node is far, and the connection is forgotten":   {Ping, Trip, Spare, Trip, ClientTick, newConnection, Trip, Commit},
		"that happens again and again":                            {Ping, Trip, LongestSpare, ClientTick, newConnection, Trip, Commit},
		"its only node is near, and the first dial is lost too":   {Ping, LongestSpare, ClientTick, ClientDial, Commit},
		"the route is cut beyond a far node, with a detour ready": {leaderLost, Trip / 2, Grace, 2 * Trip, ClientTick, 2 * Trip, Commit},
		"its near node answers pings and no writes":               {Stall, ClientTick, farProbe, Grace, ClientTick, Trip, Commit},
		"its near node's path is full, and it says busy":          {Busy, ClientTick, farProbe, Grace, Trip, Commit},
	} {
		t.Run(fault, func(t *testing.T) { fits(t, steps...) })
	}
}

// Each of these may not grow past its present sum.
func TestTheChainsOfAClientThatDoNotFit(t *testing.T) {
	const ms = time.Millisecond
	excess := func(chain string, worst time.Duration, steps ...time.Duration) func() error {
		return func() error { return known.Excess(chain, sum(t, steps...), Bound, worst) }
	}
	known.Bug(t, "rec4-route-cut-strands-own-node", // before the client has a detour in reserve
		excess("the way past a near guide", 2010*ms, leaderLost, Stranded, FirstDetours, newDetour, Commit))
	known.Bug(t, "rec4-route-cut-strands-own-node", // the client makes each round trip of the detour to its guide too
		excess("the way past a far guide", 3090*ms, leaderLost, Stranded, FirstDetours, 2*newDetour, Trip, Commit))
	known.Bug(t, "peak-backlog", excess("leaving a node that is silent after an outage", 2130*ms, WarmUp, farProbe, Grace, Commit))
	known.Bug(t, "peak-backlog", excess("leaving one that answers late", 4730*ms, AnsweringWarmUp, farProbe, Grace, Commit))
	known.Bug(t, "full-link", excess("leaving a node whose path is full", 4830*ms, Crowd, farProbe, Grace, Commit))
}
