package client_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/lab/bubble"
)

// A longLeg delays what is written to it by a whole round trip, and any number of writes can be under way.
type longLeg struct {
	net.Conn
	mu   *sync.Mutex
	last *chan struct{} // closed once the latest write has arrived
}

func lengthen(conn net.Conn) net.Conn {
	arrived := make(chan struct{})
	close(arrived)
	return longLeg{conn, new(sync.Mutex), &arrived}
}

func (l longLeg) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes, earlier, arrived := slices.Clone(b), *l.last, make(chan struct{})
	*l.last = arrived
	time.AfterFunc(budget.Trip, func() {
		<-earlier
		_, _ = l.Conn.Write(bytes) // the reader meets any error too
		close(arrived)
	})
	return len(b), nil
}

// farFromItsNode runs a story with a client that reaches only n5, which is a region away, and as far from all other nodes.
// Those up to the given number are beside the leader n1.
func farFromItsNode(t *testing.T, besideLeader int, story func(t *testing.T, f *fakes, c *client.Client, beside map[string]bool)) {
	bubble.Run(t, func(t *testing.T) {
		f, beside := newFakesOf(t, 12), map[string]bool{}
		f.roundTrip, f.wrap, f.toLeader = budget.Trip/2, lengthen, map[string]time.Duration{}
		for i := 1; i <= 12; i++ {
			if name := fmt.Sprint("n", i); i <= besideLeader && i != 5 {
				beside[name] = true
			} else {
				f.toLeader[name] = budget.Trip
			}
		}
		c := f.open("", client.Options{Dial: f.dialOnly("n5")})
		save(t, c, record(0))
		time.Sleep(time.Minute)
		story(t, f, c, beside)
		_ = c.Close()
		time.Sleep(time.Second)
	})
}

func TestADetourIsReadyBeforeTheRouteIsCut(t *testing.T) {
	for range 5 { // the nodes are tried in a random order
		farFromItsNode(t, 4, func(t *testing.T, f *fakes, c *client.Client, beside map[string]bool) {
			if open := f.guide.Open(); open != 1 {
				t.Errorf("%d detours are open", open)
			}
			f.change(func() {
				f.paused = beside
				f.onWrite = func(call *fakeCall, request *entry.Request) {
					if call.node != "n5" {
						time.AfterFunc(budget.Commit, func() { f.change(func() { call.answer(f.save(request)) }) })
					}
				}
			})
			time.AfterFunc(400*time.Millisecond, func() { f.change(func() { f.astray = map[string]bool{"n5": true} }) })
			if _, wait := save(t, c, record(1)); wait > budget.Bound {
				t.Errorf("the write waited %v", wait)
			}
		})
	}
}

func TestWithTwoRegionsEachNodeIsTriedOnceAndNoDetourIsKept(t *testing.T) {
	farFromItsNode(t, 12, func(t *testing.T, f *fakes, _ *client.Client, _ map[string]bool) {
		if open, asked := f.guide.Open(), f.detours.Load(); open > 0 || asked > 10 {
			t.Errorf("%d of %d detours are still open", open, asked)
		}
	})
}
