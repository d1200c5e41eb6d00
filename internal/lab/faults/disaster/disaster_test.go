package disaster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/feed"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func TestAMajorityIsDestroyed(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{7, 12} {
		t.Run(fmt.Sprintf("%d of %d", voters/2+1, voters), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, voters)
			leader, err := r.Leader(r.ctx)
			r.must(err)
			others := slices.DeleteFunc(r.Nodes(), func(name string) bool { return name == leader })
			r.destroy(append(others[:voters/2:voters/2], leader)...)
			done, survivors := r.recover()
			r.judge(done, survivors...)
		})
	}
}

func TestOnlyPacksAreLeft(t *testing.T) {
	t.Parallel()
	onlyPacksAreLeft(t, func(_ *rig, packs string) string { return packs })
}

// A node uploads only full packs, which this ledger is too short for. So the test uploads a node's packs itself.
func TestOnlyABucketIsLeft(t *testing.T) {
	settings := buckettest.Real(t).NewBucket()
	onlyPacksAreLeft(t, func(r *rig, packs string) string {
		b, err := bucket.Open(settings, r.Genesis.ID())
		r.must(err)
		for _, file := range r.packsIn(packs) {
			data, err := os.ReadFile(filepath.Join(packs, file.Name.String()))
			r.must(errors.Join(err, b.Write(r.ctx, bucket.PackKey(file.Name), bytes.NewReader(data), file.Size)))
		}
		return settings.URL
	})
}

func (r *rig) packsIn(dir string) []pack.Object {
	files, err := bucket.ListPacks(r.ctx, bucket.OpenFolder(dir, r.Genesis.ID()))
	r.must(err)
	return files
}

func onlyPacksAreLeft(t *testing.T, store func(r *rig, packs string) (source string)) {
	r, packs := newRig(t, 4), filepath.Join(t.TempDir(), "packs")
	r.pack("n4")
	r.must(os.Rename(filepath.Join(r.DataDir("n4"), "ledger", "archive"), packs))
	r.destroy(r.Nodes()...)
	var end uint64
	for _, file := range r.packsIn(packs) {
		end = max(end, file.Name.End)
	}
	done, _ := r.recover(store(r, packs))
	r.judge(done)
	for _, e := range r.saved() {
		if e.Certificate.Size <= end && e.Certificate.Set == 0 && e.Position >= done.Plan.Base.Size {
			t.Fatalf("the packs reach size %d, and the base lacks position %d", end, e.Position)
		}
	}
}

// The export is older than what the clients have seen, so their sessions and their places in the feed lie past the base.
func TestOnlyAnExportIsLeft(t *testing.T) {
	t.Parallel()
	r, told := newRig(t, 4), make(chan client.Recovery, 1)
	reader, err := client.Open(r.Profile("bank2"), client.Options{Recovered: func(news client.Recovery) { told <- news }})
	r.must(err)
	defer reader.Close()
	dir, export := r.export(asItIs)
	within, past := reader.CursorAt(client.Query{From: export.Size()}), reader.CursorAt(client.Query{From: export.Size() + 1})
	ended := make(chan error, 1)
	var followed atomic.Uint64
	go func() {
		for e, err := range reader.Feed(r.ctx, client.Query{}) {
			if followed.Store(max(followed.Load(), e.Position)); err != nil {
				ended <- err
			}
		}
	}()
	r.awaitWrites(100)
	r.await("the feed is past the export", func() bool { return followed.Load() > export.Size() })
	r.destroy(r.Nodes()...)

	done, _ := r.recover(dir)
	if news := <-told; news != (client.Recovery{Position: export.Size(), PastBase: true}) {
		t.Errorf("the open client tells of %+v", news)
	}
	_, refusal := reader.Resume(client.Query{}, past)
	for _, err := range []error{<-ended, refusal} {
		if e, ok := errors.AsType[*client.Error](err); !ok || e.Rule != client.RulePastBase {
			t.Errorf("a reader past the base gets %v", err)
		}
	}
	query, err := reader.Resume(client.Query{}, within)
	r.must(err)
	if span, err := reader.Entries(r.ctx, query); err != nil || entry.KindOf(span.Entries[0].Bytes) != entry.KindOrder {
		t.Errorf("a cursor within the base does not go on with the order: %v", err)
	}
	if _, err := reader.Resume(client.Query{}, reader.CursorAt(client.Query{From: export.Size() + 5})); err != nil {
		t.Errorf("a cursor from after the recovery: %v", err)
	}
	if void := r.judge(done, export); void == 0 {
		t.Error("no receipt is void")
	}
}

