package localnet_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

var (
	rate = flag.Int("rate", 300, "writes a second during each test")
	all  = flag.Bool("all", false, "strike at every step of a change in every way, not just in a few")
)

// promise is the longest that a write may wait while the needed majorities are up.
const promise = 2 * time.Second

// attempt is one write of a load, and what came back.
type attempt struct {
	ref         string
	sent, ended time.Time
	saved       *client.Saved
	err         error
}

// load writes at a steady rate, through clients that are opened once and never told of any change.
type load struct {
	t       *testing.T
	network *localnet.Network
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	attempts []*attempt
	// Waits are counted from here at the earliest, if a fault has taken a majority away until then.
	excusedUntil time.Time
}

func startLoad(t *testing.T, network *localnet.Network, members ...string) *load {
	ctx, stop := context.WithCancel(t.Context())
	l := &load{t: t, network: network, stop: stop}
	t.Cleanup(l.running.Wait)
	for _, member := range members {
		c := localnettest.Client(t, network, member)
		if _, err := c.AwaitLeader(within(t)); err != nil {
			t.Fatal(err)
		}
		l.running.Go(func() { l.write(ctx, c, float64(*rate)/float64(len(members))) })
	}
	l.awaitSaved()
	return l
}

func (l *load) write(ctx context.Context, c *client.Client, perSecond float64) {
	began, sent := time.Now(), 0
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*perSecond); sent++ {
			a := &attempt{ref: fmt.Sprint(c.Profile().Name, "/", sent), sent: time.Now()}
			l.running.Add(1)
			c.Submit(l.t.Context(), []entry.Write{trade.AppendRecord(a.ref, a.ref, []byte("value"), false)}, func(_ int, saved *client.Saved, err error) {
				defer l.running.Done()
				a.saved, a.err, a.ended = saved, err, time.Now()
				l.mu.Lock()
				defer l.mu.Unlock()
				l.attempts = append(l.attempts, a)
			})
		}
	}
}

// awaitSaved returns once a write that is sent from now on has an answer.
func (l *load) awaitSaved() {
	l.t.Helper()
	from := time.Now()
	eventually(l.t, "a new write to end", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.attempts) > 0 && l.attempts[len(l.attempts)-1].sent.After(from)
	})
}

// finish stops the load, and checks that every write was saved in time, exactly once, in the one history
// that every voter holds. It returns the node sets that signed the receipts.
func (l *load) finish() (sets map[uint64]bool) {
	t := l.t
	t.Helper()
	l.awaitSaved()
	l.stop()
	l.running.Wait()
	var worst time.Duration
	for _, a := range l.attempts {
		if a.err != nil {
			t.Fatalf("write %s failed: %v", a.ref, a.err)
		}
		worst = max(worst, min(a.ended.Sub(a.sent), a.ended.Sub(l.excusedUntil)))
	}
	if t.Logf("%d writes, worst wait %v", len(l.attempts), worst.Round(time.Millisecond)); worst > promise {
		t.Errorf("a write waited %v", worst)
	}
	auditor := localnettest.Client(t, l.network, "auditor1")
	auditor.Observe(l.attempts[len(l.attempts)-1].saved.Position)
	roster := must(auditor.Roster(within(t), client.Read{}))(t)
	final := must(auditor.Checkpoint(within(t), ""))(t)
	for _, voter := range governance.Names(roster.Current) {
		l.checkHistory(auditor, voter, final.Checkpoint)
	}
	return l.checkReceipts(auditor, final.Checkpoint)
}

func (l *load) checkHistory(auditor *client.Client, node string, final entry.Checkpoint) {
	t := l.t
	var history [][]byte
	copies := map[string]int{}
	for uint64(len(history)) < final.Size {
		span, err := auditor.Entries(within(t), client.Query{From: uint64(len(history)), Node: node, Wait: time.Second})
		if err != nil {
			t.Fatalf("reading the history from %s: %v", node, err)
		}
		for _, e := range span.Entries {
			history = append(history, e.Bytes)
			if _, body, err := entry.ParseHeader(e.Bytes); err == nil {
				copies[must(entry.ParseWrite(body))(t).Ref]++
			}
		}
	}
	for _, a := range l.attempts {
		if copies[a.ref] != 1 || !bytes.Equal(history[a.saved.Position], a.saved.Receipt().Entry) {
			t.Fatalf("%s holds write %s %d times, or not at position %d as its receipt says", node, a.ref, copies[a.ref], a.saved.Position)
		}
	}
}

// checkReceipts takes one receipt for each checkpoint, through its file, from the genesis alone.
func (l *load) checkReceipts(auditor *client.Client, final entry.Checkpoint) (sets map[uint64]bool) {
	t, seen, sets := l.t, map[entry.Checkpoint]bool{}, map[uint64]bool{}
	for _, a := range l.attempts {
		checkpoint := a.saved.Receipt().Certificate.Checkpoint
		if seen[checkpoint] {
			continue
		}
		seen[checkpoint], sets[checkpoint.Set] = true, true
		must(receipt.Verify(must(receipt.Parse(a.saved.Receipt().Marshal()))(t), l.network.Genesis.ID()))(t)
		older, newer := min(checkpoint.Size, final.Size), max(checkpoint.Size, final.Size)
		path, _, err := auditor.Consistency(within(t), "", older, newer)
		if err == nil {
			err = receipt.CheckConsistent(checkpoint, final, &receipt.Consistency{Old: older, New: newer, Path: path})
		}
		if err != nil {
			t.Fatalf("the receipt of write %s does not fit the final checkpoint: %v", a.ref, err)
		}
	}
	return sets
}

// patience bounds waits that no promise does. It is there only so that a failure has a message.
const patience = 30 * time.Second

func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

// enact passes an action, and waits until it is applied.
func enact(t *testing.T, network *localnet.Network, action governance.Action) {
	t.Helper()
	check(t, network.AwaitApplied(within(t), must(network.Pass(within(t), action))(t)))
}

func nodes(add []governance.Admission, retire ...string) governance.Action {
	return governance.Action{Nodes: governance.NodeChange{Add: add, Retire: retire}}
}

// startNew makes and starts a node for each owner, named from n<first> up.
func startNew(t *testing.T, network *localnet.Network, first int, owners ...string) (added []governance.Admission) {
	t.Helper()
	for i, owner := range owners {
		name := fmt.Sprint("n", first+i)
		added = append(added, must(network.AddNode(name, owner, ""))(t))
		check(t, network.Start(name))
	}
	return added
}

// switchOff waits until retired nodes have erased their keys, and then ends them.
func switchOff(t *testing.T, network *localnet.Network, retired ...string) {
	t.Helper()
	for _, name := range retired {
		eventually(t, name+" to erase its signing key", func() bool { return network.Retired(name) })
	}
	check(t, network.Kill(retired...))
}
