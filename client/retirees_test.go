package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

func (r *rig) retire(node string) {
	action := governance.Action{Nodes: governance.NodeChange{Retire: []string{node}, Unprotected: true}}
	r.check(r.AwaitApplied(patiently(r.t), must(r.Pass(patiently(r.t), action))))
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for ctx := within(r.t, 30*time.Second); !done(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestStatusDoesNotCallALedgerDeadThatItCouldNotAsk(t *testing.T) {
	effort.Long(t)
	r, ctx := startRigOf(t, 4), patiently(t)
	for _, reached := range r.Nodes() {
		walled := r.openAs(r.profile("bank1"), client.Options{Ephemeral: true, Dial: only(reached)})
		r.await("a client that reaches only "+reached+" sees that all nodes are up", func() bool {
			status := must(walled.Status(ctx))
			return status.Margin == 1 && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return !n.Up })
		})
	}
}

func TestStatusTellsARevokedKeySoThoughARetiredNodeRuns(t *testing.T) {
	effort.Long(t)
	r, ctx, dir := startRigOf(t, 4), patiently(t), t.TempDir()+"/spare"
	owner := r.open("bank1")
	spare := must(owner.AddProfile(ctx, dir))
	r.retire(r.lagging)
	must(owner.Write(ctx, governance.ChangeKeys("revoke", governance.KeyChange{Revoke: []uint32{spare.New}})))
	r.await("the status is refused", func() bool {
		revoked := must(client.Open(dir, client.Options{}))
		defer revoked.Close()
		status, err := revoked.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Up && n.Name != r.lagging }) {
			t.Fatal("every voter is called down")
		}
		return client.ResultOf(err) == client.Refused
	})
}

func TestANodeThatMissedItsRetirementTellsItsClientsOfIt(t *testing.T) {
	effort.Long(t)
	r, ctx := startRigOf(t, 4), patiently(t)
	walled := r.openAs(r.profile("bank1"), client.Options{Ephemeral: true, NoDetours: true, Dial: only(r.lagging)})
	must(walled.Directory(ctx))
	r.check(r.Kill(r.lagging))
	r.retire(r.lagging)
	leader := must(r.Leader(ctx))
	r.links.Impose(r.lagging, leader, proxy.Condition{Cut: true})
	r.links.Impose(leader, r.lagging, proxy.Condition{Cut: true})
	r.check(r.Start(r.lagging))
	r.await("the client has the new directory", func() bool {
		node, _ := walled.KnownDirectory().Node(r.lagging)
		return node.Role == governance.Retired
	})
}

func TestAClientWhoseGuideHasRetiredFindsItsDirectWay(t *testing.T) {
	effort.Long(t)
	r, ctx := startRigOf(t, 4), patiently(t)
	var admitted atomic.Value
	walled := r.openAs(r.profile("insurer1"), client.Options{Ephemeral: true, Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		if node == admitted.Load() {
			node = r.lagging
		}
		return only(r.lagging)(ctx, node, address)
	}})
	must(walled.Get(ctx, client.Read{}))
	others, at := r.others(r.lagging), -1
	r.await("it is known to which node a detour leads", func() bool {
		at = slices.IndexFunc(others, func(node string) bool {
			_, err := walled.Get(briefly(t), client.Read{Node: node, Stale: true})
			return err == nil
		})
		return at >= 0
	})
	admitted.Store(others[at])
	others = slices.Delete(others, at, at+1)
	r.retire(r.lagging)
	r.await("the client has the new directory", func() bool {
		node, _ := walled.KnownDirectory().Node(r.lagging)
		return node.Role == governance.Retired
	})
	r.check(errors.Join(r.Stop(others...), r.Start(others...)))
	if _, err := walled.Get(within(t, 30*time.Second), client.Read{}); err != nil {
		t.Error(err)
	}
}

func TestAClientThatReachesOnlyARetiredNodeIsServed(t *testing.T) {
	effort.Long(t)
	r := startRigOf(t, 4)
	r.retire(r.lagging)
	walled := r.openAs(r.profile("insurer1"), client.Options{Ephemeral: true, Dial: only(r.lagging)})
	known.Bug(t, "retired-node-is-no-guide", func() error {
		_, err := walled.Write(within(t, 3*time.Second), trade.AppendRecord("walled", "first", nil, false))
		if result := client.ResultOf(err); result == client.NotNow || result == client.Unknown {
			return known.Symptom("the write ends with: %v", err)
		}
		return err
	})
}
