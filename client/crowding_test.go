package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// crowd has n2 say that its path is full, and answer writes late.
func (f *fakes) crowd(lateness time.Duration) {
	f.change(func() {
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			time.AfterFunc(map[string]time.Duration{"n2": lateness}[call.node], func() { f.change(func() { call.answer(f.save(q)) }) })
		}
		f.onCall = func(call *fakeCall) bool {
			pinged := call.node == "n2" && call.Kind == protocol.KindWatch && must(protocol.ParseWatch(call.Body)).Wait == 0
			if pinged {
				call.reply(&protocol.Pulse{Outlook: f.outlook("n2"), Time: f.now(), Crowded: true})
			}
			return pinged
		}
	})
}

func TestClientStaysWithANearNodeWhosePathIsFull(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.crowd(1500 * time.Millisecond)
		save(t, c, record(1))
		save(t, c, record(2))
		f.wantEntered("n2", "n2")
	})
}

func TestAFullPathExcusesSilenceOnlyForAWhile(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.crowd(30 * time.Second)
		if _, wait := save(t, c, record(1)); wait > 5*time.Second {
			t.Errorf("the write waited %v", wait)
		}
	})
}

// Between "busy" and the next copy the node owes nothing, but its silence must not be counted afresh.
func TestClientLeavesANodeWhosePathIsFullAndWhichKeepsSayingBusy(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		const fault = 6 * time.Second
		f.crowd(0)
		began := time.Now()
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if call.node == "n2" && time.Since(began) < fault {
					time.AfterFunc(budget.FullLeader, func() { f.change(func() { call.fail(protocol.CodeBusy) }) })
				} else {
					call.answer(f.save(q))
				}
			}
		})
		if _, wait := save(t, c, record(1)); wait > budget.Bound {
			t.Errorf("the write waited %v", wait)
		}
	})
}

func TestDistantNodesThatNoCallNeedsAreNotDialledAgainInAHurry(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, _ *client.Client) {
		var dialled int
		f.change(func() { dialled, f.roundTrip = len(f.conns), 1500*time.Millisecond }) // as when packets are lost
		time.Sleep(6 * time.Second)
		f.change(func() {
			if len(f.conns) != dialled {
				t.Errorf("it made %d more handshakes", len(f.conns)-dialled)
			}
		})
	})
}

func TestClientLeavesANodeWhosePathIsFullForANeighbourWhoseIsNot(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond, "n3": time.Millisecond}
		f.trusted = []string{"n1", "n2"} // so n2 is preferred
		c := f.open("", client.Options{MaxBatch: 1})
		time.Sleep(time.Second)
		f.crowd(1500 * time.Millisecond)
		if _, wait := save(t, c, record(1)); wait > time.Second {
			t.Errorf("the write waited %v", wait)
		}
		f.wantEntered("n2", "n3")
	})
}
