package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/trade"
)

// The client reaches one follower. That has lost its link to the leader, but both still reach the third voter.
func TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone(t *testing.T) {
	for name, pause := range map[string]time.Duration{"its node holds the write": 0, "its node has given the leader up": 700 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t)
			c := r.openAs(r.profile("bank1"), client.Options{Ephemeral: true, Dial: only(r.lagging)})
			must(c.Write(t.Context(), trade.AppendRecord("key", "before", nil, false)))
			r.links.Impose(r.lagging, r.leader, proxy.Condition{Cut: true})
			r.links.Impose(r.leader, r.lagging, proxy.Condition{Cut: true})
			time.Sleep(pause)
			// The simulator holds this to the bound, which a crowded machine could not.
			began := time.Now()
			_, err := c.Write(within(t, 15*time.Second), trade.AppendRecord("key", "after", nil, false))
			if t.Logf("it waited %v", time.Since(began)); err != nil {
				t.Error(err)
			}
		})
	}
}
