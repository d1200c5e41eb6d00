package safety

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node"
)

// machine runs a node within the test's process, where its clock can be set and its counter held up.
type machine struct {
	skew        atomic.Int64
	counterHeld atomic.Bool
	stop        func()
}

func (r *rig) runMachines() map[string]*machine { return r.runMachinesAhead(0) }

func (r *rig) runMachinesAhead(skew time.Duration) map[string]*machine {
	machines := map[string]*machine{}
	for _, name := range r.Nodes() {
		m := &machine{}
		m.skew.Store(int64(skew))
		ctx, cancel := context.WithCancel(r.t.Context())
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for strings.HasSuffix(op.Path, ".counter") && m.counterHeld.Load() && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
		clock := func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) }
		var running sync.WaitGroup
		running.Go(func() {
			if err := node.Run(ctx, r.NodeDir(name), node.Options{FS: fs, Clock: clock, Log: slog.New(slog.DiscardHandler)}); err != nil {
				r.t.Errorf("%s stops: %v", name, err)
			}
		})
		m.stop = func() { cancel(); running.Wait() }
		r.t.Cleanup(m.stop)
		machines[name] = m
	}
	r.check(r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...))
	return machines
}

// What a node has promised must outlast the swap of its disk for an older one, which only the counter shows.
func TestNoSignatureLeavesBeforeTheCounterHasAdvanced(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	r.save(r.client("bank1"), "key", "first")
	rest := r.others(r.leader())
	for _, name := range rest {
		machines[name].counterHeld.Store(true)
	}
	r.expectNoWrite("two counters of three stand still")
	machines[rest[0]].counterHeld.Store(false)
	r.save(r.client("bank1"), "key", "second")
}

func TestNoVoteLeavesBeforeTheCounterHasAdvanced(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	old := r.leader()
	held := machines[r.others(old)[1]]
	held.counterHeld.Store(true)
	for _, name := range r.others(old) {
		r.cut(old, name) // or it would vote for its heir
	}
	machines[old].stop()
	if status, err := r.Await(r.within(quiet), func(s *client.Status) bool { return s.Leader != "" }); err == nil {
		t.Fatalf("%s is elected by a voter whose counter stands still", status.Leader)
	}
	held.counterHeld.Store(false)
	r.save(r.client("bank1"), "key", "saved")
}

func TestLedgerTimeStaysWhenAllClocksJumpAYear(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines, c := r.runMachines(), r.client("bank1")
	for _, skew := range []time.Duration{0, 365 * 24 * time.Hour, 0} {
		for _, m := range machines {
			m.skew.Store(int64(skew))
		}
		time.Sleep(200 * time.Millisecond) // the leader reads the clocks
		r.save(c, "key", time.Now().Format("150405.000"))
		values, err := c.Get(r.within(time.Minute), linearizable, []byte("any"))
		if r.check(err); values.Time > entry.TimeOf(time.Now().Add(time.Second)) {
			t.Fatalf("ledger time is %v", values.Time)
		}
		if skew > 0 {
			r.awaitCause("n1", "clock-jump")
		}
	}
}

func TestLedgerTimeStaysWithTheMembersWhenAllNodesStartHoursAhead(t *testing.T) {
	r := newRig(t, localnet.Options{Apply: 5})
	machines, clients := r.runMachines(), []*client.Client{r.client("bank4"), r.client("bank5")}
	r.save(clients[0], "key", "before")
	for _, m := range machines {
		m.stop()
	}
	r.runMachinesAhead(20 * time.Hour)
	r.save(clients[0], "key", "after")
	values, err := clients[1].Get(r.within(time.Minute), linearizable, []byte("any"))
	if r.check(err); values.Time > entry.TimeOf(time.Now().Add(time.Second)) {
		t.Fatalf("ledger time is %v", values.Time)
	}
	r.awaitCause("n1", "clock-jump")
}

func TestANodeThatReopensItsStoresStillDoubtsAJump(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines, c := r.runMachines(), r.client("bank1")
	for _, m := range machines {
		m.skew.Store(int64(20 * time.Hour))
	}
	for _, name := range r.Nodes() {
		r.awaitCause(name, "clock-jump")
		state := filepath.Join(r.DataDir(name), "state")
		r.check(os.Rename(state, state+".moved"))
		for ctx := r.within(time.Minute); ; time.Sleep(10 * time.Millisecond) { // until the next session has made another
			if _, err := os.Stat(state); err == nil {
				break
			}
			r.check(ctx.Err())
		}
		r.check(r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...))
	}
	r.save(c, "key", "value")
	values, err := c.Get(r.within(time.Minute), linearizable, []byte("any"))
	if r.check(err); values.Time > entry.TimeOf(time.Now().Add(time.Second)) {
		t.Fatalf("ledger time is %v", values.Time)
	}
}
