package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestStatusEndsWhileANodeKeepsMoving(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.paused["n3"], f.dead["n4"] = 160*time.Millisecond, true, true
		f.directory = &governance.Directory{Nodes: append(slices.Clone(f.directory.Nodes), governance.Peer{Name: f.NewNode("n4", "bank4").Name, Role: governance.Observer})}
		f.appendRoot()
		c := f.open("", client.Options{})
		must(c.AwaitLeader(t.Context()))
		moved := make(chan struct{})
		defer func() { <-moved }()
		go func() {
			defer close(moved)
			for i := range 100 {
				f.change(func() {
					f.directory = &governance.Directory{Nodes: slices.Clone(f.directory.Nodes)}
					f.directory.Nodes[3].Address = fmt.Sprint("elsewhere:", i+1)
					f.appendRoot()
				})
				time.Sleep(500 * time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		began := time.Now()
		if status := must(c.Status(t.Context())); time.Since(began) > 5*time.Second || status.Leader != "n1" {
			t.Errorf("after %v the leader is %q", time.Since(began), status.Leader)
		}
	})
}
