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

// After an outage the node beside the client is a second late, since its links to the leader are cold.
func TestBacklogDrainsThroughANearNodeThatWarmsUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const rate, seconds, warmUp = 500, 8, time.Second
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond}
		c := f.open("", client.Options{MaxBatch: 1, Timeout: time.Minute})
		time.Sleep(time.Second)
		f.elect("")
		time.Sleep(time.Second)
		var all sync.WaitGroup
		for i := range rate * seconds {
			all.Go(func() { save(t, c, record(i)) })
			time.Sleep(time.Second / rate)
		}
		back := time.Now()
		late := func(call *fakeCall, answer func()) {
			var wait time.Duration
			if call.node == "n2" {
				wait = max(farTrip, warmUp-time.Since(back))
			}
			time.AfterFunc(wait, func() { f.change(answer) })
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
		f.elect("n1")
		all.Wait()
		if took := time.Since(back); took > warmUp+3*farTrip {
			t.Errorf("the backlog took %v", took)
		}
		f.change(func() {
			if slices.ContainsFunc(f.entered, func(node string) bool { return node != "n2" }) {
				t.Error("the client left its node")
			}
		})
	})
}

func TestAfterAnOutageAClientLeavesANearNodeThatHasNoRoomForNewWrites(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		time.Sleep(time.Second)
		c.Submit(t.Context(), records(100), func(int, *client.Saved, error) {})
		time.Sleep(3 * time.Second)
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if call.node != "n2" {
					call.answer(f.save(q))
				} else if call.Kind == protocol.KindWrite {
					time.AfterFunc(600*time.Millisecond, func() { f.change(func() { call.fail(protocol.CodeBusy) }) })
				}
			}
		})
		f.elect("n1")
		if _, wait := save(t, c, record(-1)); wait > 1500*time.Millisecond {
			t.Errorf("a new write waited %v", wait)
		}
	})
}

// The client cannot reach the leader, and both followers are behind the same full link.
func TestAClientWithABacklogDoesNotGoFromOneSlowNodeToTheNext(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.dead["n1"] = time.Millisecond, true
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			wait := 800 * time.Millisecond
			if len(f.requests)%2 == 0 {
				wait = 4 * time.Second
			}
			time.AfterFunc(wait, func() { f.change(func() { call.answer(f.save(q)) }) })
		}
		f.onCall = func(call *fakeCall) bool { // the node that has the writes is the one that lags
			late := call.Kind == protocol.KindGet && call.node == f.entered[len(f.entered)-1]
			if late {
				time.AfterFunc(time.Second, func() { f.change(func() { call.reply(&protocol.GetReply{}) }) })
			}
			return late
		}
		c := f.open("", client.Options{Timeout: time.Minute})
		var all sync.WaitGroup
		const count = 200
		for i := range count {
			all.Go(func() { save(t, c, record(i)) })
			time.Sleep(50 * time.Millisecond)
		}
		if all.Wait(); f.requestCount() > count*19/10 {
			t.Errorf("%d writes took %d requests", count, f.requestCount())
		}
	})
}

// n2 is near and stuck. n1 is the first to show that the ledger works, but n3 is nearer, and so takes the backlog.
func TestAfterAnOutageAClientDialsTheNodeThatItWillGoTo(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond, "n3": farTrip / 2}
		c := f.open("", client.Options{MaxBatch: 1})
		time.Sleep(time.Second)
		f.elect("")
		time.Sleep(time.Second)
		c.Submit(t.Context(), records(100), func(int, *client.Saved, error) {})
		time.Sleep(3 * time.Second)
		first, links := "", map[string]int{}
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if call.node == "n2" {
					return
				} else if call.answer(f.save(q)); first == "" {
					first = call.node
					for _, conn := range f.conns {
						links[conn.node]++
					}
				}
			}
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet && call.node == "n3" {
					time.AfterFunc(farTrip*3/4, func() { f.change(func() { call.reply(&protocol.GetReply{}) }) })
				}
				return call.Kind == protocol.KindGet && call.node != "n1"
			}
		})
		f.elect("n1")
		save(t, c, record(-1))
		f.change(func() {
			if first != "n3" || links["n3"] < 3 {
				t.Errorf("the backlog went to %s, with these connections: %v", first, links)
			}
		})
	})
}
