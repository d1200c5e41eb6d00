package client_test

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func TestWriteFollowsTheLeadAtOnce(t *testing.T) {
	const election = 120 * time.Millisecond
	for name, fail := range map[string]func(*fakes, *fakeCall){
		"killed":  func(f *fakes, call *fakeCall) { f.dead["n1"] = true; _ = call.Close() },
		"paused":  func(f *fakes, _ *fakeCall) { f.paused["n1"] = true },
		"deposed": func(f *fakes, call *fakeCall) { call.fail(protocol.CodeUnknown); f.leader = "" },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					f.save(q)
					fail(f, call)
					elected := time.Now().Add(election)
					time.AfterFunc(election, func() { f.elect("n3") })
					f.onWrite = func(call *fakeCall, q *entry.Request) { // a follower keeps a write until there is a leader
						time.AfterFunc(time.Until(elected), func() { f.change(func() { call.answer(f.save(q)) }) })
					}
				}
				if saved, wait := save(t, c, record(1)); wait != election || !saved.Duplicate || len(f.saved) != 1 {
					t.Errorf("waited %v for %+v", wait, saved)
				}
			})
		})
	}
}

func TestBlackHolesCostUnderASecond(t *testing.T) {
	for name, leader := range map[string]string{"the leader stays": "n1", "the lead moves too": "n2"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
				f.change(func() {
					for _, conn := range f.conns {
						conn.lost = conn.node == "n1" || conn.node == leader
					}
				})
				if leader != "n1" {
					f.elect(leader)
				}
				if _, wait := save(t, c, record(1)); wait > 600*time.Millisecond {
					t.Errorf("waited %v", wait)
				}
			})
		})
	}
}

func TestSlowCommitOnASlowLinkCausesNoResend(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip = 180 * time.Millisecond
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			time.AfterFunc(5*time.Second, func() { f.change(func() { call.answer(f.save(q)) }) })
		}
		saveAll(t, f.open("", client.Options{MaxBatch: 1}), records(50))
		if f.change(func() {}); len(f.requests) != 50 || len(f.conns) != 3 {
			t.Errorf("%d requests over %d connections", len(f.requests), len(f.conns))
		}
	})
}

func TestOverloadCausesFewResends(t *testing.T) {
	scenario(t, client.Options{MaxBatch: 1}, func(t *testing.T, f *fakes, c *client.Client) {
		// The leader saves 1,000 a second, and keeps 100 waiting.
		const writes = 1500
		backlog := 0
		f.roundTrip = time.Millisecond
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			if backlog == 100 {
				call.fail(protocol.CodeBusy)
				return
			}
			backlog++
			time.AfterFunc(time.Duration(backlog)*time.Millisecond, func() {
				f.change(func() { backlog--; call.answer(f.save(q)) })
			})
		}
		began := time.Now()
		var all sync.WaitGroup
		for i := range writes {
			all.Go(func() { save(t, c, record(i)) })
			time.Sleep(time.Second / 3000)
		}
		all.Wait()
		if took := time.Since(began); f.requestCount() > writes*5/4 || took > writes*time.Millisecond*5/4 {
			t.Errorf("%d writes took %d requests and %v", writes, f.requestCount(), took)
		}
	})
}

func TestNewClientIsQuickBesideDeadAndPausedNodes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.dead["n1"], f.paused["n2"], f.leader = true, true, "n3"
		began, c := time.Now(), f.open("", client.Options{})
		must(c.Get(t.Context(), client.Read{}, []byte("key")))
		save(t, c, record(1))
		if took := time.Since(began); took != 0 {
			t.Errorf("a read and a write took %v", took)
		}
		f.change(func() { f.dead["n1"] = false })
		status := must(c.Status(t.Context()))
		if _ = c.Close(); time.Since(began) > 300*time.Millisecond || status.Leader != "n3" || !status.Nodes[0].Up || status.Nodes[1].Up {
			t.Errorf("after %v: %+v", time.Since(began), status)
		}
	})
}

func TestClientFollowsAWholeNewSetAndRemembersIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		c := f.open(dir, client.Options{})
		before, _ := save(t, c, record(1))
		f.change(func() { f.replaceNodes("a:1", "b:1", "c:1") })
		synctest.Wait()
		f.change(func() { f.dead = map[string]bool{"n1": true, "n2": true, "n3": true} })
		after, _ := save(t, c, record(2))
		if err := c.Close(); err != nil || after.Receipt().Certificate.Set != 1 || before.Receipt().Certificate.Set != 0 {
			t.Fatalf("%v, %+v", err, after.Receipt())
		}

		// While the profile lies unused, the set changes again. One new node takes an old one's address.
		f.change(func() {
			f.replaceNodes("d:1", "e:1", "c:1")
			f.dead["n4"], f.dead["n5"], f.dead["n6"] = true, true, true
		})
		c = f.open(dir, client.Options{})
		if c.Position() != after.Position {
			t.Errorf("the session is at %d, not %d", c.Position(), after.Position)
		}
		if saved, _ := save(t, c, record(3)); saved.Receipt().Certificate.Set != 2 {
			t.Errorf("%+v", saved.Receipt())
		}
	})
}

