package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// scenario runs a story against fake nodes, with a client that has found the leader.
func scenario(t *testing.T, options client.Options, story func(t *testing.T, f *fakes, c *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		c := f.open("", options)
		must(c.AwaitLeader(t.Context()))
		synctest.Wait()
		story(t, f, c)
	})
}

func record(i int) entry.Write {
	return trade.PutRecord(fmt.Sprint("key", i), 0, []byte("value"), false)
}

func records(count int) (writes []entry.Write) {
	for i := range count {
		writes = append(writes, record(i))
	}
	return writes
}

// save makes a write that must be saved, checks its receipt as an auditor would, and returns the wait.
func save(t *testing.T, c *client.Client, write entry.Write) (*client.Saved, time.Duration) {
	t.Helper()
	began := time.Now()
	saved, err := c.Write(t.Context(), write)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := receipt.Verify(saved.Receipt(), c.Genesis().ID()); err != nil {
		t.Fatal(err)
	}
	return saved, time.Since(began)
}

func saveAll(t *testing.T, c *client.Client, writes []entry.Write) {
	t.Helper()
	var all sync.WaitGroup
	all.Add(len(writes))
	c.Submit(t.Context(), writes, func(i int, saved *client.Saved, err error) {
		defer all.Done()
		if err != nil {
			t.Errorf("write %d: %v", i, err)
		} else if _, body, _ := entry.ParseHeader(saved.Receipt().Entry); !slices.Equal(body, writes[i].Body()) {
			t.Errorf("write %d got the receipt of another", i)
		}
	})
	all.Wait()
}

func wantError(t *testing.T, err error, result client.Result, rule string, mayBeSaved bool) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Result != result || e.Rule != rule || e.MayBeSaved != mayBeSaved {
		t.Errorf("got %#v; want %v, %s, may be saved: %v", err, result, rule, mayBeSaved)
	}
}

func TestNoLieIsReportedAsSaved(t *testing.T) {
	type told struct {
		*protocol.WriteReply
		*entry.Certificate
	}
	forged := func(f *fakes, member string, body []byte) (t told) {
		request := &entry.Request{Member: member, Expiry: f.now(), Bodies: [][]byte{body}}
		request.Sign(f.Genesis.ID(), f.Member(member).Writer)
		t.WriteReply, t.Certificate = f.save(request)
		return t
	}
	for name, lie := range map[string]func(f *fakes, q *entry.Request, t *told){
		"a bad signature":     func(_ *fakes, _ *entry.Request, t *told) { t.Signers[0].Signature[0]++ },
		"too few signers":     func(_ *fakes, _ *entry.Request, t *told) { t.Signers = t.Signers[:1] },
		"one signer twice":    func(_ *fakes, _ *entry.Request, t *told) { t.Signers[1] = t.Signers[0] },
		"a set nobody knows":  func(_ *fakes, _ *entry.Request, t *told) { t.Set++ },
		"another position":    func(_ *fakes, _ *entry.Request, t *told) { t.Results[0].Position-- },
		"a result too many":   func(_ *fakes, _ *entry.Request, t *told) { t.Results = append(t.Results, t.Results[0]) },
		"no results":          func(_ *fakes, _ *entry.Request, t *told) { t.Results = nil },
		"no path":             func(_ *fakes, _ *entry.Request, t *told) { t.Proof, t.Results[0].Path = nil, nil },
		"another certificate": func(f *fakes, _ *entry.Request, t *told) { t.Certificate = forged(f, "bank2", nil).Certificate },
		"another body":        func(f *fakes, _ *entry.Request, t *told) { *t = forged(f, "bank1", record(9).Body()) },
		"another member's":    func(f *fakes, q *entry.Request, t *told) { *t = forged(f, "bank2", q.Bodies[0]) },
		"a wrong path":        func(_ *fakes, _ *entry.Request, t *told) { clear(t.Proof); clear(t.Results[0].Path) },
		"a body that ends in ours": func(f *fakes, q *entry.Request, t *told) {
			*t = forged(f, "bank1", append([]byte("x"), q.Bodies[0]...))
			t.Results[0].Header = append(slices.Clone(t.Results[0].Header), 'x')
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, client.Options{Timeout: 2 * time.Second}, func(t *testing.T, f *fakes, c *client.Client) {
				// The first lie is about a new entry, and the others about a duplicate.
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					var answer told
					answer.WriteReply, answer.Certificate = f.save(q)
					lie(f, q, &answer)
					call.answer(answer.WriteReply, answer.Certificate)
				}
				_, err := c.Write(t.Context(), record(1))
				wantError(t, err, client.Unknown, client.RuleBadAnswer, true)
				if c.Position() != 0 || f.requestCount() < 2 || f.requestCount() > 3*5 { // at each of three nodes
					t.Errorf("the session is at %d, after %d requests", c.Position(), f.requestCount())
				}
				f.change(func() { f.onWrite = nil })
				f.elect("n2")
				if saved, _ := save(t, c, record(1)); !saved.Duplicate || saved.Position != 2 {
					t.Errorf("an honest leader gave %+v", saved)
				}
			})
		})
	}
}

