package client_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// besideFollower is scenario for a client that has n2, a follower, for its nearest node.
func besideFollower(t *testing.T, wrap func(net.Conn) net.Conn, story func(t *testing.T, f *fakes, c *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near, f.wrap = 40*time.Millisecond, map[string]time.Duration{"n2": time.Millisecond}, wrap
		c := f.open("", client.Options{})
		time.Sleep(5 * time.Second)
		story(t, f, c)
	})
}

// readFrom makes a read, and returns the node that answered and the wait.
func readFrom(t *testing.T, c *client.Client, read client.Read) (string, time.Duration) {
	began := time.Now()
	rows, err := c.Get(t.Context(), read, []byte("key"))
	if err != nil {
		t.Error(err)
		return "", time.Since(began)
	}
	return string(rows.Values[0]), time.Since(began)
}

func TestReadsLeaveAFollowerThatAnswersOnlyPings(t *testing.T) {
	for _, read := range []client.Read{{}, {Stale: true}} {
		besideFollower(t, nil, func(t *testing.T, f *fakes, c *client.Client) {
			f.change(func() {
				f.onCall = func(call *fakeCall) bool { return call.node == "n2" && call.Kind != protocol.KindWatch }
			})
			var all sync.WaitGroup
			for range 100 {
				all.Go(func() {
					if _, wait := readFrom(t, c, read); wait > 700*time.Millisecond {
						t.Errorf("%+v waited %v", read, wait)
					}
				})
			}
			all.Wait()
			if _, wait := readFrom(t, c, read); wait > f.roundTrip {
				t.Errorf("the next waited %v", wait)
			}
			f.change(func() { f.onCall = nil })
			time.Sleep(10 * time.Second)
			if node, _ := readFrom(t, c, read); node != "n2" {
				t.Errorf("reads stay with %s", node)
			}
		})
	}
}

func TestAReadThatIsLongEverywhereIsNotBegunAnew(t *testing.T) {
	besideFollower(t, nil, func(t *testing.T, f *fakes, c *client.Client) {
		const long, reads = 3 * time.Second, 200
		asked := 0
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind != protocol.KindGet {
					return false
				}
				asked++
				time.AfterFunc(long, func() {
					f.change(func() { call.reply(&protocol.GetReply{Size: f.tree.Size(), Values: [][]byte{[]byte(call.node)}}) })
				})
				return true
			}
		})
		var all sync.WaitGroup
		for range reads {
			all.Go(func() {
				if node, wait := readFrom(t, c, client.Read{Stale: true}); node != "n2" || wait > long+f.roundTrip {
					t.Errorf("%s answered after %v", node, wait)
				}
			})
		}
		all.Wait()
		if f.change(func() {}); asked > reads*5/4 {
			t.Errorf("%d reads made %d calls", reads, asked)
		}
	})
}

func TestAStaleReadDoesNotWaitForAFollowerThatFlaps(t *testing.T) {
	besideFollower(t, nil, func(t *testing.T, f *fakes, c *client.Client) {
		pause := func(paused bool, length time.Duration) {
			f.change(func() { f.paused["n2"] = paused })
			time.Sleep(length)
		}
		for range 5 {
			pause(true, 7500*time.Millisecond)
			pause(false, 2*time.Second)
		}
		pause(true, 0)
		for range 3 {
			if node, wait := readFrom(t, c, client.Read{Stale: true}); wait > 600*time.Millisecond {
				t.Errorf("%s answered after %v", node, wait)
			}
		}
	})
}

func TestWritesThatANodeNeverAnswersAreLetGo(t *testing.T) {
	besideFollower(t, nil, func(t *testing.T, f *fakes, c *client.Client) {
		before := c.OpenCalls()
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				return call.node == "n2" && (call.Kind == protocol.KindWrite || call.Kind == protocol.KindClearance)
			}
		})
		for i := range 20 {
			saveAll(t, c, []entry.Write{record(i)})
			time.Sleep(3 * time.Second) // it is tried again
		}
		if held := c.OpenCalls() - before; held > 0 {
			t.Errorf("%d calls are held", held)
		}
	})
}

// A thinLine carries 2 Mbit/s from the client, on all its connections together.
type thinLine struct {
	net.Conn
	turn    chan struct{}
	carried *atomic.Int64
}

func (l thinLine) Write(b []byte) (n int, err error) {
	for packet := range slices.Chunk(b, 1500) {
		l.turn <- struct{}{}
		time.Sleep(time.Duration(len(packet)) * 4 * time.Microsecond)
		<-l.turn
		l.carried.Add(int64(len(packet)))
		if _, err := l.Conn.Write(packet); err != nil {
			return n, err
		}
		n += len(packet)
	}
	return n, nil
}

func largeRecords(count int) (writes []entry.Write) {
	for i := range count {
		writes = append(writes, trade.PutRecord(fmt.Sprint("key", i), 0, make([]byte, 5000), false))
	}
	return writes
}

func TestAnUploadIsNotTakenForSilence(t *testing.T) {
	for _, leader := range []string{"n1", "n2"} {
		var carried atomic.Int64
		turn := sync.OnceValue(func() chan struct{} { return make(chan struct{}, 1) }) // in the test's bubble
		thin := func(conn net.Conn) net.Conn { return thinLine{conn, turn(), &carried} }
		besideFollower(t, thin, func(t *testing.T, f *fakes, c *client.Client) {
			f.elect(leader)
			time.Sleep(time.Second)
			began := time.Now()
			saveAll(t, c, largeRecords(200))
			if took := time.Since(began); took > 4500*time.Millisecond || carried.Load() > 1.1e6 {
				t.Errorf("under %s, 1 MB took %v, and %d bytes of the line", leader, took, carried.Load())
			}
		})
	}
}
