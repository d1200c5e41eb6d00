package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/lab/bubble"
)

// The deposed leader answers pings, and names its successor, but answers no write.
func TestAClientLeavesASilentLeaderAsSoonAsAnotherLeads(t *testing.T) {
	const electedAfter = 1200 * time.Millisecond
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = 80*time.Millisecond, map[string]time.Duration{"n1": time.Millisecond}
		c := f.open("", client.Options{})
		time.Sleep(5 * time.Second)
		save(t, c, record(0))
		f.change(func() {
			f.onWrite = func(call *fakeCall, request *entry.Request) {
				if call.node != "n1" {
					call.answer(f.save(request))
				}
			}
		})
		time.AfterFunc(electedAfter, func() { f.elect("n2") })
		if _, wait := save(t, c, record(1)); wait > electedAfter+budget.ClientTick+2*f.roundTrip { // the news, and the write
			t.Errorf("the write waited %v", wait)
		}
	})
}