func TestResultsAllowForCopiesWithNoAnswer(t *testing.T) {
	fail := func(code protocol.Code) func(*fakeCall) { return func(c *fakeCall) { c.fail(code) } }
	deny := func(o protocol.Outcome) func(*fakeCall) { return func(c *fakeCall) { c.deny(o, "rule") } }
	hangUp := func(c *fakeCall) { _ = c.Close() }
	for name, test := range map[string]struct {
		first, later func(*fakeCall)
		result       client.Result
		rule         string
		mayBeSaved   bool
	}{
		"busy":                      {fail(protocol.CodeBusy), fail(protocol.CodeBusy), client.NotNow, client.RuleBusy, false},
		"busy, then not now":        {fail(protocol.CodeBusy), deny(protocol.NotNow), client.NotNow, "rule", false},
		"busy, then invalid":        {fail(protocol.CodeBusy), fail(protocol.CodeInvalid), client.WrongCall, "invalid", false},
		"silence":                   {func(*fakeCall) {}, nil, client.Unknown, client.RuleNoAnswer, true},
		"lost, then busy":           {hangUp, fail(protocol.CodeBusy), client.Unknown, client.RuleBusy, true},
		"lost, then not now":        {hangUp, deny(protocol.NotNow), client.NotNow, "rule", true},
		"lost, then refused":        {hangUp, deny(protocol.Refused), client.Refused, "rule", false},
		"unknown, then forbidden":   {fail(protocol.CodeUnknown), fail(protocol.CodeForbidden), client.Unknown, "forbidden", true},
		"one unknown, then invalid": {deny(protocol.Unknown), fail(protocol.CodeInvalid), client.Unknown, "invalid", true},
		"a new code, then busy":     {fail(99), fail(protocol.CodeBusy), client.Unknown, client.RuleBusy, true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
				f.onWrite = func(call *fakeCall, _ *entry.Request) {
					if len(f.requests) == 1 {
						test.first(call)
					} else {
						test.later(call)
					}
				}
				_, err := c.Write(t.Context(), record(1))
				wantError(t, err, test.result, test.rule, test.mayBeSaved)
			})
		})
	}
}

func TestWriteThatNeverLeftIsNotNowAndStaysUnsent(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Write(ctx, record(1))
		if wantError(t, err, client.NotNow, client.RuleNoLeader, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%v does not tell of the deadline", err)
		}
		f.elect("n2")
		if save(t, c, record(2)); len(f.saved) != 1 {
			t.Errorf("%d writes were saved", len(f.saved))
		}
	})
}

func TestExpiryFollowsLedgerTime(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() { f.skew = -24 * time.Hour })
		f.elect("n2")
		synctest.Wait()
		save(t, c, record(1))
		if ahead := f.requests[0].Expiry - f.now(); ahead <= 0 || ahead > 60_000 {
			t.Errorf("the expiry is %d ms ahead of ledger time", ahead)
		}
		f.change(func() { f.skew = time.Hour })
		if _, wait := save(t, c, record(2)); f.requestCount() != 3 || wait > 10*time.Millisecond {
			t.Errorf("after a leap of ledger time: %d requests, and a wait of %v", f.requestCount(), wait)
		}
	})
}

func TestBatching(t *testing.T) {
	for _, most := range []int{1, 7, 0} {
		scenario(t, client.Options{MaxBatch: most}, func(t *testing.T, f *fakes, c *client.Client) {
			if _, wait := save(t, c, record(-1)); wait != 0 {
				t.Errorf("a write on an idle client waited %v", wait)
			}
			f.change(func() { f.roundTrip = 80 * time.Millisecond })
			var all sync.WaitGroup
			for i := range 210 {
				all.Go(func() {
					if _, wait := save(t, c, record(i)); wait > f.roundTrip+time.Millisecond {
						t.Errorf("a write waited %v", wait)
					}
				})
			}
			all.Wait()
			largest := slices.MaxFunc(f.requests, func(a, b *entry.Request) int { return len(a.Bodies) - len(b.Bodies) })
			if len(f.saved) != 211 || most > 0 && len(largest.Bodies) != most || most == 0 && len(f.requests) > 20 {
				t.Errorf("with at most %d to a batch: %d requests, the largest of %d", most, len(f.requests), len(largest.Bodies))
			}
		})
	}
}