// The reader has fetched entries past the base while its handler was busy with an event within it.
func TestAFeedHandsOnNothingThatIsKnownToBeVoid(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	dir, export := r.export(asItIs)
	r.awaitWrites(100)
	c := localnettest.Client(t, r.Network, "bank2")
	reader, err := feed.Open(r.ctx, c, client.Query{From: export.Size() - 20, Limit: 20}, "")
	r.must(err)
	recovered, enough := false, errors.New("enough")
	reader.Handle = func(_ context.Context, events []client.Event) error {
		if !recovered {
			before := c.CursorAt(client.Query{})
			r.destroy(r.Nodes()...)
			r.recover(dir)
			r.await("the client has the order", func() bool { return c.CursorAt(client.Query{}) != before })
			recovered = true
			return nil
		}
		span, err := c.Entries(r.ctx, client.Query{From: events[0].Position, Limit: 1})
		r.must(err)
		if stands, _ := span.Entries[0].Event(); stands.Time != events[0].Time {
			t.Errorf("the handler got the void event %+v", events[0])
		}
		return enough
	}
	if err := reader.Follow(r.ctx); !errors.Is(err, enough) {
		t.Errorf("the feed ended with %v", err)
	}
}

// amidTransition shows the ledger as it was when both sets had just signed.
type amidTransition struct{ audit.Node }

func (n amidTransition) Newest(ctx context.Context) (*receipt.Anchor, error) {
	for {
		if anchor, err := n.Node.Newest(ctx); err != nil {
			return nil, err
		} else if links := anchor.Lineage.Links; len(links) > 0 {
			return &receipt.Anchor{Certificate: links[0].Certificate, Lineage: anchor.Lineage}, nil
		}
	}
}

// A kill that misses the transition still makes a recovery, which is judged like any other.
func TestAMajorityIsDestroyedDuringATransition(t *testing.T) {
	t.Parallel()
	aimAtATransition(t, false)
}

// Only one of the two survivors has heard of the transition.
func TestAMajorityIsDestroyedDuringATransitionThatASurvivorHasMissed(t *testing.T) {
	t.Parallel()
	aimAtATransition(t, true)
}

func aimAtATransition(t *testing.T, n6Lags bool) {
	localnettest.TakeTurn(t) // A try that was skipped would pass for a miss.
	const tries = 8
	for try := range tries {
		var hit bool
		if !t.Run(fmt.Sprint(try), func(t *testing.T) { hit = destroyDuringATransition(t, n6Lags) }) || hit {
			return
		}
	}
	t.Errorf("none of %d kills has hit the transition", tries)
}

// endInATransition tells whether some log has a transition, and none its handover.
func (r *rig) endInATransition(logs []merkle.Nodes) bool {
	kinds := map[entry.Kind]bool{}
	for _, nodes := range logs {
		log := nodes.(*ledger.Ledger)
		for position := range log.Size() {
			e, err := log.Entry(position)
			r.must(err)
			kinds[entry.KindOf(e)] = true
		}
	}
	return kinds[entry.KindTransition] && !kinds[entry.KindHandover]
}

// Long links make the transition last 200 ms, so that a kill can be aimed at it. The survivors' logs tell whether it has hit.
func destroyDuringATransition(t *testing.T, n6Lags bool) (hit bool) {
	r, links := newProxiedRig(t, 6)
	id, decider, err := r.Canvass(r.ctx, governance.Action{Nodes: governance.NodeChange{Retire: []string{"n5", "n6"}}})
	r.must(err)
	watcher := localnettest.Client(t, r.Network, "auditor1")
	for _, from := range r.Nodes() {
		for _, to := range r.Nodes() {
			links.Impose(from, to, proxy.Condition{Delay: 100 * time.Millisecond})
		}
	}
	awaited := []string{"n1", "n6"}
	if n6Lags {
		awaited = awaited[:1]
		r.must(r.Pause("n6"))
	}
	r.awaitWrites(1)
	voting, giveUp := context.WithCancel(r.ctx)
	var voter sync.WaitGroup
	voter.Go(func() { _ = r.Vote(voting, decider, id) }) // its receipt may never come
	for _, survivor := range awaited {
		r.await(survivor+" is in the transition, or past it", func() bool {
			status, err := watcher.NodeStatus(r.ctx, survivor)
			isRetired := func(p governance.Peer) bool { return p.Role == governance.Retired }
			return err == nil && (status.Sets != nil || slices.ContainsFunc(watcher.KnownDirectory().Nodes, isRetired))
		})
	}
	if n6Lags {
		time.Sleep(50 * time.Millisecond) // for n1's disk
	}
	r.must(r.Kill(r.Nodes()...))
	giveUp()
	voter.Wait()
	r.destroy("n2", "n3", "n4", "n5")
	done, survivors := r.recover()
	r.judge(done, survivors...)
	if hit = r.endInATransition(survivors); n6Lags && r.endInATransition(survivors[1:]) {
		t.Error("n6 has the transition")
	}
	if ends := done.Plan.Ends(); hit && len(ends) != 2 || len(ends) == 2 && (!ends[0].Has("n6") || ends[1].Has("n6")) {
		t.Errorf("the order ends %v", ends)
	}
	return hit
}

