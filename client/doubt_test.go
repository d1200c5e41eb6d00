package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/trade"
)

// behindAFirewall runs a test with a client that reaches only n2, and has opened many connections to it for a burst.
func behindAFirewall(t *testing.T, roundTrip time.Duration, test func(*testing.T, *fakes, *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip = roundTrip
		c := f.open("", client.Options{MaxBatch: 1, NoDetours: true, Dial: f.dialOnly("n2")})
		var burst []entry.Write
		for i := range 10 {
			burst = append(burst, trade.AppendRecord(fmt.Sprint("large", i), fmt.Sprint("large", i), make([]byte, 60000), false))
		}
		saveAll(t, c, burst)
		time.Sleep(time.Second)
		if f.change(func() {}); f.serving < 20 {
			t.Fatalf("the burst has opened only %d connections", f.serving)
		}
		test(t, f, c)
	})
}

// worstWait makes ten writes a second, for 3 s.
func worstWait(t *testing.T, c *client.Client) (worst time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	for i := range 30 {
		all.Go(func() {
			_, wait := save(t, c, trade.AppendRecord(fmt.Sprint("key", i), fmt.Sprint("ref", i), nil, false))
			mu.Lock()
			defer mu.Unlock()
			worst = max(worst, wait)
		})
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
	return worst
}

func TestDeadConnectionsAreNotTriedInTurn(t *testing.T) {
	for name, fault := range map[string]func(*fakes){
		"all are forgotten": func(f *fakes) {
			for _, conn := range f.conns {
				conn.lost = true
			}
		},
		"all but the last are": func(f *fakes) {
			for _, conn := range f.conns[:len(f.conns)-1] {
				conn.lost = true
			}
		},
		"each is reset at its next use": func(f *fakes) {
			old := map[*fakeConn]bool{}
			for _, conn := range f.conns {
				old[conn] = true
			}
			f.onCall = func(call *fakeCall) bool {
				if old[call.fakeConn] {
					time.AfterFunc(f.roundTrip, func() { _ = call.Close() })
				}
				return old[call.fakeConn]
			}
		},
	} {
		for roundTrip, limit := range map[time.Duration]time.Duration{30 * time.Millisecond: 800 * time.Millisecond, 200 * time.Millisecond: 2 * time.Second} {
			t.Run(fmt.Sprint(name, " at ", roundTrip), func(t *testing.T) {
				behindAFirewall(t, roundTrip, func(t *testing.T, f *fakes, c *client.Client) {
					f.change(func() { fault(f) })
					if worst := worstWait(t, c); worst > limit {
						t.Errorf("a write waited %v", worst)
					}
				})
			})
		}
	}
}

func TestAStallCostsNoConnectionAndLeavesNoneBehind(t *testing.T) {
	behindAFirewall(t, 100*time.Millisecond, func(t *testing.T, f *fakes, c *client.Client) {
		open, dialled, requests := f.serving, len(f.conns), len(f.requests)
		f.change(func() { f.roundTrip = 450 * time.Millisecond }) // as behind a queue
		worstWait(t, c)
		f.change(func() { f.roundTrip = 100 * time.Millisecond })
		time.Sleep(2 * time.Second)
		if f.change(func() {}); f.serving != open || len(f.conns) != dialled || len(f.requests) != requests+30 {
			t.Errorf("%d connections became %d, after %d more handshakes; 30 writes took %d requests", open, f.serving, len(f.conns)-dialled, len(f.requests)-requests)
		}
	})
}

func TestStatusDoesNotGoByADeadConnection(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			for _, conn := range f.conns {
				conn.lost = true
			}
		})
		for _, n := range must(c.Status(t.Context())).Nodes {
			if !n.Up {
				t.Errorf("%s is not up: %s", n.Name, n.Trouble)
			}
		}
	})
}

func TestAClientMovesToNoNodeThatItDoubtsAlready(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() { f.onCall = func(call *fakeCall) bool { return call.node != "n3" } })
		if _, wait := save(t, c, record(1)); wait > 550*time.Millisecond+farTrip {
			t.Errorf("the write waited %v", wait)
		}
	})
}
