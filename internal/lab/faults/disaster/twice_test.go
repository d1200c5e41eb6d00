package disaster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

const (
	nodeVariable    = "TIDEWATER_TEST_NODE"
	smallPackHeight = 9
)

// TestMain also serves as a node whose packs are so small that a short load fills many.
func TestMain(m *testing.M) {
	dir := os.Getenv(nodeVariable)
	if dir == "" {
		os.Exit(m.Run())
	}
	var options node.Options
	options.Ledger.SegmentHeight = smallPackHeight
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := node.Run(ctx, dir, options)
	if stop(); err != nil {
		slog.Error(err.Error())
		os.Exit(1)
	}
}

// newBucketRig gives each member a bucket, which its new voter takes over after a recovery.
func newBucketRig(t *testing.T) (*rig, map[string]*badbucket.Bucket) {
	buckets := map[string]*badbucket.Bucket{}
	for _, owner := range []string{"bank1", "bank2", "bank3", "bank4"} {
		buckets[owner] = badbucket.New(1)
		t.Cleanup(buckets[owner].Close)
	}
	return loadRig(t, localnettest.Start(t, localnet.Options{
		Nodes: 4,
		Settings: func(s *nodedir.Settings) {
			if !strings.HasPrefix(s.Name, "o") {
				s.Bucket = &nodedir.Bucket{Settings: buckets[s.Owner].Settings(), KeepBytes: 1, SharedForTests: true}
			}
		},
		Command: func(_, dir string) *exec.Cmd {
			command := exec.Command(os.Args[0])
			command.Env = append(os.Environ(), nodeVariable+"="+dir)
			return command
		},
	})), buckets
}

// foundWithSmallPacks fills a new voter's disk again, since an installation writes packs of the usual size.
func (r *rig) foundWithSmallPacks(name string, done *drill.Recovered) {
	counters, _ := filepath.Glob(filepath.Join(r.Dir, "platform", name+".*"))
	for _, path := range append(counters, r.DataDir(name)) {
		r.must(os.RemoveAll(path))
	}
	home, err := nodedir.LoadIdentity(r.NodeDir(name))
	r.must(err)
	counter, err := platform.OpenNodeCounter(vfs.Default, r.Genesis, home)
	r.must(err)
	r.must(counter.Claim())
	file, err := os.Open(filepath.Join(filepath.Dir(done.Order), recovery.BaseFile))
	r.must(err)
	base, err := basefile.Open(file)
	r.must(err)
	data, err := datadir.Open(datadir.Config{FS: vfs.Default, Dir: home.DataDir, Genesis: r.Genesis, Node: name, Ledger: ledger.Options{Inline: true, SegmentHeight: smallPackHeight}})
	r.must(err)
	r.must(errors.Join(recovery.FoundDisk(r.ctx, data.Ledger, counter, done.Trust, base), data.Close(), counter.Close(), file.Close()))
}