// The one surviving copy ends inside the transition, while the clients have gone on with the next set.
func TestTheVotersAreLostDuringATransition(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	joiner, err := r.AddNode("n5", "bank5", "")
	r.must(errors.Join(err, r.Start("n5")))
	_, err = r.Pass(r.ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{joiner}, Retire: []string{"n4"}}})
	r.must(err)
	dir, export := r.export(func(node audit.Node) audit.Node { return amidTransition{node} })
	r.awaitWrites(100)
	r.destroy(r.Nodes()...)
	done, _ := r.recover(dir)
	if ends := done.Plan.Ends(); len(ends) != 2 || !ends[1].Has("n5") || r.judge(done, export) == 0 {
		t.Errorf("the order ends %v, and no receipt of the next set may stand", ends)
	}
}

// The members sign though they have kept images of their nodes. Those come back, and commit beside the new nodes.
func TestAFalseDeclarationFoolsNobodyWhoHasTheOrder(t *testing.T) {
	t.Parallel()
	r, images := newRig(t, 4), filepath.Join(t.TempDir(), "images")
	r.kill(r.Nodes()...)
	r.must(exec.Command("cp", "-a", r.Dir, images).Run())
	old, err := localnet.Open(images, localnet.Options{Binary: localnettest.Binary(t)})
	r.must(err)
	defer old.Close()
	done, survivors := r.recover()
	r.must(r.Start("n1"))
	r.await("the ended n1 refuses to start", func() bool { return r.Crashed("n1") != nil })

	r.must(old.Up(r.ctx))
	saved, err := localnettest.Client(t, old, "bank2").Write(r.ctx, trade.AppendRecord("fooled", "fooled", nil, false))
	r.must(err)
	if void, ok := errors.AsType[*receipt.Void](verifyFile(done.Trust, saved.Receipt())); !ok || len(void.Perjured()) < 3 {
		t.Errorf("the old set's receipt gives %v", void)
	}
	// A new node that has lost its disk still knows the old ones' addresses, as its seeds.
	r.must(errors.Join(r.Kill("n5"), os.RemoveAll(r.DataDir("n5")), r.Start("n5"), r.AwaitConfirmed(r.ctx, "n5")))
	joiner, err := r.AddNode("n9", "bank5", "")
	r.must(errors.Join(err, r.Start("n9")))
	_, err = r.Pass(r.ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{joiner}, Retire: []string{"n8"}}})
	r.must(errors.Join(err, r.AwaitConfirmed(r.ctx, "n9")))
	r.awaitWrites(100)
	r.judge(done, survivors...)
}

// The one disk that is left has lost its packs, so the base starts at its state. An export gives the history back afterwards.
func TestTheSurvivorLacksTheOldHistory(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	r.pack("n4") // so that it has several packs
	r.must(errors.Join(r.Start("n4"), r.AwaitConfirmed(r.ctx, "n4")))
	r.awaitWrites(300)
	dir, _ := r.export(asItIs)
	r.pack("n4")
	r.destroy("n1", "n2", "n3")
	packs, _ := filepath.Glob(filepath.Join(r.DataDir("n4"), "ledger", "archive", "*"+pack.Suffix))
	r.must(os.Remove(packs[0]))

	done, survivors := r.recover()
	if done.Plan.From == 0 {
		t.Fatal("the base begins at the genesis")
	}
	r.must(os.Symlink(dir, filepath.Join(r.NodeDir("n5"), "export")))
	_, err := r.Await(r.ctx, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Up && !n.Whole })
	})
	r.must(err)
	r.judge(done, survivors...)
}
