package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

// drainAt makes the leader save so many writes a second, in the order in which they come. It returns the longest
// time for which a request has had to queue there.
func (f *fakes) drainAt(rate int, seen func(entry.Write)) (longest *time.Duration) {
	longest = new(time.Duration)
	f.change(func() {
		free := cmp.Or(f.queueEnd, new(time.Time))
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			for _, body := range q.Bodies {
				seen(must(entry.ParseWrite(body)))
			}
			wait := max(0, time.Until(*free)) + time.Duration(len(q.Bodies))*time.Second/time.Duration(rate)
			*free, *longest = time.Now().Add(wait), max(*longest, wait)
			time.AfterFunc(wait, func() { f.change(func() { call.answer(f.save(q)) }) })
		}
	})
	return longest
}

func TestNewWritesPassABacklogThatStaysWithTheClient(t *testing.T) {
	effort.Medium(t)
	newWritesPassABacklogThatStaysWithTheClient(t, func(*fakes) {})
	newWritesPassABacklogThatStaysWithTheClient(t, (*fakes).giveCredit)
}

func newWritesPassABacklogThatStaysWithTheClient(t *testing.T, prepare func(*fakes)) {
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		const old, rate = 60_000, 10_000
		f.elect("")
		synctest.Wait()
		var left atomic.Int64
		left.Store(old)
		for i := range old {
			c.Submit(t.Context(), []entry.Write{record(i)}, func(_ int, _ *client.Saved, err error) {
				if left.Add(-1); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Minute)
		prepare(f)
		queued := f.drainAt(rate, func(entry.Write) {})
		f.elect("n2")
		for i := range 10 {
			if _, wait := save(t, c, record(old+i)); wait > 500*time.Millisecond {
				t.Errorf("a new write waited %v", wait)
			}
		}
		// A flood of new writes is a backlog too, and the two share the room.
		var flooded atomic.Int64
		before := left.Load()
		c.Submit(t.Context(), records(old + 30_000)[old+10:], func(int, *client.Saved, error) { flooded.Add(1) })
		time.Sleep(time.Second)
		fresh, drained := flooded.Load(), before-left.Load()
		if fresh < rate*45/100 || drained < rate*45/100 {
			t.Errorf("%d writes of a flood and %d of the backlog were saved in a second", fresh, drained)
		}
		time.Sleep(90_000 * time.Second / rate)
		f.change(func() {
			if left.Load() > 0 || *queued > 500*time.Millisecond {
				t.Errorf("%d writes are left, and one queued at the node for %v", left.Load(), *queued)
			}
		})
	})
}

func TestClientsDoNotSwampADistantLeaderAsAnOutageEnds(t *testing.T) {
	clientsDoNotSwampADistantLeaderAsAnOutageEnds(t, func(*fakes) {})
	clientsDoNotSwampADistantLeaderAsAnOutageEnds(t, (*fakes).giveCredit)
}

func clientsDoNotSwampADistantLeaderAsAnOutageEnds(t *testing.T, prepare func(*fakes)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.leader, f.near = "", map[string]time.Duration{"n3": farTrip}
		var clients []*client.Client
		writes := records(40_000)
		for writes := range slices.Chunk(writes, 5000) {
			c := f.open("", client.Options{Timeout: time.Hour})
			defer c.Close()
			c.Submit(t.Context(), writes, func(int, *client.Saved, error) {})
			clients = append(clients, c)
		}
		time.Sleep(5 * time.Second)
		prepare(f)
		f.drainAt(10_000, func(entry.Write) {})
		f.elect("n1")
		for i, c := range clients {
			if _, wait := save(t, c, record(-1-i)); wait > 1200*time.Millisecond {
				t.Errorf("a new write waited %v", wait)
			}
		}
	})
}

