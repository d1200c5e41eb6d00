package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

const farTrip = 160 * time.Millisecond

// abroad runs a story with a client that is beside n2, and far from the leader n1 and from n3.
func abroad(t *testing.T, story func(t *testing.T, f *fakes, c *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond}
		c := f.open("", client.Options{MaxBatch: 1})
		time.Sleep(time.Second)
		story(t, f, c)
	})
}

func (f *fakes) wantEntered(nodes ...string) {
	f.t.Helper()
	f.change(func() {
		if !slices.Equal(f.entered, nodes) {
			f.t.Errorf("requests came to %v, not %v", f.entered, nodes)
		}
	})
}

func TestWritesAndReadsGoToTheNearestNode(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		save(t, c, record(1))
		f.wantEntered("n2")
		if rows := must(c.Get(t.Context(), client.Read{}, []byte("key"))); string(rows.Values[0]) != "n2" {
			t.Errorf("%s answered the read", rows.Values[0])
		}
	})
}

func TestClientsSpreadOverNearNodesUnlessOneOfThemLeads(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond, "n3": 3 * time.Millisecond}
		var clients []*client.Client
		for range 30 {
			clients = append(clients, f.open("", client.Options{}))
		}
		for round, want := range [][]string{{"n2", "n3"}, {"n3"}} {
			time.Sleep(time.Second)
			for i, c := range clients {
				save(t, c, record(100*round+i))
			}
			f.change(func() { f.entered = slices.Compact(slices.Sorted(slices.Values(f.entered))) })
			f.wantEntered(want...)
			f.change(func() { f.entered = nil })
			f.elect("n3")
		}
		for _, c := range clients {
			_ = c.Close()
		}
	})
}

func TestWritesStayWithTheirNodeThroughAnElection(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onCall = func(call *fakeCall) bool { return call.Kind == protocol.KindGet } // nobody can confirm a read
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				f.paused["n1"] = true
				time.AfterFunc(700*time.Millisecond, func() { f.elect("") })
				time.AfterFunc(1000*time.Millisecond, func() { f.elect("n3") })
				time.AfterFunc(1300*time.Millisecond, func() { f.change(func() { call.answer(f.save(q)) }) })
			}
		})
		save(t, c, record(1))
		f.wantEntered("n2")
	})
}

func TestClientLeavesAnEntryNodeThatFailsAndComesBack(t *testing.T) {
	for name, test := range map[string]struct {
		fail  func(*fakes, *fakeCall)
		limit time.Duration
	}{
		"killed":          {func(f *fakes, call *fakeCall) { f.dead["n2"] = true; _ = call.Close() }, 200 * time.Millisecond},
		"silent":          {func(f *fakes, _ *fakeCall) { f.paused["n2"] = true }, 900 * time.Millisecond},
		"stuck":           {func(*fakes, *fakeCall) {}, 900 * time.Millisecond},
		"knows no leader": {func(f *fakes, _ *fakeCall) { f.astray = map[string]bool{"n2": true}; go f.change(func() {}) }, 500 * time.Millisecond},
		"unconfirmed":     {func(_ *fakes, call *fakeCall) { call.fail(protocol.CodeUnavailable) }, 200 * time.Millisecond},
		"lacks the entry": {func(_ *fakes, call *fakeCall) { call.deny(protocol.Unknown, "unavailable") }, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
				f.change(func() {
					f.onWrite = func(call *fakeCall, _ *entry.Request) {
						test.fail(f, call)
						f.onWrite = nil
					}
				})
				if _, wait := save(t, c, record(1)); wait > test.limit {
					t.Errorf("waited %v", wait)
				}
				f.change(func() { clear(f.dead); clear(f.paused); clear(f.astray) })
				time.Sleep(5 * time.Second)
				save(t, c, record(2))
				f.wantEntered("n2", "n1", "n2")
			})
		})
	}
}