// The first recovery starts from an export, and the second from a bucket that still has the void packs of the first.
// The writers, the gateway and the feeds run through both.
func TestTwoRecoveriesInARow(t *testing.T) {
	for _, variable := range append([]string{"AWS_REGION=here"}, badbucket.Credentials...) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	localnettest.TakeTurn(t)
	localnettest.Binary(t) // or the load would run while it is built
	r, buckets := newBucketRig(t)
	gateway, c := r.startGateway("bank1"), localnettest.Client(t, r.Network, "bank1")
	offices := r.startBackOffices(gateway, "bank1")
	observer := "o1"
	admission, err := r.AddNode(observer, "bank1", "")
	r.must(err)
	awaitPacks := func(b *badbucket.Bucket) {
		want := len(b.Packs()) + 2
		r.awaitWrites(2 << smallPackHeight)
		r.await("a bucket has more packs", func() bool { return len(b.Packs()) >= want })
	}

	var done *drill.Recovered
	var copies [2]merkle.Nodes // what survives each disaster
	var keptAt [2]uint64
	var ofFirstNodes []string // the packs in the bucket of bank2, with the void ones
	for round := range 2 {
		kept, savedBefore := fmt.Sprint("kept", round), len(r.saved())
		position := gateway.put("cargo", kept)
		keptAt[round] = position
		source, stored := buckets["bank2"].Settings().URL, uint64(0)
		if round == 0 {
			source, copies[round] = r.export(asItIs)
			r.admit(admission)
		} else {
			r.awaitWrites(2 << smallPackHeight)
			r.await("the bucket has the value", func() bool {
				for _, o := range r.standingPacks(buckets["bank2"], done) {
					if o.Name.First == stored {
						stored = o.Name.End
					}
				}
				return stored > position+1<<smallPackHeight
			})
		}
		position = gateway.put("cargo", fmt.Sprint("void", round))
		awaitPacks(buckets["bank3"])
		_, err := c.Record(r.ctx, client.Read{Node: observer}, "cargo")
		r.must(err)
		for _, office := range offices {
			r.await(office.name+" has handled the void value", func() bool { return office.has(position) })
		}
		bringBack := r.overlook(observer)
		r.destroy(r.Nodes()...)
		var lostUpTo uint64
		for _, e := range r.saved()[savedBefore:] {
			lostUpTo = max(lostUpTo, e.Position)
		}
		reopen := buckets["bank2"].Shut() // A killed node's last upload may still be in its socket.
		if round > 0 {                    // as if its later uploads had not arrived
			r.losePacksFrom(stored, buckets["bank2"], ofFirstNodes)
			copies[round], err = audit.OpenPacks(r.ctx, r.open(buckets["bank2"]), done.Trust)
			r.must(err)
		} else {
			ofFirstNodes = buckets["bank2"].Packs()
		}

		done, err = r.drill(r.ctx, source)
		r.must(err)
		for _, name := range r.Nodes() {
			r.foundWithSmallPacks(name, done)
		}
		reopen()
		r.must(r.Up(r.ctx))
		r.awaitWrites(300)
		bringBack()
		if r.install(done, observer) == nil {
			t.Fatal("the observer takes the order over its void history")
		}
		if round == 0 { // Its admission is void, so it can be admitted again.
			r.must(os.RemoveAll(r.DataDir(observer)))
		} else {
			r.destroy(observer)
			observer = "o2"
			admission, err = r.AddNode(observer, "bank1", "")
		}
		r.must(errors.Join(err, r.install(done, observer)))
		r.admit(admission)
		for _, name := range append(r.Nodes(), "") {
			for _, stale := range []bool{true, false} {
				record, err := c.Record(r.ctx, client.Read{Node: name, Stale: stale}, "cargo")
				r.must(err)
				if shown := gateway.show("cargo", name, stale); string(record.Value) != kept || shown != kept {
					t.Errorf("node %q, stale %v: the SDK reads %q and the gateway %q, where %q is saved", name, stale, record.Value, shown, kept)
				}
			}
		}
		for _, office := range offices {
			// A reader undoes from its profile's newest root within the base, and those thin out with their age.
			certified := done.Plan.Base.Certified()
			if from := office.awaitUndoing(); from > done.Plan.Base.Size || from+(lostUpTo-certified)/2 < certified {
				t.Errorf("%s is told to undo from position %d, and the base has %d entries", office.name, from, done.Plan.Base.Size)
			}
		}
	}

	r.judge(done, copies[:]...)
	for round, survivor := range copies {
		if _, err := merkle.Root(survivor, keptAt[round]+1); err != nil {
			t.Errorf("the copy of round %d cannot be read, so judge has held nothing to it: %v", round, err)
		}
	}
	events := r.eventsOf(c)
	for _, office := range offices {
		office.compare(events)
	}
	status, err := r.Await(r.ctx, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Up && (!n.Whole || n.Bucket != nil && n.Bucket.Waiting > 0) })
	})
	if r.must(err); status.History.Copies != 4 {
		t.Errorf("the history is held by %+v", status.History)
	}
	var audits sync.WaitGroup
	for owner, b := range buckets {
		source, scratch := r.open(b), t.TempDir()
		audits.Go(func() {
			packs, err := audit.OpenPacks(r.ctx, source, done.Trust)
			if err == nil {
				_, err = packs.Audit(r.ctx, r.Genesis, audit.Options{Scratch: scratch, Progress: func(uint64, uint64) {}})
			}
			if err != nil {
				t.Errorf("the audit of the bucket of %s: %v", owner, err)
			}
		})
	}
	audits.Wait()
}

func (r *rig) open(b *badbucket.Bucket) bucket.Source {
	source, err := bucket.Open(b.Settings(), r.Genesis.ID())
	r.must(err)
	return source
}

func (r *rig) standingPacks(b *badbucket.Bucket, done *drill.Recovered) []pack.Object {
	packs, err := audit.StandingPacks(r.ctx, r.open(b), done.Trust)
	r.must(err)
	return packs
}

// losePacksFrom loses the packs that begin at a position or later, but for some.
func (r *rig) losePacksFrom(position uint64, b *badbucket.Bucket, spared []string) {
	packs, err := bucket.ListPacks(r.ctx, r.open(b))
	r.must(err)
	b.Lose(slices.DeleteFunc(b.Packs(), func(key string) bool {
		return slices.Contains(spared, key) || slices.ContainsFunc(packs, func(o pack.Object) bool { return o.Name.First < position && strings.HasSuffix(key, o.Name.String()) })
	})...)
}

// eventsOf reads the whole feed of a client's member.
func (r *rig) eventsOf(c *client.Client) (events []event) {
	now, err := c.Get(r.ctx, client.Read{})
	r.must(err)
	for query := (client.Query{Member: c.Profile().Name}); query.From <= now.Position; {
		span, err := c.Entries(r.ctx, query)
		r.must(err)
		for e, err := range span.Events() {
			r.must(err)
			events = append(events, event{e.Position, e.Time, e.Description})
		}
		query.From = span.Next
	}
	return events
}
