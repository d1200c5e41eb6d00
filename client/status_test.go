package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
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

func TestTheGuardAwaitsASilentNodeOnlyIfItsAnswerCouldDecide(t *testing.T) {
	retire := func(names ...string) governance.Action {
		return governance.Action{Nodes: governance.NodeChange{Retire: names}}
	}
	for name, test := range map[string]struct {
		action  governance.Action
		awaited bool
	}{
		"the new set can do without them": {retire("n5"), false},
		"the new set needs them":          {retire("n3"), true},
		"they may hold what is given up":  {governance.Action{Lost: []governance.Span{{First: 1, End: 2}}}, true},
	} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakesOf(t, 5)
			f.paused["n4"], f.paused["n5"] = true, true
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindStatus {
					call.reply(protocol.JSON(protocol.Status{Code: governancetest.Code, Platform: f.Platform.Public(), Supports: governance.MaxApplyVersion}))
				}
				return call.Kind == protocol.KindStatus
			}
			began := time.Now()
			must(f.open("", client.Options{}).Progress(t.Context(), client.OpenProposal(test.action, f.Genesis.Roster())))
			if took := time.Since(began); took > time.Second != test.awaited {
				t.Errorf("%s, and the guard took %v", name, took)
			}
		})
	}
}
