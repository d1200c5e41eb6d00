package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func TestStatusTellsARetireeThatIsFarOrSilentFromOneThatIsOff(t *testing.T) {
	for name, test := range map[string]struct {
		paused, dead, refuses bool
		up, unheard           bool
	}{
		"far":                   {up: true},
		"paused":                {paused: true, unheard: true},
		"it does not know us":   {refuses: true, unheard: true},
		"nothing listens there": {dead: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f := newFakes(t)
				f.roundTrip, f.near = time.Millisecond, map[string]time.Duration{"n4": 200 * time.Millisecond}
				f.paused["n4"], f.dead["n4"] = test.paused, test.dead
				f.onCall = func(call *fakeCall) bool {
					if !test.refuses || call.node != "n4" {
						return false
					}
					call.fail(protocol.CodeForbidden)
					return true
				}
				retiree := governance.Peer{Name: "n4", Address: "far:1", TLSKey: f.NewNode("n4", "bank4").TLSKey.Public(), Role: governance.Retired}
				f.directory = &governance.Directory{Nodes: append(slices.Clone(f.directory.Nodes), retiree)}
				f.appendRoot()
				c := f.open("", client.Options{})
				time.Sleep(time.Second)
				if n := must(c.Status(t.Context())).Nodes[3]; n.Up != test.up || n.Unheard != test.unheard {
					t.Errorf("up is %v, and unheard %v: %s", n.Up, n.Unheard, n.Trouble)
				}
			})
		})
	}
}

func TestStatusWaitsForAFarVoterThatTheOthersHear(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = time.Millisecond, map[string]time.Duration{"n3": 200 * time.Millisecond}
		f.onCall = func(call *fakeCall) bool {
			if call.Kind != protocol.KindStatus || call.node != "n1" {
				return false
			}
			call.reply(protocol.JSON(protocol.Status{Term: 1, Leader: "n1", Peers: []protocol.PeerStatus{{Name: "n3", Up: true}}}))
			return true
		}
		if n := must(f.open("", client.Options{}).Status(t.Context())).Nodes[2]; !n.Up {
			t.Errorf("n3 is not up: %s", n.Trouble)
		}
	})
}

func TestEntriesAreNotCalledLostBeforeAFarNodeHasBeenReached(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = time.Millisecond, map[string]time.Duration{"n3": 200 * time.Millisecond}
		f.onCall = func(call *fakeCall) bool {
			if call.Kind != protocol.KindReceipt || call.node == "n3" {
				return false
			}
			call.send(protocol.AcceptedLoss(governance.Span{First: 1, End: 2}, 2).Append(protocol.Begin(nil, protocol.KindFailure, call.Call)))
			return true
		}
		if _, err := f.open("", client.Options{}).Receipt(t.Context(), 1); err != nil {
			t.Error(err)
		}
	})
}

// The near node is shunned for a late read, and the one that takes its place has lost the leader unawares.
func TestAReadIsNotSentToOneNodeOverAndOver(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onCall = func(call *fakeCall) bool { return call.Kind == protocol.KindGet && call.node == "n2" }
		})
		must(c.Get(t.Context(), client.Read{}, []byte("key")))
		sent := 0
		f.change(func() {
			f.outlooks = map[string]protocol.Outlook{"n2": {Term: 2, Leader: "n2"}}
			f.onCall = func(call *fakeCall) bool {
				if call.Kind != protocol.KindGet {
					return false
				}
				sent++
				return call.node != "n2"
			}
		})
		began := time.Now()
		must(c.Get(t.Context(), client.Read{}, []byte("key")))
		f.change(func() {
			if took := time.Since(began); took > 2*time.Second || sent > 3 {
				t.Errorf("it was sent %d times, and took %v", sent, took)
			}
		})
	})
}
