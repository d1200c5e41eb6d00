package client_test

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// lagBy has each node answer writes, and confirm reads, as late as lag says when they come.
func (f *fakes) lagBy(lag func(node string) time.Duration) {
	f.change(func() {
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			time.AfterFunc(lag(call.node), func() { f.change(func() { call.answer(f.save(q)) }) })
		}
		f.onCall = func(call *fakeCall) bool {
			if call.Kind == protocol.KindGet {
				time.AfterFunc(lag(call.node), func() { f.change(func() { call.reply(&protocol.GetReply{}) }) })
			}
			return call.Kind == protocol.KindGet
		}
	})
}

// worstOf saves a write every 20 ms, and returns the longest wait.
func worstOf(t *testing.T, c *client.Client, first, count int) (worst time.Duration) {
	var all sync.WaitGroup
	waits := make([]time.Duration, count)
	for i := range waits {
		all.Go(func() { _, waits[i] = save(t, c, record(first+i)) })
		time.Sleep(20 * time.Millisecond)
	}
	all.Wait()
	for _, wait := range waits {
		worst = max(worst, wait)
	}
	return worst
}

func TestANodeThatComesBackCostsItsClientNoTime(t *testing.T) {
	for name, fail := range map[string]func(*fakes){
		"cut off from the leader": func(f *fakes) { f.astray = map[string]bool{"n2": true} },
		"killed": func(f *fakes) {
			f.dead["n2"], f.astray = true, map[string]bool{"n2": true}
			for _, conn := range f.conns {
				if conn.node == "n2" {
					_ = conn.Close()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
				f.change(func() { fail(f) })
				worstOf(t, c, 0, 100)
				before := worstOf(t, c, 100, 50)
				caughtUp := time.Now().Add(4 * time.Second)
				f.lagBy(func(node string) time.Duration { return map[string]time.Duration{"n2": time.Until(caughtUp)}[node] })
				f.change(func() { clear(f.dead) })
				time.AfterFunc(1500*time.Millisecond, func() { f.change(func() { clear(f.astray) }) })
				if worst := worstOf(t, c, 150, 300); worst > before+5*time.Millisecond {
					t.Errorf("a write waited %v, and %v before the node was back", worst, before)
				}
				f.change(func() { f.entered = nil })
				save(t, c, record(450))
				f.wantEntered("n2")
			})
		})
	}
}

func TestClientLeavesTheLeaderOnlyIfItsOwnPathToItIsSlow(t *testing.T) {
	for name, others := range map[string]bool{"the path is slow": false, "all nodes are slow": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f := newFakes(t)
				f.roundTrip = time.Millisecond
				c := f.open("", client.Options{MaxBatch: 1})
				time.Sleep(time.Second)
				began := time.Now()
				f.lagBy(func(node string) time.Duration {
					if node != "n1" && !others {
						return 0
					}
					return min(2500*time.Millisecond, time.Since(began)/2)
				})
				if worst := worstOf(t, c, 0, 500); !others && worst > time.Second {
					t.Errorf("a write waited %v", worst)
				} else if others && f.requestCount() != 500 {
					t.Errorf("500 writes took %d requests", f.requestCount())
				}
			})
		})
	}
}
