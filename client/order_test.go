package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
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

func numbered(key string, number int) entry.Write {
	return trade.AppendRecord(key, fmt.Sprint(number), nil, false)
}

func TestWritesOnOneKeyKeepTheirOrderThoughRequestsDoNot(t *testing.T) {
	for seed, batch := range []int{1, 3, client.DefaultBatch} {
		scenario(t, client.Options{MaxBatch: batch, Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
			delays, last, passed := rand.New(rand.NewPCG(uint64(seed), 1)), map[string]int{}, 0
			var doomed sync.Map
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if delays.IntN(20) == 0 {
					call.fail(protocol.CodeBusy)
					return
				}
				time.AfterFunc(time.Duration(delays.IntN(40_000))*time.Microsecond, func() {
					f.change(func() {
						for _, body := range q.Bodies {
							w, number := must(entry.ParseWrite(body)), 0
							must(fmt.Sscan(w.Ref, &number))
							if _, given := doomed.Load(number); given {
								continue // one that was given up may be saved at any time
							}
							if number < last[w.Document] {
								passed++
							}
							last[w.Document] = number
						}
						call.answer(f.save(q))
					})
				})
			}
			random, count := rand.New(rand.NewPCG(uint64(seed), 2)), 0
			var all sync.WaitGroup
			for range 1500 {
				ctx, brief := t.Context(), random.IntN(5) == 0
				if brief {
					ctx = within(t, time.Duration(1+random.IntN(60))*time.Millisecond)
				}
				writes := make([]entry.Write, 1+random.IntN(4))
				for i := range writes {
					count++
					if writes[i] = numbered(fmt.Sprint("key", random.IntN(1+random.IntN(100))), count); brief {
						doomed.Store(count, nil)
					}
				}
				all.Add(len(writes))
				c.Submit(ctx, writes, func(_ int, _ *client.Saved, err error) {
					if all.Done(); err != nil && !brief {
						t.Error(err)
					}
				})
				time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
			}
			all.Wait()
			if f.change(func() {}); passed > 0 {
				t.Errorf("with batches of %d, %d of %d writes came after a later one on their key", batch, passed, count)
			}
		})
	}
}

func TestABusyKeyHoldsUpNeitherItselfNorOthers(t *testing.T) {
	const wait = 200 * time.Millisecond
	scenario(t, client.Options{MaxBatch: 1}, func(t *testing.T, f *fakes, c *client.Client) {
		f.answerAfter(func() time.Duration { return wait })
		var all sync.WaitGroup
		for i := range 1000 {
			began, write, limit := time.Now(), numbered("busy", i), 2*wait
			if i%10 == 0 {
				write, limit = record(i), wait
			}
			all.Add(1)
			c.Submit(t.Context(), []entry.Write{write}, func(_ int, _ *client.Saved, err error) {
				defer all.Done()
				if err != nil || time.Since(began) > limit+5*time.Millisecond {
					t.Errorf("write %d waited %v: %v", i, time.Since(began), err)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		all.Wait()
	})
}

func TestANewWriteTakesTheOldOnesOnItsKeyAlong(t *testing.T) {
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		time.Sleep(time.Second)
		ignore := func(int, *client.Saved, error) {}
		c.Submit(t.Context(), records(30_000), ignore)
		for i := range 1500 {
			c.Submit(t.Context(), []entry.Write{numbered("key", i)}, ignore)
		}
		time.Sleep(time.Minute)
		f.giveCredit()
		f.drainAt(5000, func(entry.Write) {})
		f.elect("n2")
		if _, wait := save(t, c, numbered("key", -1)); wait > 2*time.Second {
			t.Errorf("behind a backlog of 6 s, it waited %v", wait)
		}
	})
}

func TestCloseEndsWritesThatWaitForEarlierOnes(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		// Two writes on one key show the client that these nodes let no request follow another.
		f.change(func() { f.roundTrip = time.Millisecond })
		c.Submit(t.Context(), []entry.Write{numbered("other", -1)}, func(int, *client.Saved, error) {})
		save(t, c, numbered("other", -2))
		f.change(func() { f.onWrite = func(*fakeCall, *entry.Request) {} })
		var ended, unsent atomic.Int32
		for i := range 2500 {
			c.Submit(context.Background(), []entry.Write{numbered("key", i)}, func(_ int, _ *client.Saved, err error) {
				if ended.Add(1); client.ResultOf(err) == client.NotNow {
					unsent.Add(1)
				}
			})
		}
		if _ = c.Close(); ended.Load() != 2500 || unsent.Load() != 2499 {
			t.Errorf("%d writes ended, and %d had never left", ended.Load(), unsent.Load())
		}
	})
}

// Each pair is a note that is "not now", and the issue that would make it valid.
func TestAWriteThatWaitsForANotNowGoesAgainAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const pairs, trip = 99, 10 * time.Millisecond
		nodes := newUnreliable(newFakes(t), rand.New(rand.NewPCG(1, 1)))
		nodes.roundTrip = trip
		nodes.onWrite = func(call *fakeCall, q *entry.Request) {
			call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
		}
		c := nodes.openShipper(client.Options{})
		save(t, c, record(0))
		var writes []entry.Write
		for i := range pairs {
			id := fmt.Sprint("shipper1/B", i)
			writes = append(writes, trade.NoteBill(id, id, trade.Commitment{1}), trade.IssueBill(id, 0, trade.BillTerms{Holder: trade.Party{Member: "bank1"}}))
		}
		var all sync.WaitGroup
		all.Add(len(writes))
		began := time.Now()
		c.Submit(t.Context(), writes, func(i int, _ *client.Saved, err error) {
			defer all.Done()
			if i%2 == 0 {
				wantError(t, err, client.NotNow, trade.RuleNotFound, false)
			} else if err != nil {
				t.Error(err)
			}
		})
		if all.Wait(); time.Since(began) > 2*trip {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

func TestARepeatThatNoNodeCanReadHoldsNoLaterWriteBack(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		repeat := numbered("key", 1)
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			if w, _ := entry.ParseWrite(q.Bodies[0]); w.Ref != repeat.Ref {
				call.answer(f.save(q))
				return
			}
			call.deny(protocol.Unknown, "no-history")
		}
		c.Submit(t.Context(), []entry.Write{repeat}, func(int, *client.Saved, error) {})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := c.Write(ctx, numbered("key", 2)); err != nil {
			t.Error(err)
		}
	})
}
