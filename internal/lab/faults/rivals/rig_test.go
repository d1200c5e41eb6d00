package rivals

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rig is a network under a steady load.
type rig struct {
	*testing.T
	*localnet.Network
	ctx     context.Context
	random  *rand.Rand
	clients map[string]*client.Client
	bills   int
}

func newRig(t *testing.T) *rig { return newRigOf(t, 0) }

// newRigOf takes a version of apply, or 0 for the newest.
func newRigOf(t *testing.T, version int) *rig {
	r := &rig{T: t, Network: localnettest.Start(t, localnet.Options{Nodes: 4, Apply: version}), random: rand.New(rand.NewPCG(1, 0)), clients: map[string]*client.Client{}}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	r.ctx = ctx
	var load sync.WaitGroup
	insurer := r.as("insurer1")
	load.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			insurer.Submit(ctx, []entry.Write{trade.AppendRecord(fmt.Sprint("load/", n), fmt.Sprint(n), []byte("v"), false)}, func(int, *client.Saved, error) {})
			time.Sleep(2 * time.Millisecond)
		}
	})
	t.Cleanup(func() { cancel(); load.Wait() })
	return r
}

func (r *rig) as(member string) *client.Client {
	if r.clients[member] == nil {
		r.clients[member] = localnettest.Client(r.T, r.Network, member)
	}
	return r.clients[member]
}

// issue gives bank1 a new bill, and returns its id.
func (r *rig) issue() string {
	r.bills++
	id := fmt.Sprint("shipper1/", r.bills)
	must(r.as("shipper1").Write(r.ctx, trade.IssueBill(id, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: "bank1"}})))
	return id
}

// A racer is one client's action on a bill, and its answer.
type racer struct {
	bill      string
	client    *client.Client
	action    client.Action
	notBefore time.Time
	insists   bool // it repeats a write that the rules call "not now"

	done     *client.Done
	denial   *client.Error
	lapsedAt time.Time // when it was first told that the offer has lapsed
}

func at(version uint64, e trade.Event) client.Action {
	e.Version = version
	return client.Action{Event: e, HasVersion: true}
}

// run repeats the action until the rules have answered it.
func (a *racer) run(ctx context.Context) {
	time.Sleep(time.Until(a.notBefore))
	for action := a.action; ; {
		var err error
		a.done, err = a.client.Do(ctx, action)
		a.denial, _ = errors.AsType[*client.Error](err)
		if a.denial != nil && a.denial.Rule == trade.RuleLapsed && a.lapsedAt.IsZero() {
			a.lapsedAt = time.Now()
		}
		failure, failed := errors.AsType[*client.ActionError](err)
		if !failed || a.denial.Result == client.Refused || a.denial.Result == client.NotNow && a.denial.Position > 0 && !a.insists || ctx.Err() != nil {
			return
		}
		action = failure.Again
	}
}

// race runs the racers in an order of the seed's choosing. The leader dies a moment after they have reached it.
func (r *rig) race(moment time.Duration, racers []*racer) {
	order := r.random.Perm(len(racers))
	localnettest.KillLeaderDuring(r.T, r.Network, must(r.as("auditor1").AwaitLeader(r.ctx)), moment, len(racers), func(i int) { racers[order[i]].run(r.ctx) })
	if err := r.ctx.Err(); err != nil {
		r.Fatal(err)
	}
}

var moments = []time.Duration{0, 3 * time.Millisecond, 15 * time.Millisecond}

func (r *rig) history(kind trade.Kind, id string) []client.Event {
	return must(r.as("auditor1").History(r.ctx, client.Read{}, kind, id, 0, 0)).Events
}

// checkSaved requires that each write which a racer for a bill has a receipt of is among some events.
func (r *rig) checkSaved(racers []*racer, bill string, events []client.Event) {
	for _, a := range racers {
		if a.bill == bill && a.done != nil && !slices.ContainsFunc(events, func(e client.Event) bool {
			return e.Position == a.done.Position && slices.Equal(e.Write.Body(), a.done.Event.Write().Body())
		}) {
			r.Errorf("%q was saved at position %d, but is not in the history", trade.Describe(a.done.Event.Write()), a.done.Position)
		}
	}
}

func (r *rig) audit() {
	ledger := r.TempDir()
	for _, arguments := range [][]string{{"export", "--out", ledger}, {"audit", ledger}} {
		if output, err := exec.CommandContext(r.ctx, localnettest.Binary(r.T), append(arguments, "--as", r.Profile("auditor1"))...).CombinedOutput(); err != nil {
			r.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
}
