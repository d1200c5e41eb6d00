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