func TestNoWritePassesAnEarlierOneOnItsDocument(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so one signer, whose requests arrive in the order in which they left
	for seed := range uint64(3) {
		scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
			f.elect("")
			synctest.Wait()
			random, next := rand.New(rand.NewPCG(seed, 1)), map[string]uint64{}
			var all sync.WaitGroup
			submit := func(ctx context.Context, count int) {
				var writes []entry.Write
				for range count {
					key := fmt.Sprint("key", random.IntN(1+random.IntN(40_000)))
					next[key]++
					writes = append(writes, trade.PutRecord(key, next[key], []byte("value"), false))
				}
				all.Add(count)
				c.Submit(ctx, writes, func(int, *client.Saved, error) { all.Done() })
			}
			// Those that are given up must not cut the ties between the others.
			doomed, cancel := context.WithCancel(t.Context())
			for range 6000 {
				submit(t.Context(), 1+random.IntN(2))
				submit(doomed, 1)
			}
			time.Sleep(3 * time.Second)
			cancel()
			time.Sleep(time.Second)
			last := map[string]uint64{}
			f.drainAt(5000, func(w entry.Write) {
				if w.Version <= last[w.Document] {
					t.Errorf("seed %d: version %d of %s came after %d", seed, w.Version, w.Document, last[w.Document])
				}
				last[w.Document] = w.Version
			})
			f.elect("n2")
			for range 1000 {
				time.Sleep(time.Millisecond)
				synctest.Wait()
				submit(t.Context(), 1+random.IntN(2))
			}
			all.Wait()
		})
	}
}

func TestAFullClientKeepsRoomForNewWrites(t *testing.T) {
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		old, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		large := []entry.Write{{Op: 1, Payload: make([]byte, 60_000)}}
		for range 2300 {
			c.Submit(old, large, func(int, *client.Saved, error) {})
		}
		time.Sleep(time.Minute)

		began := time.Now()
		err := submitOne(t, c, record(1))
		if wantError(t, err, client.NotNow, client.RuleBusy, false); time.Since(began) > 3*time.Second || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with no end to the outage, a new write ended after %v with %v", time.Since(began), err)
		}
		f.drainAt(20, func(entry.Write) {})
		time.AfterFunc(time.Second, func() { f.elect("n2") })
		began = time.Now()
		if err := submitOne(t, c, record(1)); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("a new write ended after %v with %v", time.Since(began), err)
		}
	})
}

func submitOne(t *testing.T, c *client.Client, write entry.Write) error {
	result := make(chan error, 1)
	c.Submit(t.Context(), []entry.Write{write}, func(_ int, _ *client.Saved, err error) { result <- err })
	return <-result
}

func TestWindowFillsAPathThatNoDistanceExplains(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			time.AfterFunc(300*time.Millisecond, func() { f.change(func() { call.answer(f.save(q)) }) }) // a slow disk
		}
		var all sync.WaitGroup
		for first := 0; first < 40_000; first += 200 {
			writes, began := make([]entry.Write, 200), time.Now()
			for i := range writes {
				writes[i] = record(first + i)
			}
			all.Add(len(writes))
			c.Submit(t.Context(), writes, func(i int, _ *client.Saved, err error) {
				defer all.Done()
				if wait := time.Since(began); i == 0 && (err != nil || wait > 1500*time.Millisecond || first > 35_000 && wait > 310*time.Millisecond) {
					t.Errorf("write %d waited %v: %v", first, wait, err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
	})
}

func TestADistantNodeGetsConnectionsWhileTheRateNeedsThem(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip = farTrip
		c := f.open("", client.Options{})
		open := func() (count int) {
			f.change(func() { count = f.serving })
			return count
		}
		if save(t, c, record(-1)); open() != 3 {
			t.Errorf("a lone write took %d connections", open())
		}
		if saveAll(t, c, records(20_000)); open() < 10 {
			t.Errorf("a stream of writes got %d connections", open())
		}
		if time.Sleep(2 * time.Minute); open() != 3 {
			t.Errorf("an idle client keeps %d connections", open())
		}
	})
}

