package client_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

var orderSeeds = flag.Int("order-seeds", 32, "how many seeds the model of order and results runs")

// The real client writes to the real state machine through nodes that lose, delay, double and cut its requests. Then every
// result is held against the ledger. A seed fixes the writes and the draws of faults, but not the client's own lots.
func TestOrderAndResultsHoldThroughEveryFault(t *testing.T) {
	effort.Long(t)
	for seed := range uint64(*orderSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			options := client.Options{Timeout: time.Hour, MaxBatch: []int{client.DefaultBatch, client.DefaultBatch, 3, 1}[seed%4]}
			bubble.Run(t, func(t *testing.T) {
				nodes := newUnreliable(newFakesAt(t, 6-int(seed/4%4/3)), rand.New(rand.NewPCG(seed, 1)))
				nodes.follows = seed/16%2 == 1
				callers := &callers{t: t, client: nodes.openShipper(options), maxBatch: options.MaxBatch, random: rand.New(rand.NewPCG(seed, 2))}
				var rounds [][]*modelCall
				for round := range 40 {
					nodes.upset()
					rounds = append(rounds, callers.play(round))
				}
				time.Sleep(2 * longestDelay)
				nodes.change(func() {
					for _, calls := range rounds {
						if err := nodes.judgeCalls(calls); err != nil {
							t.Errorf("%v\n%s", err, nodes.story(calls))
						}
					}
				})
			})
		})
	}
}

// modelCall is one write of a call of Submit, and its result.
type modelCall struct {
	write   entry.Write
	name    string
	repeat  bool // of an earlier call that has ended
	valid   bool // in every state
	patient bool
	request *entry.Write // the first write of its call, if that fits in one request
	saved   *client.Saved
	failure *client.Error
}

type callers struct {
	t        *testing.T
	client   *client.Client
	random   *rand.Rand
	count    int
	maxBatch int
}

// draw returns a write that is like no other. A note is "not now" until its bill is issued, and a put until its record
// is at its version. So a later write often makes an earlier one valid.
func (c *callers) draw(round int) *modelCall {
	c.count++
	name, subject := fmt.Sprint(c.count), fmt.Sprint(round, "-", c.random.IntN(5)/2)
	bill, mark := "shipper1/B"+subject, trade.Commitment{byte(c.count), byte(c.count >> 8), 1}
	kinds := []*modelCall{
		{name: "note", write: trade.NoteBill(bill, name, mark)},
		{name: "issue", write: trade.IssueBill(bill, 0, trade.BillTerms{Commitment: mark, Holder: trade.Party{Member: "bank1"}})},
		{name: "put", write: trade.PutRecord(subject, c.random.Uint64N(4), []byte(name), false)},
		{name: "append", valid: true, write: trade.AppendRecord(subject, name, nil, false)},
	}
	call := kinds[[][]int{{0, 0, 1, 3}, {2, 3, 3, 3}, {0, 1, 2, 3}}[round%3][c.random.IntN(4)]]
	call.name += name + "@" + call.write.Document
	return call
}

// play makes a few calls on a few new subjects, and returns them in order once all have ended.
func (c *callers) play(round int) (calls []*modelCall) {
	var all sync.WaitGroup
	var mu sync.Mutex
	var ended []*modelCall
	for range 2 + c.random.IntN(6) {
		ctx, patient := context.Background(), c.random.IntN(4) > 0
		if !patient {
			ctx = within(c.t, time.Duration(1+c.random.IntN(250))*time.Millisecond)
		}
		first, writes := len(calls), make([]entry.Write, 1+c.random.IntN(5))
		mu.Lock()
		for i := range writes {
			call, which := c.draw(round), c.random.Int()
			if c.random.IntN(5) == 0 && len(ended) > 0 {
				earlier := ended[which%len(ended)]
				call = &modelCall{write: earlier.write, name: earlier.name, valid: earlier.valid, repeat: true}
			}
			call.patient, writes[i], calls = patient, call.write, append(calls, call)
			if len(writes) <= c.maxBatch {
				call.request = &writes[0]
			}
		}
		mu.Unlock()
		own := calls[first:]
		all.Add(len(own))
		c.client.Submit(ctx, writes, func(i int, saved *client.Saved, err error) {
			defer all.Done()
			mu.Lock()
			defer mu.Unlock()
			own[i].saved, ended = saved, append(ended, own[i])
			own[i].failure, _ = errors.AsType[*client.Error](err)
		})
		time.Sleep(time.Duration(c.random.IntN(3)*c.random.IntN(40)) * time.Millisecond)
	}
	all.Wait()
	return calls
}

// judgeCalls returns the promises that a round's calls have broken.
func (u *unreliable) judgeCalls(calls []*modelCall) (broken error) {
	report := func(format string, args ...any) { broken = errors.Join(broken, fmt.Errorf(format, args...)) }
	for i, call := range calls {
		body := call.write.Body()
		made, isSaved := u.made[string(body)]
		// A write that was called for twice may owe its entry to either call.
		alone := !slices.ContainsFunc(calls, func(other *modelCall) bool { return other.repeat && other.name == call.name })
		switch e := call.failure; {
		case e == nil && (!isSaved || made.position != call.saved.Position):
			report("false receipt: %s is not at position %d", call.name, call.saved.Position)
		case e == nil:
		case isSaved && e.Result == client.Refused:
			report("false refusal: %s is at position %d", call.name, made.position)
		case isSaved && (made.position <= e.Position || alone && !e.MayBeSaved):
			report("false denial: %s is at position %d", call.name, made.position)
		case isSaved && alone && made.time > e.Until:
			report("false limit: %s was saved at %v", call.name, made.time)
		case call.patient && call.valid:
			report("given up: %s is valid, and its caller waited", call.name)
		}
		if !isSaved || !alone {
			continue
		}
		for _, later := range calls[i+1:] {
			laterBody := later.write.Body()
			passed, ok := u.made[string(laterBody)]
			together := call.request != nil && call.request == later.request && later.failure == nil
			if !ok || later.repeat || later.write.Document != call.write.Document && !together || passed.position > made.position {
				continue
			}
			// A fence may come too late for a stray copy of a write that has ended in doubt, unless it shows what came after.
			if call.failure == nil || u.ledgerTime != 0 || slices.ContainsFunc(made.request.Bodies, func(b []byte) bool { return bytes.Equal(b, laterBody) }) {
				report("out of order: %s is at position %d, and %s at %d", call.name, made.position, later.name, passed.position)
			}
		}
	}
	return broken
}

// story tells what became of a round's calls, and of each copy of their requests.
func (u *unreliable) story(calls []*modelCall) string {
	var text strings.Builder
	names := map[string]string{}
	for _, call := range calls {
		names[string(call.write.Body())] = call.name
		fmt.Fprintf(&text, "call %s (repeat %v): %v\n", call.name, call.repeat, call.failure)
	}
	for _, copied := range u.judged {
		if names[string(copied.request.Bodies[0])] == "" {
			continue
		}
		fmt.Fprintf(&text, "copy (%s):", copied.fate)
		for i, body := range copied.request.Bodies {
			result := copied.results[i]
			fmt.Fprintf(&text, " %s %s %s;", names[string(body)], []string{"saved", "duplicate", "refused", "not now", "unknown"}[result.Outcome], result.Rule)
		}
		text.WriteString("\n")
	}
	return text.String()
}