func TestReplyUnderAnUnheardOfSetIsVerified(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			old := f.directory
			f.replaceNodes("a:1", "b:1", "c:1")
			f.directory, f.leader = old, "n1"
			call.answer(f.save(q))
		}
		if saved, _ := save(t, c, record(1)); saved.Duplicate || len(c.Lineage().Links) != 1 {
			t.Errorf("%+v", saved)
		}
	})
}

func TestForgedDirectoryIsIgnored(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		honest := f.directory
		f.change(func() {
			forged := *honest
			forged.Nodes = forged.Nodes[1:]
			f.directory = &forged // with no root entry for it
		})
		_, err := c.Directory(t.Context())
		wantError(t, err, client.NotNow, client.RuleBadAnswer, false)
		f.change(func() { f.directory = honest })
		save(t, c, record(1))
	})
}

func TestClientComesBackSoonAfterEachLongPartition(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 20 {
			outage := time.Duration(i) * 330 * time.Millisecond
			f.change(func() { f.paused = map[string]bool{"n1": true, "n2": true, "n3": true} })
			time.AfterFunc(outage+time.Millisecond, func() {
				f.change(func() {
					for _, conn := range f.conns {
						conn.lost = true
					}
					clear(f.paused)
				})
			})
			if _, wait := save(t, c, record(i)); wait > outage+time.Second {
				t.Errorf("after an outage of %v, the wait was %v", outage, wait)
			}
		}
	})
}

// Whatever the nodes do, each write gets one result, and none that the ledger contradicts.
func TestResultsAreTrueUnderRandomFaults(t *testing.T) {
	for seed := range uint64(10) {
		scenario(t, client.Options{MaxBatch: 4, Connections: 2, Timeout: 700 * time.Millisecond}, func(t *testing.T, f *fakes, c *client.Client) {
			random := rand.New(rand.NewPCG(seed, 0))
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				later := func(act func()) {
					time.AfterFunc(time.Duration(1+random.IntN(1000))*time.Millisecond, func() { f.change(act) })
				}
				switch random.IntN(12) {
				case 0:
					call.fail(protocol.CodeBusy)
				case 1:
					call.fail(protocol.CodeForbidden)
				case 2:
					f.save(q)
					call.fail(protocol.CodeUnknown)
				case 3:
					_ = call.Close()
					later(func() { f.save(q) })
				case 4:
					call.lost = true
					later(func() { f.save(q) })
				case 5:
					later(func() { f.term, f.leader = f.term+1, f.Nodes[random.IntN(3)].Name })
					later(func() { call.answer(f.save(q)) })
				default:
					call.answer(f.save(q))
				}
			}
			writes := records(150)
			results, calls := make([]error, len(writes)), make([]atomic.Int32, len(writes))
			for first := 0; first < len(writes); first += 3 {
				c.Submit(t.Context(), writes[first:first+3], func(i int, _ *client.Saved, err error) {
					results[first+i] = err
					calls[first+i].Add(1)
				})
				time.Sleep(40 * time.Millisecond)
			}
			time.Sleep(5 * time.Second)
			f.change(func() {})
			for i, write := range writes {
				_, saved := f.saved["bank1/"+string(write.Body())]
				count := calls[i].Load()
				failure, failed := errors.AsType[*client.Error](results[i])
				if count != 1 || !failed && !saved || failed && saved && !failure.MayBeSaved {
					t.Errorf("seed %d, write %d: saved: %v; %d results, the last %v", seed, i, saved, count, results[i])
				}
			}
		})
	}
}

// A stalled leader's "busy" once shrank the window to one request, from which it took seconds to recover.
func TestABacklogClearsQuicklyAfterAStall(t *testing.T) {
	scenario(t, client.Options{MaxBatch: 1}, func(t *testing.T, f *fakes, c *client.Client) {
		over := time.Now().Add(time.Second)
		f.roundTrip = 50 * time.Millisecond
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			if time.Now().Before(over) {
				call.fail(protocol.CodeBusy)
			} else {
				call.answer(f.save(q))
			}
		}
		saveAll(t, c, records(1000))
		if took := time.Since(over); took > time.Second {
			t.Errorf("the backlog took %v after the stall", took)
		}
	})
}