// offer submits 100 writes every so often, and returns the longest wait of those from the first'th hundred on.
func offer(t *testing.T, c *client.Client, every time.Duration, hundreds, first int) (longest time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	for number, writes := range slices.Collect(slices.Chunk(records(100*hundreds), 100)) {
		began := time.Now()
		all.Add(len(writes))
		c.Submit(t.Context(), writes, func(_ int, _ *client.Saved, err error) {
			defer all.Done()
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				t.Error(err)
			} else if number >= first {
				longest = max(longest, time.Since(began))
			}
		})
		time.Sleep(every)
	}
	all.Wait()
	return longest
}

func (f *fakes) giveCredit() { f.change(func() { f.queueEnd = new(time.Time) }) }

func (f *fakes) answerAfter(wait func() time.Duration) {
	f.giveCredit()
	f.change(func() {
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			time.AfterFunc(wait(), func() { f.change(func() { call.answer(f.save(q)) }) })
		}
	})
}

func TestWaitsThatOthersCauseDoNotChokeAClient(t *testing.T) {
	const wait = 700 * time.Millisecond
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		f.answerAfter(func() time.Duration { return wait })
		if longest := offer(t, c, 50*time.Millisecond, 200, 0); longest > wait+50*time.Millisecond {
			t.Errorf("under a steady load, a write waited %v", longest)
		}
	})
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		f.answerAfter(func() time.Duration { return wait })
		if longest := offer(t, c, 0, 200, 0); longest > 2*wait {
			t.Errorf("20,000 writes at once took %v", longest)
		}
	})
}

func TestAFarClientSendsItsBacklogWhileItsNodeCatchesUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const outage, catchUp = 8 * time.Second, 1200 * time.Millisecond
		f := newFakes(t)
		f.leader, f.roundTrip, f.near = "", farTrip, map[string]time.Duration{"n2": time.Millisecond}
		c, caughtUp := f.open("", client.Options{Timeout: time.Hour}), time.Now().Add(outage+catchUp)
		f.answerAfter(func() time.Duration { return max(farTrip, time.Until(caughtUp)) })
		time.AfterFunc(outage, func() { f.elect("n1") })
		if offer(t, c, 50*time.Millisecond, 160, 0); time.Since(caughtUp) > farTrip/2 {
			t.Errorf("the backlog took %v longer than the node", time.Since(caughtUp))
		}
	})
}

func TestAWriteThatMissesItsTurnStaysAheadOfTheBacklog(t *testing.T) {
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		c.Submit(t.Context(), records(50_000)[10_000:], func(int, *client.Saved, error) {})
		time.Sleep(time.Minute)
		f.giveCredit()
		f.drainAt(2000, func(entry.Write) {})
		f.elect("n2")
		if longest := offer(t, c, 0, 30, 0); longest > 4*time.Second {
			t.Errorf("with half of 2,000 a second, 3,000 new writes took %v", longest)
		}
	})
}

func TestAShortOutagesBacklogGetsAllTheRoomThatLaterWritesLeave(t *testing.T) {
	const outage, every, load = 8 * time.Second, 100 * time.Millisecond, 1000
	for pace, limit := range map[int]time.Duration{10: 400 * time.Millisecond, 3: time.Second} {
		scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
			f.elect("")
			back, drained, backlog := time.Now().Add(outage), time.Duration(0), map[string]bool{}
			for _, w := range records(int(outage.Seconds()) * load) {
				backlog[w.Document] = true
			}
			f.giveCredit()
			f.drainAt(pace*load, func(w entry.Write) {
				if backlog[w.Document] {
					drained = max(time.Since(back), f.queueEnd.Sub(back))
				}
			})
			time.AfterFunc(outage, func() { f.elect("n2") })
			longest := offer(t, c, every, 130, int(outage/every))
			if f.change(func() {}); longest > limit || drained > outage/time.Duration(pace-1)+every {
				t.Errorf("at %d times the load, a later write waited %v, and the backlog took %v", pace, longest, drained)
			}
		})
	}
}
