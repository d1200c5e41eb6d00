package hub_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/transport"
)

func (e *echo) until(what string, holds func() bool) {
	e.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			e.t.Fatal("after a minute it is still not so that", what)
		}
	}
}

// beat has writes arrive from elsewhere, thick and fast, until stop is called.
func (e *echo) beat() (stop func()) {
	ctx, stop := context.WithCancel(e.t.Context())
	go func() {
		for ; ctx.Err() == nil; runtime.Gosched() {
			e.hub.Soon()
		}
	}()
	e.until("the beat has begun", e.hub.Beating)
	return stop
}

func TestNoInputOrWorkIsForgottenAsTheBeatStartsAndStops(t *testing.T) {
	e := newEcho(t)
	e.onFrame = func() {
		e.owed.Add(1)
		e.hub.Soon()
	}
	ctx, end := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for i := range 6 {
		e.party = fmt.Sprint(i % 3)
		client, _ := e.connect(nil)
		_ = client.SetReadDeadline(time.Now().Add(2 * time.Minute))
		clients.Go(func() {
			for conn := transport.NewConn(client, maxFrame); ctx.Err() == nil && !t.Failed(); time.Sleep(4 * time.Millisecond) {
				send(conn, []byte{1})
				expect(t, conn, []byte{1})
			}
		})
	}
	for range 20 {
		e.beat()()
		e.until("the beat has stopped", func() bool { return !e.hub.Beating() })
	}
	end()
	clients.Wait()
	e.until("work has followed every frame", func() bool { return e.worked.Load() == e.taken.Load() })
}

func TestDuringTheBeatABusyPartyDelaysNoOtherEither(t *testing.T) {
	e := newEcho(t)
	defer e.beat()()
	e.expectServiceBesideABusyParty()
}
