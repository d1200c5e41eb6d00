package budget

import (
	"testing"
	"time"
)

// newLink is a round trip each for TCP, TLS and the greeting.
const newLink = 3 * Trip

func TestOneFaultBetweenNodesFitsTheBound(t *testing.T) {
	for fault, steps := range map[string][]time.Duration{
		"a verdict is lost":                       {Verdict(Trip), Commit},
		"a lane is stuck, crowded or not":         {Trip, LateBlock, StuckLane(Trip), LinkTick, newLink, Commit},
		"a lane of a nearer link is stuck":        {Trip / 9, LateBlock, StuckLane(Trip / 9), LinkTick, newLink / 9, Commit},
		"a strand stalls on a crowded path":       {CrowdedResend, 3 * Trip, LinkTick, Commit},
		"a firewall forgets a link's connections": {QuietLink, LinkTick, newLink, Commit},
		"it loses the first dial too":             {QuietLink, LinkTick, NodeDial, newLink, Commit},
		"it stops the link's datagrams too":       {Datagrams, LinkTick, newLink, Commit},
		"the leader has a queue":                  {Line, Queue, Commit},
		"the leader's links are narrow":           {FullLeader, NarrowQueue, Commit},
	} {
		t.Run(fault, func(t *testing.T) { fits(t, steps...) })
	}
}