func TestClientLeavesAnEntryNodeThatLags(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		lag, began := time.Duration(0), time.Now()
		late := func(call *fakeCall, answer func()) {
			if lag = min(3*time.Second, time.Since(began)/2); call.node != "n2" {
				lag = 0
			}
			time.AfterFunc(lag, func() { f.change(answer) })
		}
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) { late(call, func() { call.answer(f.save(q)) }) }
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet {
					late(call, func() { call.reply(&protocol.GetReply{}) })
				}
				return call.Kind == protocol.KindGet
			}
		})
		var all sync.WaitGroup
		for i := range 300 {
			all.Go(func() {
				if _, wait := save(t, c, record(i)); wait > 1500*time.Millisecond {
					t.Errorf("write %d waited %v", i, wait)
				}
			})
			time.Sleep(40 * time.Millisecond)
		}
		all.Wait()
	})
}

func TestASlowDrainIsProgress(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				time.AfterFunc(time.Duration(len(f.requests))*250*time.Millisecond, func() { f.change(func() { call.answer(f.save(q)) }) })
			}
		})
		saveAll(t, c, records(20))
		f.wantEntered(slices.Repeat([]string{"n2"}, 20)...)
	})
}

func TestHandshakeThatSatOutAPartitionIsNotTakenForDistance(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.stall = time.Millisecond, 2*time.Second
		c := f.open("", client.Options{})
		time.Sleep(3 * time.Second)
		f.change(func() {
			f.stall = 0
			for _, conn := range f.conns {
				conn.lost = true
			}
		})
		if _, wait := save(t, c, record(0)); wait > 600*time.Millisecond {
			t.Errorf("a dead link cost %v", wait)
		}
	})
}

// The leader n1 is cut off from n2 and n3, which elect n2. The client reaches all three throughout.
func TestARegionIsCutOff(t *testing.T) {
	const elected = 660 * time.Millisecond
	for home, far := range map[string]int{"n1": 1, "n3": 0} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakes(t)
			f.roundTrip, f.near = farTrip, map[string]time.Duration{home: time.Millisecond}
			c := f.open("", client.Options{MaxBatch: 1})
			time.Sleep(time.Second)
			began := time.Now()
			at := func(moment time.Duration, edit func()) { time.AfterFunc(moment, func() { f.change(edit) }) }
			f.change(func() {
				f.onCall = func(call *fakeCall) bool { return call.Kind == protocol.KindGet }
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					if call.node != "n1" {
						at(elected-time.Since(began), func() { call.answer(f.save(q)) })
					}
				}
			})
			at(300*time.Millisecond, func() { f.leader, f.outlooks = "", map[string]protocol.Outlook{"n1": {Term: 1, Leader: "n1"}} })
			at(480*time.Millisecond, func() { f.term = 2 })
			at(600*time.Millisecond, func() { f.outlooks["n1"] = protocol.Outlook{Term: 1} })
			at(elected, func() { f.leader = "n2" })
			saveAll(t, c, records(400))
			// A client that must move needs the news of the leader and one round trip. It has dialled meanwhile.
			if took := time.Since(began); took > elected+time.Duration(far)*2*farTrip+100*time.Millisecond || f.requestCount() != 400*(1+far) {
				t.Errorf("beside %s, 400 writes took %v and %d requests", home, took, f.requestCount())
			}
		})
	}
}

func TestClientPrefersTheNeighbourOfANodeThatIsSlowNowAndThen(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond, "n3": time.Millisecond}
		c := f.open("", client.Options{MaxBatch: 1})
		time.Sleep(time.Second)
		began := time.Now()
		// The first node that gets a write stops for 250 ms of each second.
		answer := func(call *fakeCall, send func()) {
			wait := farTrip
			if len(f.entered) > 0 && call.node == f.entered[0] {
				wait += max(0, 250*time.Millisecond-(time.Since(began)+wait)%time.Second)
			}
			time.AfterFunc(wait, func() { f.change(send) })
		}
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) { answer(call, func() { call.answer(f.save(q)) }) }
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet {
					answer(call, func() { call.reply(&protocol.GetReply{}) })
				}
				return call.Kind == protocol.KindGet
			}
		})
		var all sync.WaitGroup
		for i := range 300 {
			all.Go(func() {
				if _, wait := save(t, c, record(i)); i > 150 && wait > farTrip+10*time.Millisecond {
					t.Errorf("write %d waited %v", i, wait)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		if all.Wait(); f.requestCount() != 300 {
			t.Errorf("300 writes took %d requests", f.requestCount())
		}
	})
}
