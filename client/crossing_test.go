package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

func TestClientKeepsToANearNodeWhileItsCrossingOverflows(t *testing.T) {
	for name, test := range map[string]struct {
		lost    int // of 200 packets
		dies    bool
		entered []string
	}{
		"a full path":                     {lost: 30, entered: []string{"n2"}},
		"a path that loses 1%":            {lost: 2, entered: []string{"n2", "n1"}},
		"a full path, and no node nearby": {lost: 30, dies: true, entered: []string{"n2", "n1"}},
	} {
		t.Run(name, func(t *testing.T) {
			abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
				f.change(func() {
					f.onWrite = func(call *fakeCall, q *entry.Request) {
						if f.onWrite, f.dead["n2"] = nil, test.dies; test.dies {
							_ = call.Close()
							return
						}
						time.AfterFunc(1500*time.Millisecond, func() { f.change(func() { call.answer(f.save(q)) }) })
					}
				})
				c.NoteLosses(200, test.lost)
				if _, wait := save(t, c, record(1)); wait > 1600*time.Millisecond {
					t.Errorf("waited %v", wait)
				}
				f.wantEntered(test.entered...)
				time.Sleep(time.Second)
			})
		})
	}
}

func TestClientComesBackFromACrossingThatOverflowsAndTriesAgainLater(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				switch len(f.entered) {
				case 2:
					go c.NoteLosses(200, 30)
				case 4:
					call.answer(f.save(q))
				}
			}
		})
		save(t, c, record(1))
		f.wantEntered("n2", "n1", "n2", "n1")
	})
}

func TestClientLeavesNearNodesThatAreStuckThoughItsCrossingHasOverflowed(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if f.entered[len(f.entered)-1] != "n2" {
					call.answer(f.save(q))
				}
			}
		})
		c.NoteLosses(200, 30)
		if _, wait := save(t, c, record(1)); wait > 2*time.Second {
			t.Errorf("waited %v", wait)
		}
	})
}
