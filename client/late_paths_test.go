package client_test

import (
	"net"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestAClientBeyondACutRouteFindsADetourInTime(t *testing.T) {
	if worst := worstWaitBeyondACutRoute(t, 0); worst > 2*time.Second {
		t.Errorf("the worst wait is %v", worst)
	}
}

func TestSuchAClientIsInTimeWithABusyGuideToo(t *testing.T) {
	if worst := worstWaitBeyondACutRoute(t, 60*time.Millisecond); worst > 2*time.Second {
		t.Errorf("the worst wait is %v", worst)
	}
}

// The client's region has lost its route to the leader's, and only the third region can take its writes. Detours are tried in a random order.
func worstWaitBeyondACutRoute(t *testing.T, stall time.Duration) (worst time.Duration) {
	t.Helper()
	for range 20 {
		bubble.Run(t, func(t *testing.T) {
			f := newFakesOf(t, 12)
			f.roundTrip, f.near = 160*time.Millisecond, map[string]time.Duration{}
			region := map[string]bool{"n5": true, "n6": true, "n7": true, "n8": true}
			for node := range region {
				f.near[node] = time.Millisecond
			}
			c := f.open("", client.Options{Dial: f.dialOnly("n5")})
			save(t, c, record(0))
			f.change(func() {
				f.paused = map[string]bool{"n1": true, "n2": true, "n3": true, "n4": true}
				f.stall = stall
				f.onWrite = func(call *fakeCall, request *entry.Request) {
					if !region[call.node] {
						call.answer(f.save(request))
					}
				}
			})
			time.AfterFunc(400*time.Millisecond, func() { f.change(func() { f.astray = region }) })
			_, wait := save(t, c, record(1))
			worst = max(worst, wait)
		})
	}
	return worst
}

// After a moment of lost packets the client tries the far leader, over a connection that has met the same loss, and so crawls.
func TestAWriteThatCrawlsToTheLeaderIsSentAgainAtTheNearNode(t *testing.T) {
	const crawl = 4 * time.Second
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = 160*time.Millisecond, map[string]time.Duration{"n2": time.Millisecond}
		f.dead["n3"] = true
		c := f.open("", client.Options{})
		time.Sleep(5 * time.Second)
		save(t, c, record(0))
		f.change(func() {
			f.paused = map[string]bool{"n2": true}
			f.onWrite = func(call *fakeCall, request *entry.Request) {
				delay := time.Duration(0)
				if call.node == "n1" {
					delay, f.paused = crawl, nil
				}
				time.AfterFunc(delay, func() { f.change(func() { call.answer(f.save(request)) }) })
			}
		})
		_, wait := save(t, c, record(1))
		if wait > 2*time.Second {
			t.Errorf("the write waited %v", wait)
		}
		time.Sleep(crawl)
	})
}

// farConn gives the handshake within a detour a round trip, by which the client tells that its node is far.
type farConn struct{ net.Conn }

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(15 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestAWriteTakesTheFirstDetourThatKnowsALeaderAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = 160*time.Millisecond, map[string]time.Duration{"n2": time.Millisecond}
		c := f.open("", client.Options{Dial: f.dialOnly("n2")})
		save(t, c, record(0))
		var watched time.Time
		f.change(func() {
			f.astray, f.wrap = map[string]bool{"n2": true}, func(conn net.Conn) net.Conn { return farConn{conn} }
			f.onCall = func(call *fakeCall) bool {
				if call.node != "n2" && watched.IsZero() {
					watched = time.Now()
				}
				return false
			}
		})
		time.Sleep(10 * time.Millisecond)
		save(t, c, record(1))
		f.change(func() {
			if wait := time.Since(watched); wait > 2*f.roundTrip+100*time.Millisecond {
				t.Errorf("the write was saved %v after the detour had opened", wait)
			}
		})
	})
}

// No call is served between the faults, so each makes the client more patient.
func TestAConnectionThatIsForgottenAgainAndAgainIsStillReplacedInTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip = 180 * time.Millisecond
		c := f.open("", client.Options{Dial: f.dialOnly("n2"), NoDetours: true})
		save(t, c, record(0))
		forget := func() (conns int) {
			f.change(func() {
				for _, conn := range f.conns {
					conn.lost = true
				}
				conns = len(f.conns)
			})
			return conns
		}
		for range 3 {
			for forgotten, replaced := forget(), false; !replaced; time.Sleep(2 * f.roundTrip) {
				f.change(func() { replaced = len(f.conns) > forgotten })
			}
			time.Sleep(time.Second)
		}
		forget()
		if _, wait := save(t, c, record(1)); wait > 2*time.Second {
			t.Errorf("the write waited %v", wait)
		}
	})
}