func TestLargeWritesKeepRequestsWithinLimits(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, _ *fakes, c *client.Client) {
		writes := records(1200)
		for i := range 50 {
			writes[i].Payload = make([]byte, 29_000)
		}
		writes[70].Payload = make([]byte, trade.MaxValueSize)
		saveAll(t, c, writes) // the fakes panic on a request that does not parse
		writes[0].Payload = make([]byte, entry.MaxBodySize)
		_, err := c.Write(t.Context(), writes[0])
		wantError(t, err, client.Refused, "invalid", false)
		_, err = c.Write(t.Context(), entry.Write{Op: entry.FirstGovernanceOp})
		wantError(t, err, client.WrongCall, "no-key", false)
	})
}

func TestCloseEndsEveryWrite(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.onWrite = func(*fakeCall, *entry.Request) {}
		time.AfterFunc(time.Second, func() { _ = c.Close() })
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Unknown, client.RuleClosed, true)
		_, err = c.Write(t.Context(), record(2))
		wantError(t, err, client.NotNow, client.RuleClosed, false)
	})
}

func TestQueueIsBounded(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		large, refusals := []entry.Write{{Op: 1, Payload: make([]byte, 60_000)}}, make(chan error, 3000)
		for range cap(refusals) {
			c.Submit(t.Context(), large, func(_ int, _ *client.Saved, err error) { refusals <- err })
		}
		if len(refusals) < 500 {
			t.Fatalf("only %d writes were turned away", len(refusals))
		}
		wantError(t, <-refusals, client.NotNow, client.RuleBusy, false)
	})
}

func TestEachSubmissionEndsOnItsOwnTimeAmidABacklog(t *testing.T) {
	scenario(t, client.Options{MaxBatch: 1, Timeout: 3 * time.Second}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		began := time.Now()
		var ended sync.WaitGroup
		submit := func(ctx context.Context, i int, want time.Duration, cause error) {
			ended.Add(1)
			c.Submit(ctx, []entry.Write{record(i)}, func(_ int, _ *client.Saved, err error) {
				defer ended.Done()
				if took := time.Since(began); took < want || took > want+100*time.Millisecond || !errors.Is(err, cause) {
					t.Errorf("write %d ended after %v with %v; want %v and %v", i, took, err, want, cause)
				}
			})
		}
		cancelled, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		early, cancelEarly := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancelEarly()
		patient, cancelPatient := context.WithTimeout(t.Context(), time.Minute)
		defer cancelPatient()
		for i := 0; i < 400; i += 4 {
			submit(patient, i, 4*time.Second, nil)
			submit(context.Background(), i+1, 3*time.Second, context.DeadlineExceeded)
			submit(early, i+2, 2*time.Second, context.DeadlineExceeded)
			submit(cancelled, i+3, time.Second, context.Canceled)
		}
		time.Sleep(4 * time.Second)
		f.elect("n2")
		if ended.Wait(); len(f.saved) != 100 {
			t.Errorf("%d writes were saved, and 100 were not given up", len(f.saved))
		}
	})
}

func TestWritesThatHaveWaitedForALeaderShareASignature(t *testing.T) {
	// An expiry runs from the submission, but leaves a request 20 s at least.
	for outage, want := range map[time.Duration]time.Duration{5 * time.Second: 25 * time.Second, 20 * time.Second: 20 * time.Second} {
		scenario(t, client.Options{Timeout: time.Minute}, func(t *testing.T, f *fakes, c *client.Client) {
			f.elect("")
			synctest.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			c.Submit(ctx, []entry.Write{record(-1)}, func(_ int, _ *client.Saved, err error) {
				wantError(t, err, client.NotNow, client.RuleNoLeader, false)
			})
			time.AfterFunc(time.Second, cancel)
			time.AfterFunc(outage, func() { f.elect("n2") })
			var all sync.WaitGroup
			for i := range 100 {
				all.Go(func() { save(t, c, record(i)) })
			}
			if all.Wait(); f.requestCount() != 1 {
				t.Fatalf("%d requests were sent", f.requestCount())
			}
			for _, request := range f.requests {
				left := time.Duration(request.Expiry-f.now()) * time.Millisecond
				if (left - want).Abs() > time.Second/2 {
					t.Fatalf("after an outage of %v, a request has %v to live", outage, left)
				}
			}
		})
	}
}

func TestAWriteThatIsSentAgainKeepsItsAge(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		time.Sleep(19 * time.Second)
		synctest.Wait()
		f.change(func() { f.skew = time.Hour }) // the first copy expires
		save(t, c, record(1))
		if left := time.Duration(f.requests[1].Expiry-f.now()) * time.Millisecond; left < 29*time.Second {
			t.Fatalf("the second copy of a new write has only %v to live", left)
		}
	})
}
