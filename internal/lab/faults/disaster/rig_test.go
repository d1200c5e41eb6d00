package disaster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// patience bounds each step of a test, and not their sum. None of these tests is timed.
const patience = 2 * time.Minute

// spareWrites is how many writes the load may make past those that a test has waited for. They keep the test's next step under load.
const spareWrites = 600

// rig is a network under load. Its clients stay open through the disaster and the recovery, and keep every receipt.
// They write only as much as the test asks for, so a fast machine makes no larger ledger than a slow one.
type rig struct {
	*localnet.Network
	t    *testing.T
	ctx  context.Context
	stop func() // the load

	stuck *time.Timer // ends ctx, unless a step ends first

	allowed chan struct{} // a token for each write that the load may begin; nil if there is no load

	recoveries []string // the fingerprints of the plans that the test has had signed, the oldest first

	mu       sync.Mutex
	receipts []*receipt.Receipt
}

// newIdleRig has no load.
func newIdleRig(t *testing.T, network *localnet.Network) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 10*patience) // With no deadline, each call would have the SDK's timeout.
	t.Cleanup(cancel)
	return &rig{Network: network, t: t, ctx: ctx, stop: func() {}, stuck: time.AfterFunc(patience, cancel)}
}

func newRig(t *testing.T, voters int) *rig {
	return loadRig(t, localnettest.Start(t, localnet.Options{Nodes: voters}))
}

// newProxiedRig has a proxy on each link between the founding voters.
func newProxiedRig(t *testing.T, voters int) (*rig, *proxy.Network) {
	r, links := newIdleRig(t, localnettest.Create(t, localnet.Options{Nodes: voters})), proxy.New(1)
	t.Cleanup(links.Close)
	for _, name := range r.Nodes() {
		links.Place(name, r.Address(name))
		dial := map[string]string{}
		for _, other := range r.Nodes() {
			address, err := links.Link(name, other)
			r.must(err)
			dial[other] = address
		}
		r.must(nodedir.EditSettings(r.NodeDir(name), func(s *nodedir.Settings) { s.Dial = dial }))
	}
	r.must(r.Up(t.Context()))
	return loadRig(t, r.Network), links
}

func loadRig(t *testing.T, network *localnet.Network) *rig {
	r, allowed := newIdleRig(t, network), make(chan struct{}, 10_000)
	loading, stopLoad := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	r.allowed, r.stop = allowed, func() { stopLoad(); writers.Wait(); r.allowed = nil }
	for _, member := range []string{"bank1", "shipper1", "insurer1"} {
		c := localnettest.Client(t, r.Network, member)
		for writer := range 8 {
			writers.Go(func() {
				for i := 0; loading.Err() == nil; i++ {
					select {
					case <-allowed:
						r.write(c, fmt.Sprintf("%d-%d", writer, i))
					case <-loading.Done():
					}
				}
			})
		}
	}
	t.Cleanup(r.stop)
	r.awaitWrites(1500) // so that the packs have a waypoint
	return r
}

func (r *rig) write(c *client.Client, ref string) {
	saved, err := c.Write(r.ctx, trade.AppendRecord(c.Profile().Name+ref, ref, []byte(ref), false))
	if err != nil {
		if r.ctx.Err() == nil {
			r.t.Errorf("write %s: %v", ref, err)
		}
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.receipts = append(r.receipts, saved.Receipt())
}

func (r *rig) saved() []*receipt.Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.receipts)
}

// must ends a step.
func (r *rig) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
	r.stuck.Reset(patience)
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if r.ctx.Err() != nil || time.Since(began) > patience {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
	r.must(nil)
}

// awaitWrites returns once so many more writes are saved. The load is then still running.
func (r *rig) awaitWrites(more int) {
	want := len(r.saved()) + more
	for range more + spareWrites - len(r.allowed) {
		r.allowed <- struct{}{}
	}
	r.await("writes go on", func() bool { return len(r.saved()) >= want })
}

// kill kills nodes with writes in flight, unless the load has ended or too few nodes run to save any.
func (r *rig) kill(nodes ...string) {
	running := slices.DeleteFunc(r.Nodes(), func(name string) bool { return !r.Running(name) })
	if r.allowed != nil && len(running) > len(r.Nodes())/2 {
		r.awaitWrites(50)
	}
	r.must(r.Kill(nodes...))
}

