package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// revived is a stored network that runs again, on this build.
type revived struct {
	*localnet.Network
	t           *testing.T
	dir, binary string
}

// revive gives the nodes free ports, since those in the stored ledger may be in use.
func revive(t *testing.T, archive, code string) revived {
	n := revived{t: t, dir: unpack(t, archive), binary: localnettest.Release(t, code)}
	localnettest.TakeTurn(t)
	n.Network = must(localnet.Open(filepath.Join(n.dir, "net"), localnet.Options{Binary: n.binary}))
	t.Cleanup(func() {
		check(t, n.Close())
		for _, node := range n.Nodes() {
			if t.Failed() {
				t.Logf("the log of %s ends:\n%s", node, n.LogTail(node, 20))
			}
		}
	})
	addresses := map[string]string{}
	for _, node := range n.Nodes() {
		addresses[node] = must(n.FreeAddress())
	}
	for node, address := range addresses {
		check(t, nodedir.EditSettings(n.NodeDir(node), func(s *nodedir.Settings) { s.Listen, s.Metrics, s.Dial = address, "", addresses }))
	}
	for _, path := range slices.Concat(must(filepath.Glob(n.dir+"/net/*/*/profile.json")), must(filepath.Glob(n.dir+"/*/profile.json"))) {
		profile := must(client.LoadProfile(filepath.Dir(path)))
		profile.Addresses = addresses
		check(t, profile.Save())
	}
	return n
}

func (n revived) run(line string) {
	n.t.Helper()
	command := exec.CommandContext(n.t.Context(), n.binary, strings.Fields(line)...)
	command.Dir = n.dir
	if output, err := command.CombinedOutput(); err != nil {
		n.t.Fatalf("%s: %v\n%s", line, err, output)
	}
}

// writeUntilStopped returns once a write is saved. stop returns once one more is, and every one must be.
func writeUntilStopped(ctx context.Context, t *testing.T, c *client.Client) (stop func()) {
	write := func(i int) {
		if _, err := c.Write(ctx, trade.AppendRecord("during", fmt.Sprint(i), []byte("value"), false)); err != nil {
			t.Errorf("write %d: %v", i, err)
		}
	}
	write(0)
	var stopped atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for i := 2; !stopped.Load() && ctx.Err() == nil; i++ {
			write(i)
		}
	})
	t.Cleanup(writing.Wait)
	return func() {
		stopped.Store(true)
		writing.Wait()
		write(1)
	}
}

func TestANetworkKilledUnder010IsRaisedToVersion2(t *testing.T) {
	n := revive(t, "testdata/networks/0.1.0.tar.gz", "0.2.0")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, n.Up(ctx))
	check(t, n.AwaitConfirmed(ctx, n.Nodes()...))
	auditor := localnettest.Client(t, n.Network, "auditor1")
	if version := must(auditor.Roster(ctx, client.Read{})).ApplyVersion; version != 1 {
		t.Fatalf("before any vote the ledger runs version %d", version)
	}

	stop := writeUntilStopped(ctx, t, localnettest.Client(t, n.Network, "insurer1"))
	raise := governance.Action{Code: governance.CodeChange{Drop: []string{"0.1.0"}, ApplyVersion: 2}}
	check(t, n.AwaitApplied(ctx, must(n.Pass(ctx, raise))))
	stop()
	if version := must(auditor.Roster(ctx, client.Read{})).ApplyVersion; version != 2 {
		t.Fatalf("after the vote the ledger runs version %d", version)
	}
	n.checkOldReceipts(ctx)
}

func TestANetworkKilledUnder020StartsOnItsOwnStores(t *testing.T) {
	revive(t, "testdata/networks/0.2.0.tar.gz", "0.3.0").checkStartsOnItsOwnStores()
}

func TestANetworkKilledUnder030StartsOnItsOwnStores(t *testing.T) {
	t.Parallel()
	n := revive(t, "testdata/networks/0.3.0.tar.gz", "")
	n.checkStartsOnItsOwnStores()
	n.checkOldReceipts(t.Context())
}

// checkOldReceipts finishes the stored network's bill, and finds each of its receipts on every node and in an export.
func (n revived) checkOldReceipts(ctx context.Context) {
	t, auditor := n.t, localnettest.Client(n.t, n.Network, "auditor1")
	n.run("bill surrender shipper1/OLD-1 --as net/members/bank1")
	n.run("bill accept shipper1/OLD-1 --as net/members/shipper1")

	old := must(filepath.Glob(filepath.Join(n.dir, "receipts", "*")))
	if len(old) < 10 {
		t.Fatalf("there are only %d old receipts", len(old))
	}
	for _, path := range old {
		r := must(audit.ReadFile(path, receipt.Parse))
		for _, node := range n.Nodes() {
			held := must(auditor.Entries(ctx, client.Query{From: r.Position, Limit: 1, Node: node})).Entries
			if len(held) == 0 || !bytes.Equal(held[0].Bytes, r.Entry) {
				t.Fatalf("%s does not hold the entry of %s", node, filepath.Base(path))
			}
		}
	}
	n.run("export --as net/auditors/auditor1 --out export")
	n.run("audit export --genesis net/genesis.json")
	n.run("verify receipts --genesis net/genesis.json --ledger export")
}
