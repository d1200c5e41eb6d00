package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// The client reaches one follower. That has lost its link to the leader, but both still reach the third voter.
func TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone(t *testing.T) {
	r := startRig(t)
	c := r.openAs(r.profile("bank1"), client.Options{Ephemeral: true, Dial: only(r.lagging)})
	must(c.Write(t.Context(), trade.AppendRecord("key", "before", nil, false)))
	r.links.Impose(r.lagging, r.leader, proxy.Condition{Cut: true})
	r.links.Impose(r.leader, r.lagging, proxy.Condition{Cut: true})
	_, err := c.Write(within(t, 2*time.Second), trade.AppendRecord("key", "after", nil, false))
	if leader, _ := r.Leader(t.Context()); leader != r.leader {
		t.Log("the lead has moved, as it may on a crowded machine, so this shows nothing")
		return
	}
	known.Bug(t, "own-node-cut-from-leader", func() error { return err })
}