// destroy kills nodes, and removes their folders and their platform counters.
func (r *rig) destroy(nodes ...string) {
	r.kill(nodes...)
	for _, name := range nodes {
		counters, _ := filepath.Glob(filepath.Join(r.Dir, "platform", name+".*"))
		for _, path := range append(counters, r.NodeDir(name)) {
			r.must(os.RemoveAll(path))
		}
	}
}

// export copies the ledger as a node shows it, and returns the folder.
func (r *rig) export(wrap func(audit.Node) audit.Node) (string, *audit.Export) {
	dir := filepath.Join(r.t.TempDir(), "export")
	export, _, err := audit.Update(r.ctx, dir, r.Genesis.ID(), wrap(audit.Through(localnettest.Client(r.t, r.Network, "auditor1"))), func(uint64, uint64) {})
	r.must(err)
	return dir, export
}

func asItIs(node audit.Node) audit.Node { return node }

// survivorsLogs opens a copy of the ledger of each node that is left.
func (r *rig) survivorsLogs() (logs []merkle.Nodes) {
	for _, name := range r.Nodes() {
		if dir := filepath.Join(r.t.TempDir(), name); os.CopyFS(dir, os.DirFS(filepath.Join(r.DataDir(name), "ledger"))) == nil {
			l, err := ledger.Open(vfs.Default, dir, ledger.Options{Inline: true})
			r.must(err)
			r.t.Cleanup(func() { _ = l.Close() })
			logs = append(logs, l)
		}
	}
	return logs
}

// drill has the members recover, and notes that for judge.
func (r *rig) drill(ctx context.Context, sources ...string) (*drill.Recovered, error) {
	done, err := drill.Recover(ctx, r.Network, sources...)
	if err == nil {
		r.recoveries = append(r.recoveries, done.Plan.Fingerprint())
	}
	return done, err
}

// recover kills the nodes that are left, has the members recover, and waits for writes at the clients that were open all along.
func (r *rig) recover(sources ...string) (done *drill.Recovered, survivors []merkle.Nodes) {
	r.must(r.Kill(r.Nodes()...))
	survivors = r.survivorsLogs()
	done, err := r.drill(r.ctx, sources...)
	r.must(err)
	r.must(r.Up(r.ctx))
	r.awaitWrites(300)
	return done, survivors
}

// judge ends the load, audits the ledger, and holds every receipt to it and to the copies that had survived. It returns how many are void.
func (r *rig) judge(done *drill.Recovered, copies ...merkle.Nodes) (void int) {
	r.stop()
	_, export := r.export(asItIs)
	report, err := export.Audit(r.ctx, r.Genesis, audit.Options{Scratch: r.t.TempDir(), Progress: func(uint64, uint64) {}})
	r.must(err)
	var audited []string
	for _, recovery := range report.Recoveries {
		audited = append(audited, recovery.Fingerprint)
	}
	if len(audited) == 0 || !slices.Equal(audited, r.recoveries) {
		r.t.Errorf("the audit shows the recoveries %+v, and the test has made %v", report.Recoveries, r.recoveries)
	}
	receipts, at := r.saved(), 0
	for verdict := range audit.InParallel(receipts, func(e *receipt.Receipt) error { return verifyFile(done.Trust, e) }) {
		e := receipts[at]
		at++
		leaf, _ := export.Node(0, e.Position)
		stands := leaf == merkle.LeafHash(e.Entry)
		survived := !stands && slices.ContainsFunc(copies, func(log merkle.Nodes) bool {
			root, err := merkle.Root(log, e.Certificate.Size)
			return err == nil && root == e.Certificate.Root
		})
		if stands != (verdict == nil) || !stands && (survived || !errors.Is(verdict, receipt.ErrVoid)) {
			r.t.Fatalf("position %d: in the ledger %v, only in a surviving copy %v, and the verdict is %v", e.Position, stands, survived, verdict)
		} else if !stands {
			void++
		}
	}
	founding, err := installed.Founding(r.Genesis)
	r.must(err)
	if err := verifyFile(founding, receipts[len(receipts)-1]); !errors.Is(err, receipt.ErrNeedsOrder) {
		r.t.Errorf("without the order, a later receipt gives %v", err)
	}
	r.t.Logf("%d receipts, of which %d are void; the base has %d entries, of which %d are certified", len(receipts), void, done.Plan.Base.Size, done.Plan.Base.Certified())
	return void
}

// verifyFile verifies a receipt as somebody would who got its file.
func verifyFile(trust *receipt.Trust, e *receipt.Receipt) error {
	parsed, err := receipt.Parse(e.Marshal())
	if err == nil {
		_, err = trust.Verify(parsed)
	}
	return err
}
