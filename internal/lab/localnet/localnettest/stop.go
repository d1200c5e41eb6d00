package localnettest

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
)

// StopStored stops nodes once they have committed all that any node had at the call, or have retired. Their packs then hold those entries,
// but for the last bundle, and their tables hold the rows. A plain Stop does not wait for a node that lags, and kills one that is slow to end.
func StopStored(t testing.TB, network *localnet.Network, names ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !network.Running(name) })
	var commit uint64
	if _, err := network.Await(ctx, func(status *client.Status) bool {
		if commit == 0 {
			for _, n := range status.Nodes {
				commit = max(commit, n.Commit)
			}
		}
		return !slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == name && n.Up && (n.Commit >= commit || n.SafeToStop) })
		})
	}); err != nil {
		t.Fatalf("waiting for %v to commit %d entries: %v", names, commit, err)
	}
	for _, name := range names {
		if pid := network.PID(name); pid == 0 || syscall.Kill(pid, syscall.SIGTERM) != nil {
			t.Fatalf("%s has ended by itself", name)
		}
	}
	for ; slices.ContainsFunc(names, network.Running); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("%v have not all stopped", names)
		}
	}
	if err := network.Stop(names...); err != nil { // which waits until their ports are free
		t.Fatal(err)
	}
}
